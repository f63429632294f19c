package adoption

import (
	"cmp"
	"database/sql"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/test/harness"
)

func TestNothingIsOverwrittenWithoutTheFlag(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	directory := t.TempDir()
	first, second, export := filepath.Join(directory, "first"), filepath.Join(directory, "second"), filepath.Join(directory, "export")
	runSQLite(t, first, createTable, insertRows(1, 500))
	runSQLite(t, second, "PRAGMA page_size=512", createTable, insertRows(1, 3))
	cluster.MustRunPicket("db", "import", first, "orders")
	expectPicketError(t, cluster, "use --overwrite", "db", "import", second, "orders")
	cluster.MustRunPicket("db", "export", "orders", export)

	cluster.MustRunPicket("db", "import", second, "orders", "--overwrite")
	expectPicketError(t, cluster, "use --overwrite", "db", "export", "orders", export)
	expectPicketError(t, cluster, "does not exist", "db", "export", "missing", export, "--overwrite")
	writeFile(t, export+"-wal", "frames of another database")
	expectPicketError(t, cluster, "SQLite would apply it", "db", "export", "orders", export, "--overwrite")
	require.NoError(t, os.Remove(export+"-wal"))
	writer, err := sql.Open("sqlite3", export+"?_txlock=immediate")
	require.NoError(t, err)
	transaction, err := writer.Begin()
	require.NoError(t, err)
	expectPicketError(t, cluster, "another process has a lock", "db", "export", "orders", export, "--overwrite")
	require.NoError(t, errors.Join(transaction.Rollback(), writer.Close()))
	expectEqual(t, "equality of the export and the first file", readFile(t, export) == readFile(t, first), true)

	ownerID := cmp.Or(os.Getuid(), 12345) // Root gives the file to another user.
	require.NoError(t, os.Chown(export, ownerID, -1))
	cluster.MustRunPicket("db", "export", "orders", export, "--overwrite")
	info, err := os.Stat(export)
	require.NoError(t, err)
	expectEqual(t, "owner of the export", int(info.Sys().(*syscall.Stat_t).Uid), ownerID)
	expectEqual(t, "equality of the export and the second file", readFile(t, export) == readFile(t, second), true)
	expectEqual(t, "count of the files and the directory", len(describeDirectory(t, directory)), 4)
}

func TestLiveOwnerIsShownAndNeverDisplaced(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	owner := cluster.StartClient(harness.Driver, "orders")
	owner.MustExecute(createTable)
	host, err := os.Hostname()
	require.NoError(t, err)
	details := queryPicket[catalog.Details](t, cluster, "info", "orders")
	expectEqual(t, "lease", details.Lease, catalog.Lease{
		State: catalog.LeaseHeld, Host: host, ProcessID: owner.GetProcessID(), RemainingSeconds: details.Lease.RemainingSeconds,
	})
	expectEqual(t, "size, epoch, replica count and shard count", fmt.Sprint(details.Size, details.Epoch, len(details.Lock.Replicas), len(details.Shards)), "8192 1 3 1")

	expected := fmt.Sprintf("process %d on %q", owner.GetProcessID(), host)
	expectPicketError(t, cluster, expected, "db", "delete", "orders")
	path := filepath.Join(t.TempDir(), "export")
	cluster.MustRunPicket("db", "export", "orders", path)
	expectPicketError(t, cluster, expected, "db", "import", path, "orders", "--overwrite")
	afterExport := queryPicket[catalog.Details](t, cluster, "info", "orders")
	expectEqual(t, "epoch and owner after the export", fmt.Sprint(afterExport.Epoch, afterExport.Lease.ProcessID), fmt.Sprint(details.Epoch, owner.GetProcessID()))
	expectEqual(t, "size of the export", len(readFile(t, path)), 8192)
	owner.MustExecute(insertRows(1, 1))
	owner.MustClose()
	expectEqual(t, "lease state", queryPicket[catalog.Details](t, cluster, "info", "orders").Lease.State, catalog.LeaseReleased)
}

func TestDeleteReturnsTheSpace(t *testing.T) {
	t.Parallel()
	expectDeleteToReturnSpace(t, startCluster(t), func() {})
}

func TestDeleteFinishesAnInterruptedDelete(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	expectDeleteToReturnSpace(t, cluster, func() {
		client, err := quorum.Connect(cluster.LoadClientConfig(), nil)
		require.NoError(t, err)
		defer client.Close()
		session, _, err := client.Open(t.Context(), "large", quorum.OpenOptions{})
		require.NoError(t, err)
		_, err = session.Append(quorum.Commit{Exists: false})
		require.NoError(t, errors.Join(err, session.Close(t.Context(), nil)))
		expectPicketError(t, cluster, "does not exist", "db", "export", "large", filepath.Join(t.TempDir(), "export"))
	})
}

func expectDeleteToReturnSpace(t *testing.T, cluster *harness.Cluster, beforeDelete func()) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "large")
	const size = 64 << 20
	runSQLite(t, path, fmt.Sprintf("CREATE TABLE item AS SELECT randomblob(%d)", size))
	cluster.MustRunPicket("db", "import", path)
	node := cluster.GetNode(0)
	usage := node.GetDiskUsage()
	beforeDelete()
	cluster.MustRunPicket("db", "delete", "large")
	expectPicketError(t, cluster, "does not exist", "db", "delete", "large")
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		if freedSize := usage - node.GetDiskUsage(); freedSize < size*3/4 {
			return fmt.Errorf("%s has freed %d bytes of %d", node.Name, freedSize, size)
		}
		return nil
	})
}

func TestNamesStayText(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	directory := t.TempDir()
	path := filepath.Join(directory, "source")
	runSQLite(t, path, createTable)
	const name = "../../é \u202e.db"
	cluster.MustRunPicket("db", "import", path, name)
	expectEqual(t, "name in JSON", queryPicket[[]catalog.Summary](t, cluster, "list")[0].Name, name)
	writeFile(t, filepath.Join(directory, "\x1b[2J"), "text")
	_, importErr := cluster.RunPicket("db", "import", directory)
	expectError(t, importErr, `\x1b[2J`)
	output := importErr.Error() + string(cluster.MustRunPicket("db", "list")) + string(cluster.MustRunPicket("db", "info", name))
	if strings.ContainsAny(output, "\x1b\u202e") || !strings.Contains(output, `../../é \u202e.db`) {
		t.Errorf("output is %q, expected escape sequences for the characters that are not printable", output)
	}
}

func TestProgressBarAppearsOnlyOnATerminal(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--nodes", "3", "--monitors", "1", "--groups", "8", "--lease", "2s")
	// Each export waits out the lease of a dead owner, during which the bar is drawn.
	runExport := func(path string, arguments ...string) string {
		owner := cluster.StartClient(harness.Driver, "orders")
		owner.MustExecute("VACUUM")
		owner.Kill()
		command := cluster.NewCommand(path, arguments...)
		command.Dir = t.TempDir()
		output, err := command.CombinedOutput()
		require.NoError(t, err)
		return string(output)
	}
	commandLine := harness.BuildPicket(t) + " db export orders export"
	terminalOutput := runExport(harness.RequireTool(t, "script"), "--quiet", "--return", "--command", "stty cols 80 rows 24; "+commandLine, os.DevNull)
	expectEqual(t, "presence of a bar on a terminal", strings.Contains(terminalOutput, "Exporting"), true)
	expectEqual(t, "presence of a bar in a pipe", strings.Contains(runExport("sh", "-c", commandLine), "Exporting"), false)
}
