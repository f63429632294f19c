package sharing_test

import (
	"fmt"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

// limitAgent leaves the agent of host freeSize bytes of address space.
func limitAgent(t *testing.T, host *harness.Host, freeSize uint64) {
	t.Helper()
	memoryStatus, err := os.ReadFile(fmt.Sprintf("/proc/%d/statm", host.FindAgent()))
	require.NoError(t, err)
	var pageCount uint64
	_, err = fmt.Sscan(string(memoryStatus), &pageCount)
	require.NoError(t, err)
	limit := pageCount*uint64(os.Getpagesize()) + freeSize
	require.NoError(t, unix.Prlimit(host.FindAgent(), unix.RLIMIT_AS, &unix.Rlimit{Cur: limit, Max: limit}, nil))
}

func TestAgentUnderAddressLimitServesFurtherWorkers(t *testing.T) {
	t.Parallel()
	host := harness.StartCluster(t, "--monitors", "1").NewHost()
	host.StartClient(harness.Extension, "orders?share=host").MustExecute("CREATE TABLE item(id)")
	limitAgent(t, host, 2<<30)
	for index := range 3 {
		host.StartClient(harness.Extension, "orders?share=host").MustExecute(insertItem(index))
	}
}

// The agent has the lease for one configuration, and both other workers use a second one.
func TestOpenHasItsOwnLockTimeoutBesideAnotherConfiguration(t *testing.T) {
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
	expectError(t, host.StartClient(harness.Extension, "orders?share=host&lock_timeout=0s"), sqlclient.CodeBusy, "locked", selectItems)
	owner.MustClose()
	_, err := waitForFirstOpen()
	require.NoError(t, err, "the first open has still been waiting")
}
