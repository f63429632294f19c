package membership_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
)

func TestLostNodesAreReplaced(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--nodes", "7", "--down-timeout", "2s", "--promote-timeout", "3s", "--lost-timeout", "6s")
	workload := startWorkload(t, cluster)
	for _, index := range []int{1, 4} {
		cluster.GetNode(index).Kill()
		cluster.GetNode(index).Wipe()
		waitForStatus(t, cluster, func(current *status.Cluster) bool {
			return isHealthy(current) && current.Nodes[index].State == status.NodeLost && current.Nodes[index].MemberCount == 0
		})
	}
	workload.stopAndVerify()
}

func TestLostRackIsReplaced(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--nodes", "8", "--racks", "4", "--down-timeout", "2s", "--promote-timeout", "3s", "--lost-timeout", "6s")
	workload := startWorkload(t, cluster)
	cluster.GetNode(0).Kill()
	cluster.GetNode(4).Kill()
	waitForStatus(t, cluster, isHealthy)
	workload.stopAndVerify()
}

func TestStandbysRestoreThreeCopiesWithoutASpareNode(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--down-timeout", "2s", "--lost-timeout", "3s")
	workload := startWorkload(t, cluster)
	cluster.GetNode(2).Kill()
	waitForStatus(t, cluster, func(current *status.Cluster) bool {
		return current.Nodes[2].ReplicaCount == 0 && current.Nodes[2].LeavingCount == 0
	})
	expectFailure(t, cluster, 2, "DEGRADED", "status")
	workload.stopAndVerify()
	cluster.MustRunPicket("node", "drain", "node-2")
	waitForStatus(t, cluster, isHealthy)
	workload.verifyDatabases()
}

func TestAddedNodeEndsTwoCopyMode(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--nodes", "3", "--down-timeout", "2s", "--lost-timeout", "3s")
	workload := startWorkload(t, cluster)
	cluster.GetNode(0).Kill()
	expectFailure(t, cluster, 2, "16 groups commit on two copies", "status")
	// Without its configuration, `cluster up` does not restart the node.
	require.NoError(t, os.Remove(cluster.GetNode(0).GetPath(".json")))
	waitForStatus(t, cluster, func(current *status.Cluster) bool { return current.Nodes[0].State == status.NodeLost })
	cluster.Start("--nodes", "4")
	waitForStatus(t, cluster, isHealthy)
	workload.stopAndVerify()
}

func TestClusterGrowsAndEveryOriginalNodeIsDrained(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--nodes", "3")
	workload := startWorkload(t, cluster)
	expectFailure(t, cluster, 1, "a cluster needs 3", "node", "drain", "1")
	waitForGroupSize := func(size int) {
		t.Helper()
		waitForStatus(t, cluster, func(current *status.Cluster) bool {
			memberCount := 0
			for _, node := range current.Nodes {
				if memberCount += node.MemberCount; node.State != status.NodeDrained && node.ReplicaCount == 0 {
					return false
				}
			}
			return isHealthy(current) && memberCount == size*groupCount
		})
	}
	for nodeCount := 4; nodeCount <= 6; nodeCount++ {
		cluster.Start("--nodes", fmt.Sprint(nodeCount))
		waitForGroupSize(min(nodeCount, placement.MaxMemberCount))
	}
	for index := range 3 {
		node := cluster.GetNode(index)
		cluster.MustRunPicket("node", "drain", node.Name)
		node.Kill()
		node.Wipe()
		waitForGroupSize(5 - index)
	}
	workload.stopAndVerify()
}

func TestRollingRestartWithRenewedCertificates(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	workload := startWorkload(t, cluster)
	cluster.MustRunPicket("cluster", "renew", "--dir", cluster.Directory)
	for _, server := range slices.Concat(cluster.ListNodes(), cluster.ListMonitors()) {
		server.Kill()
		cluster.Start()
		waitForStatus(t, cluster, isHealthy)
	}
	workload.stopAndVerify()
}

