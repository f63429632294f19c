package membership_test

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

// removeWatermarks deletes the shared memory of the stopped nodes, as a boot of their machines does.
func removeWatermarks(cluster *harness.Cluster) {
	for _, node := range cluster.ListNodes() {
		node.RemoveWatermark()
	}
}

func TestRunningProcessFollowsARestoreOfAllServers(t *testing.T) {
	t.Parallel()
	for _, reusesVersion := range []bool{false, true} {
		t.Run(fmt.Sprint("version reused ", reusesVersion), func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, "--nodes", "3", "--monitors", "1")
			client := cluster.StartClient(harness.Driver, "orders")
			client.MustExecute("CREATE TABLE item(id)", "INSERT INTO item VALUES (1)")
			client.MustClose()
			cluster.Stop()
			servers := slices.Concat(cluster.ListNodes(), cluster.ListMonitors())
			for _, server := range servers {
				harness.MustRunCommand(t, harness.NewCommand(t, "cp", "--archive", "--sparse=always", server.GetPath(""), server.GetPath(".copy")))
			}
			cluster.Start()
			restartUntilVersion := func(version uint64) {
				for cluster.GetNode(0).FetchMap().Version < version {
					cluster.GetNode(0).Kill()
					cluster.Start()
				}
			}
			restartUntilVersion(cluster.GetNode(0).FetchMap().Version + 8)
			client.MustExecute("INSERT INTO item VALUES (2)")
			client.MustClose()
			lostVersion := cluster.GetNode(0).FetchMap().Version
			cluster.Stop()
			removeWatermarks(cluster)
			for _, server := range servers {
				server.Wipe()
				require.NoError(t, os.Rename(server.GetPath(".copy"), server.GetPath("")))
			}
			cluster.Start()
			if reusesVersion {
				restartUntilVersion(lostVersion + 1)
			}
			client.MustExecute("INSERT INTO item VALUES (3)")
			client.ExpectOutput("SELECT group_concat(id) FROM item", "1,3")
		})
	}
}
