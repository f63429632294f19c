package membership_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
)

func TestStatusNamesAMonitorOutsideTheQuorum(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--nodes", "3")
	waitForStatus(t, cluster, isHealthy)
	cluster.GetMonitor(0).Kill()
	cluster.GetMonitor(1).Kill()
	var isolated status.Monitor
	waitForStatus(t, cluster, func(current *status.Cluster) bool {
		isolated = current.Monitors[2]
		return isolated.LacksQuorum
	})
	expectFailure(t, cluster, 2, isolated.Address+" is cut off from the other monitors", "status", "--config", cluster.ClientConfigPath)

	// The same report beside a quorum of two.
	leader, follower := status.Monitor{IsLeader: true, HasMap: true}, status.Monitor{HasMap: true}
	require.True(t, (&status.Cluster{Monitors: []status.Monitor{leader, follower, follower}}).AreMonitorsHealthy())
	require.False(t, (&status.Cluster{Monitors: []status.Monitor{leader, follower, isolated}}).AreMonitorsHealthy())
}
