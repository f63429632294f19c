package fault

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/fault/volatiledisk"
	"github.com/pumice-fleetworks/picket/test/harness"
)

const volatileDiskSize = 2 << 30

// volatileDisks maps the name of each server to its disk.
type volatileDisks map[string]*volatiledisk.Disk

func listAllServers(cluster *harness.Cluster) []*harness.Server {
	return slices.Concat(cluster.ListNodes(), cluster.ListMonitors())
}

// mountVolatileDisks moves the data directory of each server to its own disk.
func mountVolatileDisks(t *testing.T, cluster *harness.Cluster) volatileDisks {
	t.Helper()
	cluster.Stop()
	disks := volatileDisks{}
	for _, server := range listAllServers(cluster) {
		runCommand(t, "cp", "--archive", server.GetPath(""), server.GetPath(".copy"))
		disks[server.Name] = volatiledisk.Mount(t, server.GetPath(""), volatileDiskSize)
		runCommand(t, "cp", "--archive", "--no-target-directory", server.GetPath(".copy"), server.GetPath(""))
		runCommand(t, "sync", "--file-system", server.GetPath(""))
		t.Cleanup(func() {
			if _, err := server.FindProcess(); err == nil {
				server.Kill()
			}
		})
	}
	cluster.Start()
	return disks
}

// cutPower leaves servers stopped.
func (d volatileDisks) cutPower(t *testing.T, servers []*harness.Server, lossProbability float64) {
	t.Helper()
	var disks []*volatiledisk.Disk
	var processIDs []int
	for _, server := range servers {
		disks, processIDs = append(disks, d[server.Name]), append(processIDs, server.GetProcessID())
	}
	volatiledisk.CutPower(disks, func() {
		for _, processID := range processIDs {
			require.NoError(t, syscall.Kill(processID, syscall.SIGKILL))
		}
	})
	for _, server := range servers {
		d[server.Name].RestorePower(lossProbability)
		server.RemoveWatermark()
	}
}

// The rounds end after a small commit, after one in chunks, and after the checkpoint of a close. The first is repeated,
// because a flush by the file system can hide a missing one.
func TestPowerLossOfAllServersKeepsEveryCommit(t *testing.T) {
	t.Parallel()
	cluster := startDiskTestCluster(t, 5, "--lease", "2s")
	disks := mountVolatileDisks(t, cluster)
	data := createDataset(t, cluster, "orders", rowsPerMegabyte)
	for _, round := range []struct {
		rowCount int
		isClosed bool
	}{{1, false}, {1, false}, {1, false}, {8 * rowsPerMegabyte, false}, {rowsPerMegabyte, true}} {
		writer := data.startClient()
		require.NoError(t, data.appendRows(writer, round.rowCount))
		if round.isClosed {
			writer.MustClose()
		}
		disks.cutPower(t, listAllServers(cluster), 1)
		writer.Kill()
		cluster.Start()
		data.verifyRows()
	}
	waitUntilHealthy(t, cluster)
}
