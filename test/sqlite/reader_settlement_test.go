package sqlite_test

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/mattn/go-sqlite3"
	"github.com/stretchr/testify/assert"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
)

// The record is on two nodes of five, so a reader finds a majority without it. Those two are part of every majority that grants a lease.
func TestReaderSettlesTheUnknownOutcomeOfItsProcess(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--monitors", "1", "--nodes", "5", "--lease", "3s")
	proxies, configPath := cluster.StartMessageProxies()
	const ownerAddress = "app1:8000"
	writers, readers := map[string]*connection{}, map[string]*connection{}
	for _, name := range []string{"open", "closed"} {
		writers[name] = takeConnection(t, openPoolWithConfig(t, configPath, name+"?owner_address="+ownerAddress))
		writers[name].executeStatements(createItems)
		readers[name] = takeConnection(t, openPoolWithConfig(t, configPath, name+"?mode=ro"))
	}
	refuseRequests(proxies[2:], true, false)
	var commits sync.WaitGroup
	for _, writer := range writers {
		commits.Go(func() {
			_, err := writer.ExecContext(t.Context(), insertItems("item", 1, 1))
			assert.Equal(t, sqlite3.ErrIoErr, getCode(err))
		})
	}
	commits.Wait()
	writers["closed"].close()
	refuseRequests(proxies[2:3], false, false)
	refuseRequests(proxies[3:], false, true)

	// A writer that joined the reader's open would keep the address of its lease.
	var acquireCount atomic.Int32
	proxies[0].RewriteRequests(func(message wire.Message) {
		if request, isAcquire := message.(*wire.Acquire); isAcquire {
			acquireCount.Add(1)
			assert.Equal(t, ownerAddress, request.Owner.Address)
		}
	})

	for name, reader := range readers {
		reader.expectOutput(countItems, "1")
		takeConnection(t, openPoolWithConfig(t, configPath, name+"?owner_address="+ownerAddress)).expectOutput(countItems, "1")
	}
	assert.Positive(t, acquireCount.Load())
}
