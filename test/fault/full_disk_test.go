package fault

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

// diskMegabytes is about twice what a new node preallocates for its logs, and so more than a full disk still takes.
const diskMegabytes = 200

// mountSmallDisks moves each node to an empty tmpfs, one at a time.
func mountSmallDisks(t *testing.T, cluster *harness.Cluster, nodes []*harness.Server, megabytes int) {
	t.Helper()
	for _, node := range nodes {
		node.Kill()
		node.ChangeNodeConfig(func(changed *config.Node) { changed.DiskSizeGiB = float64(megabytes) / 1024 })
		if err := syscall.Mount("tmpfs", node.GetPath(""), "tmpfs", 0, fmt.Sprintf("size=%dm", megabytes)); err != nil {
			harness.SkipUnlessCI(t, "the test needs the permission to mount a tmpfs: %v", err)
		}
		t.Cleanup(func() { require.NoError(t, syscall.Unmount(node.GetPath(""), syscall.MNT_DETACH)) })
		cluster.Start()
	}
}

// fillDisk takes all free space of node's disk, and returns the path of the file that holds it.
func fillDisk(t *testing.T, node *harness.Server) string {
	t.Helper()
	path := filepath.Join(node.GetPath(""), "filler")
	if err := os.WriteFile(path, make([]byte, 2*diskMegabytes<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("writing %s returned error %v, expected ENOSPC", path, err)
	}
	return path
}

func TestFullDiskOnOneNodeFailsNoCommit(t *testing.T) {
	t.Parallel()
	cluster := startDiskTestCluster(t, 5)
	node := cluster.GetNode(0)
	mountSmallDisks(t, cluster, []*harness.Server{node}, 2*diskMegabytes)
	data := createDataset(t, cluster, "orders", 1)
	fillerPath := fillDisk(t, node)
	writer := data.startClient()
	for range diskMegabytes {
		require.NoError(t, data.appendRows(writer, rowsPerMegabyte))
	}
	writer.MustClose()
	data.verifyRows()

	processID := node.GetProcessID()
	require.NoError(t, os.Remove(fillerPath))
	waitUntilHealthy(t, cluster)
	data.verifyRows()
	if node.GetProcessID() != processID {
		t.Error("the node has restarted")
	}
}

func TestDeleteRestoresServiceWhenEveryDiskIsFull(t *testing.T) {
	t.Parallel()
	cluster := startDiskTestCluster(t, 5, "--lease", "2s")
	mountSmallDisks(t, cluster, cluster.ListNodes(), diskMegabytes)
	smallData, largeData := createDataset(t, cluster, "small", 100), createDataset(t, cluster, "large", 1)
	writer := largeData.startClient()
	var err error
	for err == nil && largeData.rowCount < 5*diskMegabytes*rowsPerMegabyte {
		err = largeData.appendRows(writer, rowsPerMegabyte)
	}
	if code := sqlclient.GetCode(err); code != sqlclient.CodeFull && code != sqlclient.CodeIOError {
		t.Fatalf("the last commit, at %d rows, returned error %v, expected SQLITE_FULL or SQLITE_IOERR", largeData.rowCount, err)
	}
	t.Logf("after %d rows: %v", largeData.rowCount, err)
	writer.Kill()
	// Each open needs a fence and a barrier on the full disks.
	largeData.verifyRows()
	smallData.verifyRows()

	cluster.MustRunPicket("db", "delete", largeData.name)
	writer = smallData.startClient()
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		for smallData.rowCount < diskMegabytes/4*rowsPerMegabyte {
			if err := smallData.appendRows(writer, rowsPerMegabyte); err != nil {
				return errors.Join(err, writer.Close())
			}
		}
		return writer.Close()
	})
	waitUntilHealthy(t, cluster)
	smallData.verifyRows()
}

func TestReadWorksDirectlyAfterSQLiteFull(t *testing.T) {
	t.Parallel()
	cluster := startDiskTestCluster(t, 5)
	mountSmallDisks(t, cluster, cluster.ListNodes(), diskMegabytes)
	data := createDataset(t, cluster, "orders", 1)
	for _, node := range cluster.ListNodes() {
		fillDisk(t, node)
	}
	writer := data.startClient()
	var err error
	for err == nil && data.rowCount < diskMegabytes*rowsPerMegabyte {
		err = data.appendRows(writer, rowsPerMegabyte)
	}
	require.Equal(t, sqlclient.CodeFull, sqlclient.GetCode(err), "error: %v", err)

	writer.MustExecute("SELECT count(*) FROM item")
}
