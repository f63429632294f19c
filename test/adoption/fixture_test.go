package adoption

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
)

var fixtureRelease = flag.String("fixture", "", "write the data directory of this `release` to testdata")

// A fixture holds the servers' data directories, the authority's certificate,
// manifestName, and backups if that lists any. It has no key and no configuration: the test creates those.
const manifestName = "manifest.json"

type fixtureManifest struct {
	ClusterFlags []string `json:"cluster_flags"`
	// RowCounts maps each database to the argument of formatRows that gives its content.
	RowCounts map[string]int `json:"row_counts"`
	// SnapshotRowCounts is RowCounts for URIs that name a snapshot.
	SnapshotRowCounts map[string]int `json:"snapshot_row_counts,omitempty"`
	BackupStates      []backupState  `json:"backup_states,omitempty"`
	// Limits is the output of `picket limit list --json`.
	Limits json.RawMessage `json:"limits,omitempty"`
}

func runTar(t *testing.T, arguments ...string) {
	t.Helper()
	harness.RequireTool(t, "xz")
	harness.MustRunCommand(t, harness.NewCommand(t, "tar", append([]string{"--xz", "--sparse", "--numeric-owner"}, arguments...)...))
}

func listServers(cluster *harness.Cluster) []*harness.Server {
	return slices.Concat(cluster.ListNodes(), cluster.ListMonitors())
}

