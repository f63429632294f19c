package backup

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
)

// The service's listings keep the position before the large transaction, and no commit follows it. So only the owner's report reveals the gap.
func TestLargeTransactionGetsAPointWithoutAListing(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	owner := s.StartClient(harness.Driver, "orders")
	owner.MustExecute(createTable)
	var isFrozen atomic.Bool
	var listedStates sync.Map
	proxies, configPath := s.StartMessageProxies()
	for _, proxy := range proxies {
		proxy.ObserveReplies(func(wire.Message) func(*wire.Reply) {
			return func(reply *wire.Reply) {
				list, isList := reply.Body.(*wire.LockList)
				if !isList {
					return
				}
				index := slices.IndexFunc(list.Locks, func(state wire.LockState) bool { return state.Name == "orders" })
				if index >= 0 && !isFrozen.Load() {
					listedStates.Store("orders", list.Locks[index])
				} else if state, isListed := listedStates.Load("orders"); index >= 0 && isListed {
					list.Locks[index] = state.(wire.LockState)
				}
			}
		})
	}
	running := s.startService("--config", configPath)
	running.waitUntilCurrent()
	s.waitForAnnouncements()
	// The replies to this commit tell the owner that a service exists.
	owner.MustExecute(insertRows(1))
	running.waitUntilCurrent()
	isFrozen.Store(true)
	owner.MustExecute(insertRows(5000))
	s.waitUntilRestorable()
	s.runBackup("verify")
}
