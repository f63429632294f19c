package membership_test

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/test/harness"
)

func TestEveryMonitorIsReplaced(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	workload := startWorkload(t, cluster)
	for _, monitor := range cluster.ListMonitors() {
		monitor.Kill()
		monitor.Wipe()
		cluster.Start()
	}
	// A restarted node votes only if the new monitors hold the map and can change it.
	cluster.GetNode(0).Kill()
	cluster.Start()
	workload.stopAndVerify()
}

// moveMonitor changes the host of monitor-1 in every configuration.
func moveMonitor(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	oldHost, _, err := net.SplitHostPort(cluster.LoadClientConfig().Monitors[1])
	require.NoError(t, err)
	newHost := fmt.Sprintf("127.0.%d.%d", 1+rand.N(255), 1+rand.N(254))
	paths, err := filepath.Glob(filepath.Join(cluster.Directory, "*.json"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(string(content), oldHost+":", newHost+":")), 0o644))
	}
}

func TestMonitorMovesToANewAddress(t *testing.T) {
	t.Parallel()
	for _, hasFailedStart := range []bool{false, true} {
		t.Run(fmt.Sprint("failed start ", hasFailedStart), func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, "--nodes", "3")
			cluster.Stop()
			cluster.GetMonitor(1).Wipe()
			moveMonitor(t, cluster)
			if hasFailedStart {
				settings, err := config.Load[config.Monitor](cluster.GetMonitor(1).GetPath(".json"))
				require.NoError(t, err)
				listener, err := net.Listen("tcp", settings.GetSelf().PeerAddress)
				require.NoError(t, err)
				expectFailure(t, cluster, 1, "address already in use", "cluster", "up", "--detach", "--dir", cluster.Directory)
				require.NoError(t, listener.Close())
				cluster.Stop()
				cluster.GetMonitor(1).Wipe()
				moveMonitor(t, cluster)
			}
			cluster.Start()
			// The quorum now needs the new member, and must not count its predecessor.
			cluster.GetMonitor(0).Kill()
			cluster.MustRunPicket("node", "drain", "node-0", "--cancel")
		})
	}
}

func TestClientsWorkWithEveryMonitorDown(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	workload := startWorkload(t, cluster)
	for _, monitor := range cluster.ListMonitors() {
		monitor.Kill()
	}
	workload.stopAndVerify()
	expectFailure(t, cluster, 2, "0 of 3 up, no leader", "status", "--config", cluster.ClientConfigPath)
	cluster.GetNode(3).Kill()
	workload.verifyDatabases()
	cluster.Start()
	waitForStatus(t, cluster, isHealthy)
}

func TestMapIsRestoredFromTheDisksOfStoppedNodes(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--nodes", "3", "--lease", "2s")
	workload := fillDatabases(t, cluster)
	cluster.Start("--nodes", "4")
	cluster.MustRunPicket("node", "drain", "node-0")
	waitForStatus(t, cluster, isHealthy)
	expected := cluster.GetNode(1).FetchMap().Version
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		content, err := os.ReadFile(filepath.Join(cluster.GetNode(1).GetPath(""), "map"))
		backup, _ := (*placement.Map)(nil).ApplyEncodedUpdate(content)
		if err == nil && backup.GetVersion() < expected {
			err = fmt.Errorf("the backup has version %d, expected %d", backup.GetVersion(), expected)
		}
		return err
	})
	cluster.Stop()
	restoreMonitors(t, cluster)
	waitForStatus(t, cluster, func(current *status.Cluster) bool {
		return isHealthy(current) && current.Nodes[0].State == status.NodeDrained
	})
	workload.verifyDatabases()
}

// restoreMonitors starts the stopped monitors with empty disks, and gives them the nodes' map.
func restoreMonitors(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	for _, monitor := range cluster.ListMonitors() {
		monitor.Wipe()
	}
	expectFailure(t, cluster, 1, "not ready", "cluster", "up", "--detach", "--dir", cluster.Directory, "--timeout", "1s")
	waitForStatus(t, cluster, func(current *status.Cluster) bool {
		return slices.ContainsFunc(current.Monitors, func(monitor status.Monitor) bool { return monitor.IsMapObsolete }) &&
			!slices.ContainsFunc(current.Nodes, func(node status.Node) bool { return !node.IsReachable })
	})
	cluster.MustRunPicket("monitor", "restore-map")
}

func TestMapIsRestoredAfterEveryMonitorLosesItsDisk(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	workload := startWorkload(t, cluster)
	cluster.Start("--nodes", "6")
	limits := cluster.MustRunPicket("limit", "set", "tenant/", "--max-size", "1GiB")
	for _, monitor := range cluster.ListMonitors() {
		monitor.Kill()
	}
	restoreMonitors(t, cluster)
	require.Equal(t, string(limits), string(cluster.MustRunPicket("limit", "list")))
	cluster.GetNode(0).Kill()
	cluster.Start()
	waitForStatus(t, cluster, func(current *status.Cluster) bool { return isHealthy(current) && current.Nodes[5].ReplicaCount > 0 })
	workload.stopAndVerify()
}

func TestMonitorRefusesTheDirectoryOfAnotherCluster(t *testing.T) {
	t.Parallel()
	cluster, other := startCluster(t, "--nodes", "3", "--monitors", "1"), startCluster(t, "--nodes", "3", "--monitors", "1")
	cluster.Stop()
	other.Stop()
	monitor := cluster.GetMonitor(0)
	require.NoError(t, os.RemoveAll(monitor.GetPath("")))
	require.NoError(t, os.Rename(other.GetMonitor(0).GetPath(""), monitor.GetPath("")))
	expectFailure(t, cluster, 1, "belongs to another cluster", "cluster", "up", "--detach", "--dir", cluster.Directory)
	cluster.Stop()
	require.NoError(t, os.Remove(filepath.Join(monitor.GetPath(""), "cluster_id")))
	expectFailure(t, cluster, 1, "may belong to another cluster", "cluster", "up", "--detach", "--dir", cluster.Directory)
}
