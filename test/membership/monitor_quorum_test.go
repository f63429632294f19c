package membership_test

import (
	"testing"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
)

// The two others keep their quorum, so nothing but the isolated monitor's report can lower the health.
func TestStatusNamesAMonitorOutsideTheQuorum(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--nodes", "3")
	peers := startPeerNetwork(t, cluster)
	waitForStatus(t, cluster, isHealthy)

	peers.isolateMonitor(2)
	var isolated status.Monitor
	waitForStatus(t, cluster, func(current *status.Cluster) bool {
		first, second := current.Monitors[0], current.Monitors[1]
		isolated = current.Monitors[2]
		hasQuorum := first.IsLeader != second.IsLeader && first.HasMap && second.HasMap && !first.LacksQuorum && !second.LacksQuorum
		return hasQuorum && isolated.HasMap && isolated.LacksQuorum && current.Health == status.Degraded
	})
	expectFailure(t, cluster, 2, isolated.Address+" is cut off from the other monitors", "status", "--config", cluster.ClientConfigPath)

	peers.endIsolation()
	waitForStatus(t, cluster, isHealthy)
}