func TestDataOfEveryReleaseOpens(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/*.tar.xz")
	if err != nil || len(paths) == 0 {
		t.Fatalf("testdata has no fixture (error %v)", err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			cluster, manifest := startFixture(t, path)
			expectEqual(t, "database count", len(queryPicket[[]catalog.Summary](t, cluster, "list")), len(manifest.RowCounts))
			for name, rowCount := range manifest.RowCounts {
				client := cluster.StartClient(harness.Driver, name)
				client.ExpectOutput("PRAGMA integrity_check", "ok")
				expectEqual(t, "content of "+name, client.MustExecute(selectRows), formatRows(rowCount))
				client.MustExecute(insertRows(rowCount+1, rowCount+1))
				client.MustClose()
				manifest.RowCounts[name]++
			}
			if manifest.Limits != nil {
				require.JSONEq(t, string(manifest.Limits), string(cluster.MustRunPicket("limit", "list", "--json")))
			}
			if manifest.BackupStates != nil {
				checkFixtureBackups(t, cluster, manifest)
			}
			for uri, rowCount := range manifest.SnapshotRowCounts {
				expectEqual(t, "content of "+uri, executeOnce(cluster, uri, selectRows), formatRows(rowCount))
			}
			// A server that discards what it cannot decode could still serve the rows from other copies.
			for _, server := range listServers(cluster) {
				if log := readFile(t, server.GetPath(".log")); strings.Contains(log, "level=ERROR") {
					t.Errorf("%s logged an error:\n%s", server.Name, log)
				}
			}
		})
	}
}

func startFixture(t *testing.T, path string) (*harness.Cluster, *fixtureManifest) {
	t.Helper()
	cluster, manifest := extractFixture(t, path)
	cluster.Start()
	return cluster, manifest
}

// extractFixture replaces the data directories of a new cluster with those of the fixture at path.
func extractFixture(t *testing.T, path string) (*harness.Cluster, *fixtureManifest) {
	t.Helper()
	directory := t.TempDir()
	runTar(t, "--extract", "--file", path, "--directory", directory)
	manifest, err := config.Load[fixtureManifest](filepath.Join(directory, manifestName))
	require.NoError(t, err)
	cluster := harness.StartCluster(t, manifest.ClusterFlags...)
	cluster.Stop()
	for _, server := range listServers(cluster) {
		server.Wipe()
		require.NoError(t, os.Rename(filepath.Join(directory, server.Name), server.GetPath("")))
	}
	if manifest.BackupStates != nil {
		require.NoError(t, os.Rename(filepath.Join(directory, fixtureBackupsName), filepath.Join(cluster.Directory, fixtureBackupsName)))
	}
	// The first certificate identifies the cluster, also after it has expired.
	authorityPath := cluster.LoadClientConfig().AuthorityFile
	writeFile(t, authorityPath, readFile(t, filepath.Join(directory, filepath.Base(authorityPath)))+readFile(t, authorityPath))
	return cluster, manifest
}

func TestWriteFixture(t *testing.T) {
	if *fixtureRelease == "" {
		t.Skip("-fixture is not set")
	}
	manifest := fixtureManifest{
		ClusterFlags: []string{"--nodes", "5", "--monitors", "1", "--groups", "4", "--shards", "2", "--stripe-size", "64KiB", "--lease", "2s", "--zones", "3"},
		RowCounts:    map[string]int{"folded": 3000, "unfolded": 210, "wal": 220, "log": 230, "chunks": 1500},
	}
	cluster := harness.StartCluster(t, manifest.ClusterFlags...)
	names := slices.Sorted(maps.Keys(manifest.RowCounts))
	writeSnapshotAndClone(t, cluster, &manifest)
	writeBackups(t, cluster, &manifest)
	cluster.MustRunPicket("limit", "set", fixtureBackupPrefix, "--max-size", "1GiB", "--max-write-rate", "50MiB")
	manifest.Limits = cluster.MustRunPicket("limit", "list", "--json")
	for _, name := range append(names, "deleted") {
		client := cluster.StartClient(harness.Driver, name)
		if name == "wal" {
			client.ExpectOutput("PRAGMA journal_mode=WAL", "wal")
		}
		initialRowCount := 200
		if name == "folded" {
			initialRowCount = manifest.RowCounts[name]
		}
		client.MustExecute(createTable, insertRows(1, initialRowCount))
		client.MustClose()
		if name == "unfolded" || name == "wal" {
			client.MustExecute(insertRows(initialRowCount+1, manifest.RowCounts[name]))
			client.MustClose()
		}
	}
	cluster.MustRunPicket("db", "delete", "deleted")
	commitWithoutCheckpoint(t, cluster, "log", insertRows(201, 215), insertRows(216, manifest.RowCounts["log"]))
	commitWithoutCheckpoint(t, cluster, "chunks", insertRows(201, manifest.RowCounts["chunks"]))
	sourcePath := filepath.Join(t.TempDir(), "loaded")
	manifest.RowCounts["loaded"] = 6000
	runSQLite(t, sourcePath, createTable, insertRows(1, manifest.RowCounts["loaded"]))
	cluster.KillImport(sourcePath, "loaded", harness.IsCheckpointOfContent)
	writeMovedLog(t, cluster, &manifest)
	stoppedNode := writeHints(t, cluster, &manifest)
	runningNodes := slices.DeleteFunc(cluster.ListNodes(), func(node *harness.Server) bool { return node.Name == stoppedNode })
	for _, counter := range []string{"shard_unfolded_bytes", "shard_file_written_bytes", "chunk_log_written_bytes", "hint_parts"} {
		if !slices.ContainsFunc(runningNodes, func(node *harness.Server) bool { return node.FetchCounter(counter) > 0 }) {
			t.Fatalf("every node has %s 0, so the fixture would omit a format", counter)
		}
	}
	for _, extension := range []string{"run", "image"} {
		paths, err := filepath.Glob(cluster.Directory + "/node-*/shards/files/*." + extension)
		require.NoError(t, err)
		require.NotEmpty(t, paths, "files with the extension %s", extension)
	}

	for _, server := range listServers(cluster) {
		if server.Name != stoppedNode {
			server.Kill()
		}
	}
	archiveFixture(t, cluster, &manifest, filepath.Join("testdata", *fixtureRelease+".tar.xz"))
}

// archiveFixture writes the fixture of a stopped cluster to path.
func archiveFixture(t *testing.T, cluster *harness.Cluster, manifest *fixtureManifest, path string) {
	t.Helper()
	authorityPath := cluster.LoadClientConfig().AuthorityFile
	arguments := []string{
		"--create", "--owner=0", "--group=0", "--file", path,
		"--directory", filepath.Dir(authorityPath), filepath.Base(authorityPath), "--directory", cluster.Directory, manifestName,
	}
	for _, server := range listServers(cluster) {
		arguments = append(arguments, server.Name)
	}
	if manifest.BackupStates != nil {
		arguments = append(arguments, fixtureBackupsName)
	}
	require.NoError(t, errors.Join(config.Save(filepath.Join(cluster.Directory, manifestName), manifest), os.MkdirAll(filepath.Dir(path), 0o755)))
	// Most of a log segment is preallocated zeros.
	harness.MustRunCommand(t, harness.NewCommand(t, "find", cluster.Directory, "-type", "f", "-size", "+1M", "-exec", "fallocate", "--dig-holes", "{}", ";"))
	runTar(t, arguments...)
}

// writeSnapshotAndClone leaves frozen files, images and run files.
func writeSnapshotAndClone(t *testing.T, cluster *harness.Cluster, manifest *fixtureManifest) {
	t.Helper()
	const rowCount = 24000
	setWriteBuffer := func(mebibytes float64) {
		cluster.Stop()
		for _, node := range cluster.ListNodes() {
			node.ChangeNodeConfig(func(changed *config.Node) { changed.WriteBufferMiB = mebibytes })
		}
		cluster.Start()
	}
	setWriteBuffer(1)
	defer setWriteBuffer(0)
	executeOnce(cluster, "source", createTable, insertRows(1, rowCount))
	// These deltas exceed the write buffer, and only the last ones restore the content of formatRows.
	for _, digit := range "98765432109876543210" {
		executeOnce(cluster, "source", fmt.Sprintf("UPDATE item SET text = '%c' || substr(text, 2)", digit))
	}
	cluster.MustRunPicket("snapshot", "create", "source", "first")
	cluster.MustRunPicket("db", "clone", "source", "clone")
	manifest.SnapshotRowCounts = map[string]int{"source?snapshot=first": rowCount}
	for name, addedCount := range map[string]int{"source": 10, "clone": 20} {
		executeOnce(cluster, name, insertRows(rowCount+1, rowCount+addedCount))
		manifest.RowCounts[name] = rowCount + addedCount
	}
	cluster.MustRunPicket("snapshot", "create", "source", "second")
	manifest.SnapshotRowCounts["source?snapshot=second"] = manifest.RowCounts["source"]
}

// writeMovedLog kills a process with several databases, whose logs have moved to one group.
func writeMovedLog(t *testing.T, cluster *harness.Cluster, manifest *fixtureManifest) {
	t.Helper()
	const databaseCount, minRowCount, maxRowCount = 4, 30, 2000
	client := cluster.StartClient(harness.Driver, "moved0")
	for index := range databaseCount {
		name, schema := fmt.Sprintf("moved%d", index), "main"
		if index > 0 {
			schema = name
			client.MustExecute(fmt.Sprintf("ATTACH 'file:%s?vfs=picket' AS %[1]s", name))
		}
		client.MustExecute(strings.Replace(createTable, "item", schema+".item", 1))
	}
	hasMovedLog := func() (hasMoved bool) {
		for index := range databaseCount {
			hasMoved = hasMoved || describeDatabase(t, cluster, fmt.Sprintf("moved%d", index)).Last.Next != placement.HomeGroup
		}
		return hasMoved
	}
	// The process chooses its group in the background.
	for id := 1; id <= minRowCount || id <= maxRowCount && !hasMovedLog(); id++ {
		for index, schema := range []string{"main", "moved1", "moved2", "moved3"} {
			client.MustExecute(strings.Replace(insertRows(id, id), "INTO item", "INTO "+schema+".item", 1))
			manifest.RowCounts[fmt.Sprintf("moved%d", index)] = id
		}
	}
	client.Kill()
	require.True(t, hasMovedLog(), "presence of a moved log")
}

// writeHints kills a replica, changes its shard, and returns the node's name.
func writeHints(t *testing.T, cluster *harness.Cluster, manifest *fixtureManifest) string {
	t.Helper()
	manifest.RowCounts["hinted"] = 13000
	executeOnce(cluster, "hinted", createTable, insertRows(1, 12000))
	relativePath, err := filepath.Rel(cluster.Directory, cluster.ListShardFiles("hinted")[0])
	require.NoError(t, err)
	name, _, _ := strings.Cut(relativePath, "/")
	nodes := cluster.ListNodes()
	nodes[slices.IndexFunc(nodes, func(node *harness.Server) bool { return node.Name == name })].Kill()
	executeOnce(cluster, "hinted", insertRows(12001, manifest.RowCounts["hinted"]))
	return name
}

// commitWithoutCheckpoint leaves commits that exist only in the commit log, and in chunks if they exceed 40 KiB.
func commitWithoutCheckpoint(t *testing.T, cluster *harness.Cluster, name string, statements ...string) {
	t.Helper()
	proxies, configPath := cluster.StartMessageProxies()
	for _, proxy := range proxies {
		proxy.Hold(func(request wire.Message) bool {
			_, isShardWrite := request.(*wire.WriteShard)
			return isShardWrite
		})
	}
	clientConfig, err := config.LoadClient(configPath)
	require.NoError(t, err)
	clientConfig.MemoryBudgetMiB = 1
	client := cluster.StartClientWithOptions(harness.ClientOptions{Interface: harness.Driver, Database: name, ConfigPath: cluster.SaveClientConfig(clientConfig)})
	client.MustExecute(statements...)
	hasChunks := !strings.Contains(client.MustExecute("PRAGMA picket_status"), `"chunk_bytes":0`)
	client.Kill()
	state := describeDatabase(t, cluster, name)
	expectEqual(t, fmt.Sprintf("presence of chunks in %q", name), hasChunks, name == "chunks")
	expectEqual(t, fmt.Sprintf("presence of records above the checkpoint of %q", name), state.Last.LSN > state.Checkpoint.LSN, true)
}