func TestOperatorAbandonsDisksThatAreGone(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--nodes", "3", "--lease", "2s")
	workload := fillDatabases(t, cluster)
	waitForThreeCopies(t, cluster)
	expectFailure(t, cluster, 1, "would let no group continue", "node", "abandon", "2", "3", "--force")
	for _, node := range cluster.ListNodes() {
		node.Kill()
	}
	cluster.GetNode(1).Wipe()
	cluster.GetNode(2).Wipe()
	expectFailure(t, cluster, 1, "not ready", "cluster", "up", "--detach", "--dir", cluster.Directory, "--timeout", "1s")
	waitForStatus(t, cluster, func(current *status.Cluster) bool {
		return current.Nodes[1].AwaitedByCount == groupCount && current.Nodes[2].AwaitedByCount == groupCount
	})
	expectFailure(t, cluster, 3, "16 groups wait for the disk of node-1 (ID 2)", "status")
	expectFailure(t, cluster, 1, "permission denied", "node", "abandon", "2", "3", "--force", "--config", cluster.ClientConfigPath)
	expectFailure(t, cluster, 1, "16 groups are affected", "node", "abandon", "2", "3")
	expectFailure(t, cluster, 3, "16 groups wait for the disk of node-1 (ID 2)", "status")
	cluster.MustRunPicket("node", "abandon", "node-1", "node-2", "--force")
	waitForStatus(t, cluster, isHealthy)
	waitForThreeCopies(t, cluster)
	workload.verifyDatabases()
}

func TestDatabaseThatHasLostEveryCopyIsListedAndCanBeReplaced(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--lease", "2s")
	createDatabase := func() {
		client := cluster.StartClient(harness.Driver, "orders")
		client.MustExecute("CREATE TABLE item AS SELECT randomblob(200000)")
		client.MustClose()
	}
	createDatabase()
	// The other shards become empty. Their loss is no damage, and must not keep the next database from filling them.
	client := cluster.StartClient(harness.Driver, "orders")
	client.MustExecute("DELETE FROM item")
	client.MustExecute("VACUUM")
	client.MustClose()
	abandonFirstShard(t, cluster, "orders")
	expectFailure(t, cluster, 1, `"orders" has lost the shards [0]`, "db", "check")
	cluster.MustRunPicket("db", "delete", "orders")
	createDatabase()
	cluster.MustRunPicket("db", "check")
	waitForStatus(t, cluster, isHealthy)
}

// A record has three copies among five members, so the test chooses whether the import's commit survives the replicas of shard 0.
func TestLostShardOfAKilledImportIsListed(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		// firstMissedIndex selects the two members of the shard's group that get no record.
		firstMissedIndex int
		restartsCluster  bool
		expectedOutput   string
	}{
		"commit survives": {0, true, `"orders" has lost the shards [0`},
		"commit is lost":  {placement.ReplicaCount, false, `"orders" has a gap`},
		// Whether a catch-up copies the commit decides between the two reports.
		"commit on the replicas at a restart": {placement.ReplicaCount, true, `"orders" has `},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, "--lease", "2s")
			path := filepath.Join(t.TempDir(), "source")
			harness.RequireTool(t, "sqlite3")
			harness.MustRunCommand(t, harness.NewCommand(t, "sqlite3", path, "CREATE TABLE item AS SELECT randomblob(2000000)"))
			clusterMap := cluster.GetNode(0).FetchMap()
			members := placement.ListNodes(clusterMap.Groups[clusterMap.Layout.GetShardGroup("orders", 0)].Members)
			missedMembers := members[test.firstMissedIndex:][:2]
			cluster.KillImport(path, "orders", harness.IsCheckpointOfContent, missedMembers...)
			if test.restartsCluster {
				abandonFirstShard(t, cluster, "orders")
			} else {
				// Once the lease has ended, anti-entropy or a catch-up could give them the commit.
				for _, id := range missedMembers {
					cluster.GetNode(int(id) - 1).Kill()
				}
				abandonNodes(t, cluster, members[:placement.ReplicaCount]...)
			}
			expectFailure(t, cluster, 1, test.expectedOutput, "db", "check")
		})
	}
}

