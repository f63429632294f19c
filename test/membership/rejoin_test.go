package membership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
)

func TestNodeKeepsItsShardsAfterThePromoteTimeout(t *testing.T) {
	t.Parallel()
	const promoteTimeout = 3 * time.Second
	cluster := startCluster(t, "--down-timeout", "2s", "--promote-timeout", promoteTimeout.String())
	workload, node := fillDatabases(t, cluster), cluster.GetNode(2)
	waitForThreeCopies(t, cluster)
	node.Kill()
	// The node that is overdue first loses its role in each group in which both are replicas.
	time.Sleep(promoteTimeout)
	cluster.GetNode(3).Pause()
	waitForStatus(t, cluster, func(current *status.Cluster) bool { return current.Nodes[2].LeavingCount > 0 })
	cluster.GetNode(3).Resume()
	waitForStatus(t, cluster, func(current *status.Cluster) bool { return current.Nodes[2].LeavingCount == 0 })
	cluster.Start()
	waitForStatus(t, cluster, func(current *status.Cluster) bool { return isHealthy(current) && current.Nodes[2].ReplicaCount > 0 })
	require.Zero(t, node.FetchCounter("repair_pulled_bytes"))
	require.Zero(t, node.FetchCounter("repair_dropped_shards"))
	workload.verifyDatabases()
}
