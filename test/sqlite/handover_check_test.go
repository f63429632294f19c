package sqlite_test

import (
	"sync/atomic"
	"testing"

	"github.com/mattn/go-sqlite3"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

// hideSuccessor refuses the requests that follow the owner's release of its lease. After revealLater, it refuses 30 more.
func hideSuccessor(proxies []*harness.MessageProxy) (revealLater func()) {
	var isReleased, isCounting atomic.Bool
	var refusalCount atomic.Int64
	for _, proxy := range proxies {
		proxy.RefuseRequests(func(message wire.Message) error {
			if _, isRelease := message.(*wire.Release); isRelease {
				isReleased.Store(true)
				return nil
			}
			if !isReleased.Load() || isCounting.Load() && refusalCount.Add(1) > 30 {
				return nil
			}
			return wire.StatusNotReady
		})
	}
	return func() { isCounting.Store(true) }
}

// The successor has committed, and the earlier owner is still looking for it.
func TestConnectionCheckFailsOnceTheSuccessorHasOpened(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	handOver := func(name string, proxies []*harness.MessageProxy) {
		successor := cluster.StartClient(harness.Driver, name+"?takeover=1")
		revealLater := hideSuccessor(proxies)
		successor.MustExecute(insertItem)
		revealLater()
	}
	t.Run("pragma", func(t *testing.T) {
		proxies, configPath := cluster.StartMessageProxies()
		owners, _ := startExecutors(t, cluster, harness.Extension, configPath, []string{"pragma"})
		owners[0].expectOutput(t, "", createItems)
		handOver("pragma", proxies)
		owners[0].expectCode(t, sqlclient.CodeIOError, "PRAGMA picket_check_connection")
	})
	t.Run("pool", func(t *testing.T) {
		proxies, configPath := cluster.StartMessageProxies()
		pool := openPoolWithConfig(t, configPath, "pool?lock_timeout=0s")
		_, err := pool.Exec(createItems)
		require.NoError(t, err)
		handOver("pool", proxies)
		_, err = pool.Exec(insertItem)
		require.Equal(t, sqlite3.ErrBusy, getCode(err), "a new connection finds the successor: %v", err)
	})
}
