package membership_test

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/test/harness"
)

// restartOnHosts gives node i an address on host i/hostSize. The cluster then has
// groups that were placed without regard to hosts, like those of release 0.1.0.
func restartOnHosts(t *testing.T, cluster *harness.Cluster, hostSize int) {
	t.Helper()
	cluster.Stop()
	subnet := fmt.Sprintf("127.%d.%d.", 3+rand.N(250), rand.N(256))
	for index, node := range cluster.ListNodes() {
		settings := node.LoadNodeConfig()
		settings.Address, settings.ListenAddress = fmt.Sprintf("%s%d:%d", subnet, 1+index/hostSize, 21000+index), ""
		require.NoError(t, config.Save(node.GetPath(".json"), settings))
	}
	cluster.Start()
}

func requireSeparateHosts(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	current, err := status.Collect(t.Context(), cluster.ConnectNetwork(cluster.AdminConfigPath), cluster.LoadClientConfig())
	require.NoError(t, err)
	for _, group := range current.Map.Groups {
		memberCounts := map[string]int{}
		for index, member := range group.Members {
			host, _, err := net.SplitHostPort(current.Map.GetNode(member.Node).Address)
			require.NoError(t, err)
			if memberCounts[host]++; memberCounts[host] > 2 || index < placement.ReplicaCount && memberCounts[host] > 1 {
				t.Fatalf("group %+v has too many copies on %s", group, host)
			}
		}
	}
}

// commitAndKillOwners returns the names of databases whose only row is in the commit log.
func commitAndKillOwners(cluster *harness.Cluster) (names []string) {
	for index := range groupCount {
		names = append(names, fmt.Sprint("ownerless-", index))
		client := cluster.StartClient(harness.Driver, names[index])
		client.MustExecute(fmt.Sprintf("CREATE TABLE owner AS SELECT '%s' AS name", names[index]))
		client.Kill()
	}
	return names
}

func TestLossOfAHostLosesNothing(t *testing.T) {
	t.Parallel()
	const hostSize = 3
	cluster := startCluster(t, "--nodes", "9", "--monitors", "1", "--groups", "48", "--lease", "3s")
	unchanged := fillDatabases(t, cluster)
	names := commitAndKillOwners(cluster)
	restartOnHosts(t, cluster, hostSize)
	waitForStatus(t, cluster, isHealthy)
	requireSeparateHosts(t, cluster)

	for hostIndex := range 3 {
		for _, node := range cluster.ListNodes()[hostIndex*hostSize:][:hostSize] {
			node.Kill()
			node.Wipe()
		}
		unchanged.verifyDatabases()
		client := cluster.StartClient(harness.Driver, fmt.Sprint("new-", hostIndex))
		client.MustExecute("CREATE TABLE owner (name)")
		require.Contains(t, client.MustExecute("PRAGMA picket_status"), `"two_copy_commits":0`)
		client.MustClose()
		cluster.Start()
		waitForStatus(t, cluster, isHealthy)
	}
	unchanged.verifyDatabases()
	for _, name := range names {
		cluster.StartClient(harness.Driver, name).ExpectOutput("SELECT name FROM owner", name)
	}
}

func TestClusterNeedsThreeHosts(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--nodes", "5", "--monitors", "1")
	restartOnHosts(t, cluster, 4)
	load := startWorkload(t, cluster)
	expectFailure(t, cluster, 2, "16 groups have too many copies on one host; the active nodes are on 2 hosts", "status")

	cluster.Start("--nodes", "6")
	waitForStatus(t, cluster, isHealthy)
	requireSeparateHosts(t, cluster)
	expectFailure(t, cluster, 1, "would leave 2 hosts", "node", "drain", "node-4")
	cluster.MustRunPicket("node", "drain", "node-0")
	requireSeparateHosts(t, cluster)
	load.stopAndVerify()

	initialize := "cluster init --monitor m --node a:1 --node b --dir " + t.TempDir()
	expectFailure(t, cluster, 1, "the nodes are on 2 hosts", strings.Fields(initialize+" --node A:2")...)
	expectFailure(t, cluster, 1, "the nodes are on 2 hosts", strings.Fields(initialize+" --node a:2,host=x --node c,host=x")...)
	cluster.MustRunPicket(strings.Fields(initialize + " --node c:1,host=x --node c:2,host=y")...)
}
