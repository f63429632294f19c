package sharing_test

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

func TestKnownBugAddressLimitOfAgentRefusesWorker(t *testing.T) {
	t.Parallel()
	host := harness.StartCluster(t, "--monitors", "1").NewHost()
	host.StartClient(harness.Extension, "orders?share=host").MustExecute("CREATE TABLE item(id)")
	memoryStatus, err := os.ReadFile(fmt.Sprintf("/proc/%d/statm", host.FindAgent()))
	require.NoError(t, err)
	var pageCount uint64
	_, err = fmt.Sscan(string(memoryStatus), &pageCount)
	require.NoError(t, err)
	limit := pageCount*uint64(os.Getpagesize()) + 2<<30
	require.NoError(t, unix.Prlimit(host.FindAgent(), unix.RLIMIT_AS, &unix.Rlimit{Cur: limit, Max: limit}, nil))
	if _, err = host.StartClient(harness.Extension, "orders?share=host").Execute(selectItems); err != nil {
		require.ErrorContains(t, err, "picket-session")
	}
	knownbug.ExpectFailure(t, "an agent with 2 GiB of free address space refuses a worker", err)
}

// The lease lasts for 1 s after the close, so the test repeats a round in which the other server's open has come later.
func TestKnownBugLeaseOfClosedDatabaseRefusesOpen(t *testing.T) {
	t.Parallel()
	const maxRoundCount = 20
	cluster := harness.StartCluster(t, "--monitors", "1")
	worker, otherServer := cluster.NewHost().StartClient(harness.Extension, "orders?share=host"), cluster.StartClient(harness.Extension, "orders?lock_timeout=0s")
	otherServer.MustExecute("CREATE TABLE item(id)")
	var err error
	for round := 0; round < maxRoundCount && err == nil; round++ {
		otherServer.MustClose()
		worker.MustExecute(selectItems)
		worker.MustClose()
		if _, err = otherServer.Execute(selectItems); err != nil {
			require.ErrorContains(t, err, "locked")
		}
	}
	knownbug.ExpectFailure(t, "the agent's lease refuses another server's open after the last close", err)
}

// The agent has the lease for one configuration, and both other workers use a second one.
func TestKnownBugOpenWaitsForLockTimeoutOfOtherWorker(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--monitors", "1")
	host := cluster.NewHost()
	owner := host.StartClient(harness.Extension, "orders?share=host")
	owner.MustExecute("CREATE TABLE item(id)")
	var hasOpenStarted atomic.Bool
	for _, proxy := range startProxies(cluster, host) {
		proxy.RewriteRequests(func(message wire.Message) {
			switch message.(type) {
			case *wire.Probe, *wire.Acquire:
				hasOpenStarted.Store(true)
			}
		})
	}
	waitForFirstOpen := startStatements(host.StartClient(harness.Extension, "orders?share=host&lock_timeout=1m"), selectItems)
	waitForFlag(t, "the first open has started", hasOpenStarted.Load)
	secondWorker, secondResult := host.StartClient(harness.Extension, "orders?share=host&lock_timeout=0s"), make(chan error, 1)
	go func() {
		_, err := secondWorker.Execute(selectItems)
		secondResult <- err
	}()
	var violation error
	select {
	case err := <-secondResult:
		require.ErrorContains(t, err, "locked")
	case <-time.After(2 * time.Second):
		violation = errors.New("an open with lock_timeout=0s has no result after 2 s")
	}
	owner.MustClose()
	_, err := waitForFirstOpen()
	require.NoError(t, err)
	if violation != nil {
		t.Logf("result of the second open after the close: %v", <-secondResult)
	}
	knownbug.ExpectFailure(t, "an open waits for another worker's lock_timeout if the agent has the lease for another configuration", violation)
}
