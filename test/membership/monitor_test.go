package membership_test

import (
	"slices"
	"testing"

	"github.com/pumice-fleetworks/picket/internal/status"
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
	workload.finish()
}

func TestClientsWorkWithEveryMonitorDown(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	workload := startWorkload(t, cluster)
	for _, monitor := range cluster.ListMonitors() {
		monitor.Kill()
	}
	workload.finish()
	expectFailure(t, cluster, 2, "0 of 3 up, no leader", "status", "--config", cluster.ClientConfigPath)
	cluster.GetNode(3).Kill()
	workload.verifyDatabases()
	cluster.Start()
	waitForStatus(t, cluster, isHealthy)
}

func TestMapIsRestoredAfterEveryMonitorLosesItsDisk(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	workload := startWorkload(t, cluster)
	cluster.Start("--nodes", "6")
	for _, monitor := range cluster.ListMonitors() {
		monitor.Kill()
	}
	for _, monitor := range cluster.ListMonitors() {
		monitor.Wipe()
	}
	expectFailure(t, cluster, 1, "not ready", "cluster", "up", "--detach", "--dir", cluster.Directory, "--timeout", "1s")
	waitForStatus(t, cluster, func(current *status.Cluster) bool {
		return slices.ContainsFunc(current.Monitors, func(monitor status.Monitor) bool { return monitor.IsMapObsolete })
	})
	cluster.MustRunPicket("monitor", "restore-map")
	cluster.GetNode(0).Kill()
	cluster.Start()
	waitForStatus(t, cluster, func(current *status.Cluster) bool { return isHealthy(current) && current.Nodes[5].ReplicaCount > 0 })
	workload.finish()
}
