package adoption

import (
	"testing"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Only the owner of the live database sends ReadBlocks, and every replica calls those blocks corrupt.
func TestRestoreReplacesLostBlocks(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	proxies, configPath := cluster.StartMessageProxies()
	for _, proxy := range proxies {
		proxy.RefuseRequests(func(request wire.Message) error {
			if _, isRead := request.(*wire.ReadBlocks); isRead {
				return wire.StatusCorrupt
			}
			return nil
		})
	}
	for _, pageSize := range []string{"512", "4096"} {
		executeOnce(cluster, pageSize, "PRAGMA page_size="+pageSize, createTable, insertRows(1, 100))
		cluster.MustRunPicket("snapshot", "create", pageSize, "first")
		executeOnce(cluster, pageSize, insertRows(101, 200))
		cluster.MustRunPicket("snapshot", "restore", pageSize, "first", "--config", configPath)
		expectEqual(t, "content", executeOnce(cluster, pageSize, selectRows), formatRows(100))
		expectEqual(t, "integrity", executeOnce(cluster, pageSize, "PRAGMA integrity_check"), "ok")
	}
}
