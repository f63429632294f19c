package membership_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/test/harness"
)

func TestThirdNodeRestoresServiceAfterThreeCrashes(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--lease", "2s", "--monitors", "1")
	owner := cluster.StartClient(harness.Driver, "orders")
	owner.MustExecute("CREATE TABLE item AS SELECT 42")
	owner.Kill()
	for _, node := range cluster.ListNodes()[:3] {
		node.Kill()
	}
	restarted := cluster.NewCommand(harness.BuildPicket(t), "node", "--config", filepath.Join(cluster.Directory, "node-2.json"))
	require.NoError(t, restarted.Start())
	t.Cleanup(func() { _ = restarted.Wait() }) // The end of the test kills it.
	waitForStatus(t, cluster, func(current *status.Cluster) bool {
		return current.Nodes[2].IsReachable && current.Nodes[2].CatchUpCount == 0
	})
	cluster.StartClient(harness.Driver, "orders").ExpectOutput("SELECT * FROM item", "42")
}

func TestRestartedClusterIsReadyOnlyWhenItAdmitsOwners(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--nodes", "3", "--monitors", "1")
	cluster.Stop()
	cluster.Start()
	cluster.StartClient(harness.Driver, "orders?lock_timeout=0").ExpectOutput("SELECT count(*) FROM sqlite_schema", "0")
}
