package membership_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/test/harness"
)

const (
	zoneCount       = 3
	zoneLostTimeout = 4 * time.Second
)

func startZonedCluster(t *testing.T) *harness.Cluster {
	return startCluster(t, "--nodes", "6", "--zones", fmt.Sprint(zoneCount), "--down-timeout", "2s", "--promote-timeout", "3s", "--lost-timeout", zoneLostTimeout.String())
}

func applyToZone(cluster *harness.Cluster, zoneIndex int, action func(*harness.Server)) {
	for _, server := range []*harness.Server{cluster.GetNode(zoneIndex), cluster.GetNode(zoneIndex + zoneCount), cluster.GetMonitor(zoneIndex)} {
		action(server)
	}
}

// writeIdleDatabases opens, verifies and changes each database that has no writer.
func (w *workload) writeIdleDatabases() {
	w.visitDatabasesFrom(busyDatabaseCount, func(database *volume.Volume, index int) error {
		return w.commitRandomBytes(database, index, 0, databaseSize)
	})
}

func TestTwoZonesAreLostInTurn(t *testing.T) {
	t.Parallel()
	cluster := startZonedCluster(t)
	workload := startWorkload(t, cluster)
	for zoneIndex, stopServer := range []func(*harness.Server){(*harness.Server).Kill, (*harness.Server).Pause} {
		applyToZone(cluster, zoneIndex, stopServer)
		harness.WaitUntil(t, harness.DefaultTimeout, func() error {
			if cluster.GetNode(2).FetchMap().Nodes[zoneIndex].IsUp {
				return fmt.Errorf("node-%d is up", zoneIndex)
			}
			return nil
		})
		for end := time.Now().Add(zoneLostTimeout); time.Now().Before(end); {
			workload.writeIdleDatabases()
			workload.waitForCommits()
		}
		output, err := cluster.RunPicket("status")
		require.ErrorContains(t, err, "every database is available")
		require.Contains(t, string(output), fmt.Sprintf("zone zone-%d is down", zoneIndex))
		require.NotContains(t, string(output), "lost")
		if zoneIndex == 1 {
			applyToZone(cluster, zoneIndex, (*harness.Server).Resume)
		}
		cluster.Start()
		waitForStatus(t, cluster, isHealthy)
	}
	workload.stopAndVerify()
}

func TestDrainOfALostZoneRestoresThreeCopies(t *testing.T) {
	t.Parallel()
	cluster := startZonedCluster(t)
	workload := startWorkload(t, cluster)
	expectFailure(t, cluster, 1, "would leave 2 zones", "node", "drain", "--zone", "zone-0")
	expectFailure(t, cluster, 1, "expected one of", "node", "drain", "--zone", "zone-9")
	applyToZone(cluster, 0, (*harness.Server).Kill)
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		_, err := cluster.RunPicket("node", "drain", "--zone", "zone-0")
		return err
	})
	expectFailure(t, cluster, 2, "the nodes are in 2 zones", "status")
	cluster.Start()
	cluster.MustRunPicket("node", "drain", "--zone", "zone-0", "--cancel")
	waitForStatus(t, cluster, isHealthy)
	workload.stopAndVerify()
	cluster.MustRunPicket("node", "drain", "node-0", "--detach")
	expectFailure(t, cluster, 1, "would leave 2 zones", "node", "drain", "node-3")
}

func TestRunningClusterGainsZonesAndWeights(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--nodes", "6")
	workload := startWorkload(t, cluster)
	for index, node := range cluster.ListNodes() {
		node.Kill()
		node.ChangeNodeConfig(func(changed *config.Node) {
			changed.Zone, changed.Weight = fmt.Sprint("zone-", index%zoneCount), uint32(1+index/zoneCount*2)
		})
		cluster.Start()
		waitForStatus(t, cluster, isHealthy)
		if index == zoneCount {
			require.Contains(t, string(cluster.MustRunPicket("status")), "placement ignores the zones because 2 nodes")
		}
	}
	waitForStatus(t, cluster, func(current *status.Cluster) bool {
		return isHealthy(current) && current.UsesZones &&
			!slices.ContainsFunc(current.Nodes, func(node status.Node) bool { return node.ReplicaCount != groupCount*int(node.Weight)/4 })
	})
	node := cluster.GetNode(0)
	restartWithoutZone := func(expectedZone string) {
		node.Kill()
		node.ChangeNodeConfig(func(changed *config.Node) { changed.Zone = "" })
		cluster.Start()
		waitForStatus(t, cluster, func(current *status.Cluster) bool {
			return isHealthy(current) && current.Nodes[0].Zone == expectedZone && current.UsesZones == (expectedZone != "")
		})
	}
	restartWithoutZone("zone-0")
	cluster.MustRunPicket("node", "disable-zones")
	require.Contains(t, string(cluster.MustRunPicket("status")), "placement ignores the zones since")
	restartWithoutZone("")
	workload.stopAndVerify()
}
