package adoption

import (
	"flag"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

var lossFixtureProgram = flag.String("loss-fixture", "", "write "+lossFixturePath+" with this `program`, the picket of release 0.2.1")

const (
	lossFixturePath = "testdata/losses/0.2.1.tar.xz"
	// givenUpName is the directory, within that of node 0, with the disk that this node had before the restore.
	givenUpName = "given-up"
)

// The log of "damaged" ends before its shards, and "unlocked" has lost its lock object. Release 0.2.1 has stored neither fact.
func TestLossOfAnEarlierReleaseStaysVisible(t *testing.T) {
	t.Parallel()
	cluster, manifest := startFixture(t, lossFixturePath)
	exportPath := filepath.Join(t.TempDir(), "export")
	for _, name := range []string{"damaged", "unlocked"} {
		expectPicketError(t, cluster, "has lost commits", "db", "export", name, exportPath)
		expectPicketError(t, cluster, name, "db", "check")
	}
	for name, rowCount := range manifest.RowCounts {
		expectEqual(t, "content of "+name, executeOnce(cluster, name, insertRows(rowCount+1, rowCount+1), selectRows), formatRows(rowCount+1))
	}
	for _, name := range []string{"damaged", "unlocked"} {
		cluster.MustRunPicket("db", "delete", name)
		executeOnce(cluster, name, createTable, insertRows(1, 3))
		expectEqual(t, "content of the new "+name, executeOnce(cluster, name, selectRows), formatRows(3))
	}
	cluster.MustRunPicket("db", "check")
	expectRefusedGivenUpDisk(t, cluster)
}

// The upgrade of the cluster is not complete without node 0, so no recovery has run.
func TestDiskThatAnEarlierReleaseHasGivenUpIsRefused(t *testing.T) {
	t.Parallel()
	cluster, _ := extractFixture(t, lossFixturePath)
	monitor := cluster.NewCommand(harness.BuildPicket(t), "monitor", "--config", cluster.GetMonitor(0).GetPath(".json"))
	require.NoError(t, monitor.Start())
	defer func() {
		require.NoError(t, monitor.Process.Kill())
		require.Error(t, monitor.Wait())
	}()
	expectRefusedGivenUpDisk(t, cluster)
}

func expectRefusedGivenUpDisk(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	node := cluster.GetNode(0)
	if _, err := node.FindProcess(); err == nil {
		node.Kill()
	}
	require.NoError(t, os.Rename(node.GetPath(""), node.GetPath(".current")))
	require.NoError(t, os.Rename(filepath.Join(node.GetPath(".current"), givenUpName), node.GetPath("")))
	expectPicketError(t, cluster, "may have lost commits", "node", "--config", node.GetPath(".json"))
}

func TestWriteLossFixture(t *testing.T) {
	if *lossFixtureProgram == "" {
		t.Skip("-loss-fixture is not set")
	}
	manifest := &fixtureManifest{
		ClusterFlags: []string{"--nodes", "5", "--monitors", "1", "--groups", "2", "--shards", "2", "--stripe-size", "64KiB", "--lease", "2s"},
		RowCounts:    map[string]int{"untouched": 100, "reopened": 120, "created": 130},
	}
	cluster := harness.StartClusterWithProgram(t, *lossFixtureProgram, manifest.ClusterFlags...)
	importRows := func(name string, rowCount int) {
		path := filepath.Join(t.TempDir(), name)
		runSQLite(t, path, createTable, insertRows(1, rowCount))
		cluster.MustRunPicket("db", "import", path, name, "--overwrite")
	}
	copyDirectory := func(source, target string) {
		require.NoError(t, os.RemoveAll(target))
		harness.MustRunCommand(t, harness.NewCommand(t, "cp", "--archive", "--sparse=always", source, target))
	}
	for _, name := range []string{"untouched", "reopened", "damaged"} {
		importRows(name, 100)
	}
	cluster.Stop()
	for _, node := range cluster.ListNodes() {
		copyDirectory(node.GetPath("/locks"), node.GetPath(".locks"))
	}
	cluster.Start()
	importRows("damaged", 200)
	importRows("unlocked", 200)
	time.Sleep(2 * time.Second) // The monitors store the positions of the disks.
	cluster.Stop()
	first, accept := cluster.GetNode(0), []string{"node", "accept-old-disk", "--force"}
	copyDirectory(first.GetPath(""), first.GetPath(".copy"))
	for _, node := range cluster.ListNodes() {
		copyDirectory(node.GetPath(".locks"), node.GetPath("/locks"))
		accept = append(accept, node.Name)
	}
	expectPicketError(t, cluster, "not ready", "cluster", "up", "--detach", "--dir", cluster.Directory, "--timeout", "5s")
	cluster.MustRunPicket(accept...)
	importRows("reopened", manifest.RowCounts["reopened"])
	importRows("created", manifest.RowCounts["created"])
	expectPicketError(t, cluster, "damaged", "db", "check")
	time.Sleep(2 * time.Second)
	cluster.Stop()
	require.NoError(t, os.Rename(first.GetPath(".copy"), first.GetPath("/"+givenUpName)))
	archiveFixture(t, cluster, manifest, lossFixturePath)
}
