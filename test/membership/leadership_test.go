package membership_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/test/harness"
)

func findLeader(cluster *status.Cluster) int {
	return slices.IndexFunc(cluster.Monitors, func(monitor status.Monitor) bool { return monitor.IsLeader })
}

// startServer starts one server, which `picket cluster down` stops like the others.
func startServer(t *testing.T, cluster *harness.Cluster, role string, server *harness.Server) {
	t.Helper()
	logFile, err := os.OpenFile(server.GetPath(".log"), os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	command := cluster.NewCommand(harness.BuildPicket(t), role, "--config", server.GetPath(".json"))
	command.Stderr = logFile
	require.NoError(t, command.Start())
	go func() { _ = command.Wait() }() // The harness finds a crash in the log.
	require.NoError(t, logFile.Close())
	require.NoError(t, os.WriteFile(server.GetPath(".pid"), []byte(strconv.Itoa(command.Process.Pid)), 0o644))
}

func waitForLog(t *testing.T, server *harness.Server, text string) {
	t.Helper()
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		content, err := os.ReadFile(server.GetPath(".log"))
		if err == nil && !bytes.Contains(content, []byte(text)) {
			err = fmt.Errorf("the log of %s lacks %q", server.Name, text)
		}
		return err
	})
}

func TestLeaderThatNodesCannotReachIsReplaced(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--nodes", "3")
	var leaderIndex int
	waitForStatus(t, cluster, func(current *status.Cluster) bool {
		leaderIndex = findLeader(current)
		return leaderIndex >= 0
	})
	for _, node := range cluster.ListNodes() {
		node.Kill()
		node.ChangeNodeConfig(func(settings *config.Node) {
			proxy := harness.StartProxy(t, settings.Monitors[leaderIndex])
			proxy.Requests.Hold()
			settings.Monitors[leaderIndex] = proxy.Address
		})
	}
	cluster.Start()
	waitForStatus(t, cluster, func(current *status.Cluster) bool { return isHealthy(current) && findLeader(current) != leaderIndex })
}

func TestRunningNodesFindAMonitorAtANewAddress(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--nodes", "3", "--monitors", "1")
	addresses := cluster.LoadClientConfig().Monitors
	proxy := harness.StartProxy(t, addresses[0])
	node := cluster.GetNode(0)
	node.Kill()
	node.ChangeNodeConfig(func(settings *config.Node) { settings.Monitors = []string{proxy.Address} })
	cluster.Start()
	proxy.Requests.Hold()
	waitForStatus(t, cluster, func(*status.Cluster) bool { return !cluster.GetNode(1).FetchMap().GetNode(1).IsUp })
	node.ChangeNodeConfig(func(settings *config.Node) { settings.Monitors = addresses })
	waitForStatus(t, cluster, func(*status.Cluster) bool { return cluster.GetNode(1).FetchMap().GetNode(1).IsUp })
}

// damageMapKeys flips one bit in the key of each map entry of a stopped monitor.
func damageMapKeys(t *testing.T, monitor *harness.Server) {
	t.Helper()
	path := filepath.Join(monitor.GetPath(""), "member", "snap", "db")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Contains(content, []byte("entries/")))
	require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(content, []byte("entries/"), []byte("dntries/")), 0o600))
}

func TestDamagedMonitorsYieldAndAreReplaced(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--nodes", "3")
	waitForStatus(t, cluster, isHealthy)
	cluster.Stop()
	damageMapKeys(t, cluster.GetMonitor(0))
	damageMapKeys(t, cluster.GetMonitor(1))
	// The intact monitor starts last, so that a damaged one usually wins the election.
	for _, monitor := range cluster.ListMonitors()[:2] {
		startServer(t, cluster, "monitor", monitor)
	}
	waitForLog(t, cluster.GetMonitor(0), "is damaged")
	startServer(t, cluster, "monitor", cluster.GetMonitor(2))
	for _, node := range cluster.ListNodes() {
		startServer(t, cluster, "node", node)
	}
	waitForStatus(t, cluster, func(current *status.Cluster) bool {
		return findLeader(current) == 2 && current.Health == status.Degraded && current.Monitors[0].IsDamaged && current.Monitors[1].IsDamaged
	})
	expectFailure(t, cluster, 2, cluster.LoadClientConfig().Monitors[1]+" is damaged", "status", "--config", cluster.ClientConfigPath)
	// The last damaged monitor needs no operator.
	cluster.GetMonitor(0).Kill()
	cluster.GetMonitor(0).Wipe()
	startServer(t, cluster, "monitor", cluster.GetMonitor(0))
	waitForStatus(t, cluster, isHealthy)
}

func TestMonitorOfAnEarlierFormationJoinsAgain(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--nodes", "3")
	for _, node := range cluster.ListNodes() {
		node.Kill()
		cluster.Start()
	}
	waitForStatus(t, cluster, isHealthy)
	for _, monitor := range cluster.ListMonitors() {
		monitor.Kill()
	}
	for _, monitor := range cluster.ListMonitors()[:2] {
		monitor.Wipe()
		startServer(t, cluster, "monitor", monitor)
	}
	waitForStatus(t, cluster, func(current *status.Cluster) bool { return findLeader(current) >= 0 })
	cluster.MustRunPicket("monitor", "restore-map")
	startServer(t, cluster, "monitor", cluster.GetMonitor(2))
	waitForLog(t, cluster.GetMonitor(2), "joining again with an empty store")
	waitForStatus(t, cluster, isHealthy)
	// The quorum now needs the monitor that has returned.
	cluster.GetMonitor(0).Kill()
	cluster.MustRunPicket("node", "drain", "node-0", "--cancel")
}
