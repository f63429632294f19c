package adoption

import (
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
)

// A replica of shard 0 stops while the batch of shard 1 is still on its way.
func TestImportRestoresCopiesBeforeItsCommit(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--monitors", "1", "--groups", "1", "--shards", "2", "--stripe-size", "64KiB", "--promote-timeout", "4m")
	path := filepath.Join(t.TempDir(), "source")
	runSQLite(t, path, createTable, insertRows(1, 6000))
	proxies, configPath := cluster.StartMessageProxies()
	var hasHintOfFirstShard atomic.Bool
	for _, proxy := range proxies {
		proxy.Hold(func(request wire.Message) bool {
			write, isWrite := request.(*wire.WriteShard)
			return isWrite && write.Shard == 1
		})
		proxy.RewriteRequests(func(request wire.Message) {
			if hint, isHint := request.(*wire.WriteHint); isHint && hint.Shard == 0 && hint.Part.IsLast {
				hasHintOfFirstShard.Store(true)
			}
		})
	}
	command := cluster.NewCommand(harness.BuildPicket(t), "db", "import", path, "orders", "--config", configPath)
	require.NoError(t, command.Start())
	replica := cluster.GetNode(int(cluster.GetNode(0).FetchMap().Groups[0].Members[0].Node) - 1)
	require.Eventually(t, func() bool {
		versions := harness.Fetch[*wire.VersionList](replica, &wire.ListVersions{Route: wire.Route{Name: "orders"}})
		return slices.ContainsFunc(versions.Shards, func(state wire.ShardState) bool { return state.Shard == 0 && state.AppliedLSN > 0 })
	}, harness.DefaultTimeout, 20*time.Millisecond)
	time.Sleep(timing.FirstAttemptTimeout) // A more recent acknowledgement needs no confirmation.
	replica.Kill()
	for _, proxy := range proxies {
		proxy.Release(t.Context())
	}
	require.NoError(t, command.Wait())
	require.True(t, hasHintOfFirstShard.Load(), "shard 0 has no third copy")
}