func TestGapInTheLogOfAKilledOwnerIsListedAndCanBeDeleted(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	proxies, configPath := cluster.StartMessageProxies()
	owner := cluster.StartClientWithOptions(harness.ClientOptions{Interface: harness.Extension, Database: "orders", ConfigPath: configPath})
	owner.MustExecute("CREATE TABLE item(value)")
	var ownerStatus volume.Status
	require.NoError(t, json.Unmarshal([]byte(owner.MustExecute("PRAGMA picket_status")), &ownerStatus))
	// The first commit is only on the nodes that are lost, and the second also on the others. A late copy of the first stays held.
	heldIndexesByLSN := map[uint64][]int{ownerStatus.LSN + 1: {3, 4}, ownerStatus.LSN + 2: {0, 1}}
	for index, proxy := range proxies {
		proxy.Hold(func(request wire.Message) bool {
			appendRequest, isAppend := request.(*wire.Append)
			return isAppend && slices.Contains(heldIndexesByLSN[appendRequest.Records[0].Record.LSN], index)
		})
	}
	owner.MustExecute("INSERT INTO item VALUES (1)", "INSERT INTO item VALUES (2)")
	owner.Kill()
	abandonNodes(t, cluster, 1, 2, 3)
	expectFailure(t, cluster, 1, `"orders" has a gap`, "db", "check")

	cluster.MustRunPicket("db", "delete", "orders")
	cluster.MustRunPicket("db", "check")
	waitForStatus(t, cluster, isHealthy)
	successor := cluster.StartClient(harness.Driver, "orders")
	successor.MustExecute("CREATE TABLE item AS SELECT 3 AS value")
	successor.MustClose()
	require.Equal(t, "3", cluster.StartClient(harness.Driver, "orders").MustExecute("SELECT value FROM item"))
}

// abandonFirstShard requires that no database is damaged, and then abandons every replica of shard 0 of name.
func abandonFirstShard(t *testing.T, cluster *harness.Cluster, name string) {
	t.Helper()
	// The catch-ups of a restart give every member the checkpoint. They omit a record that three others hold.
	cluster.Stop()
	cluster.Start()
	waitForStatus(t, cluster, isHealthy)
	cluster.MustRunPicket("db", "check")
	var details catalog.Details
	require.NoError(t, json.Unmarshal(cluster.MustRunPicket("db", "info", name, "--json"), &details))
	abandonNodes(t, cluster, details.Shards[0].Replicas...)
}

// abandonNodes destroys the disks of ids, and follows the manual until every member votes. The status must then report one damaged database.
func abandonNodes(t *testing.T, cluster *harness.Cluster, ids ...placement.NodeID) {
	t.Helper()
	abandonArguments := []string{"node", "abandon", "--force"}
	for _, id := range ids {
		cluster.GetNode(int(id) - 1).Kill()
		cluster.GetNode(int(id) - 1).Wipe()
		abandonArguments = append(abandonArguments, id.GetName())
	}
	expectFailure(t, cluster, 1, "not ready", "cluster", "up", "--detach", "--dir", cluster.Directory, "--timeout", "1s")
	// The command is refused until the nodes have started.
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		_, err := cluster.RunPicket(abandonArguments...)
		return err
	})
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		output, _ := cluster.RunPicket("status", "--json") // The exit status depends on the health.
		var current status.Cluster
		if err := json.Unmarshal(output, &current); err != nil || current.DamagedDatabaseCount == 0 ||
			slices.ContainsFunc(current.Nodes, func(node status.Node) bool { return node.State != status.NodeUp }) {
			return fmt.Errorf("expected a damaged database and every node up, but the status is %s", output)
		}
		return nil
	})
	expectFailure(t, cluster, 3, "UNAVAILABLE: 1 databases have data of which no reachable node has a copy, or conflicting commits", "status")
}
