package adoption

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	_ "github.com/mattn/go-sqlite3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/test/harness"
)

const sourceRowCount = 2000

// describeDirectory maps each file name, and ".", to the modification time and the content.
func describeDirectory(t *testing.T, directory string) map[string]string {
	t.Helper()
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	info, err := os.Stat(directory)
	require.NoError(t, err)
	files := map[string]string{".": info.ModTime().String()}
	for _, entry := range entries {
		info, err := entry.Info()
		require.NoError(t, err)
		files[entry.Name()] = info.ModTime().String() + readFile(t, filepath.Join(directory, entry.Name()))
	}
	return files
}

// createCrashedSource leaves at path the files that a crash after statements would leave.
func createCrashedSource(t *testing.T, path string, suffixes []string, statements []string) {
	t.Helper()
	workDirectory := t.TempDir()
	for _, suffix := range suffixes {
		statements = append(statements, fmt.Sprintf(".system cp %[1]s/live%[2]s %[1]s/crashed%[2]s", workDirectory, suffix))
	}
	runSQLite(t, filepath.Join(workDirectory, "live"), statements...)
	for _, suffix := range suffixes {
		require.NoError(t, os.WriteFile(path+suffix, []byte(readFile(t, filepath.Join(workDirectory, "crashed"+suffix))), 0o444))
	}
}

func TestImportAcceptsEveryValidFileAndModifiesNone(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	fill := func(pragma string, more ...string) []string {
		return append([]string{"PRAGMA " + pragma, createTable, insertRows(1, sourceRowCount)}, more...)
	}
	uncommitted := []string{"PRAGMA cache_size=2", "BEGIN", "UPDATE item SET text = 'uncommitted'", insertRows(5000, 6000)}
	for name, source := range map[string]struct{ suffixes, statements []string }{
		"page size 512":   {nil, fill("page_size=512")},
		"page size 65536": {nil, fill("page_size=65536")},
		"UTF-16":          {nil, fill("encoding='UTF-16be'")},
		"auto_vacuum":     {nil, fill("auto_vacuum=FULL")},
		"cold journal":    {[]string{"-journal"}, fill("journal_mode=PERSIST")},
		"hot journal":     {[]string{"-journal"}, fill("journal_mode=DELETE", uncommitted...)},
		"closed WAL":      {nil, fill("journal_mode=WAL", "PRAGMA wal_checkpoint(TRUNCATE)")},
		"WAL and index":   {[]string{"-wal", "-shm"}, fill("journal_mode=WAL", uncommitted...)},
		"WAL alone":       {[]string{"-wal"}, fill("journal_mode=WAL")},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			path := filepath.Join(directory, "données d'été ?#%41.db")
			createCrashedSource(t, path, append(source.suffixes, ""), source.statements)
			linkPath := filepath.Join(t.TempDir(), "link")
			require.NoError(t, os.Symlink(path, linkPath))
			original := describeDirectory(t, directory)
			cluster.MustRunPicket("db", "import", linkPath, name)
			expectEqual(t, "equality of the source before and after", maps.Equal(describeDirectory(t, directory), original), true)

			client := cluster.StartClient(harness.Driver, url.PathEscape(name))
			client.MustExecute(insertRows(sourceRowCount+1, sourceRowCount+1))
			client.MustClose()
			exportPath := filepath.Join(t.TempDir(), "export é.db")
			cluster.MustRunPicket("db", "export", name, exportPath)
			expectEqual(t, "content of the export", runSQLite(t, exportPath, "PRAGMA integrity_check", selectRows), "ok\n"+formatRows(sourceRowCount+1))
		})
	}
}

func TestImportAcceptsSchemaThatNeedsTheApplication(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	path := filepath.Join(t.TempDir(), "custom.db")
	// The collation uint and the function sha3 exist only in the sqlite3 shell.
	runSQLite(t, path, createTable, insertRows(1, 10), "CREATE INDEX sorted ON item(text COLLATE uint)", "CREATE INDEX hashed ON item(sha3(text))")
	require.Contains(t, queryPicket[[]catalog.Transfer](t, cluster, "import", path)[0].Warning, "quick_check cannot run")
	cluster.MustRunPicket("db", "export", "custom.db", path+".export")
	expectEqual(t, "equality of the export and the source", readFile(t, path+".export") == readFile(t, path), true)
}

func TestImportNamesTheCauseOfARejection(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	directory := t.TempDir()
	validPath := filepath.Join(directory, "valid")
	runSQLite(t, validPath, createTable, insertRows(1, sourceRowCount))
	valid := readFile(t, validPath)
	invalidPath := filepath.Join(directory, "invalid")
	for expected, content := range map[string]string{
		`not a SQLite database: it starts with "BEGIN TRANSACTIO"`: "BEGIN TRANSACTION;\n",
		"less than one page":           valid[:50],
		"truncated: it has 8192 bytes": valid[:8192],
		"page size 4097":               valid[:17] + "\x01" + valid[18:],
		"use --skip-check":             valid[:8192] + strings.Repeat("x", 4096) + valid[12288:],
	} {
		writeFile(t, invalidPath, content)
		expectPicketError(t, cluster, expected, "db", "import", invalidPath)
	}
	pipePath := filepath.Join(directory, "pipe")
	require.NoError(t, syscall.Mkfifo(pipePath, 0o600))
	expectPicketError(t, cluster, "expected a regular file", "db", "import", pipePath)
	expectPicketError(t, cluster, "no such file", "db", "import", filepath.Join(directory, "missing"))
	expectPicketError(t, cluster, "control character", "db", "import", validPath, "a\x1bb")
	writeFile(t, validPath+"-wal", "")
	expectPicketError(t, cluster, "belongs to the database", "db", "import", validPath+"-wal")
	expectEqual(t, "database count", len(queryPicket[[]catalog.Summary](t, cluster, "list")), 0)
}

func TestImportOfALiveSourceIsConsistent(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	for _, journalMode := range []string{"DELETE", "WAL"} {
		path := filepath.Join(t.TempDir(), journalMode)
		runSQLite(t, path, "PRAGMA journal_mode="+journalMode, createTable, insertRows(1, sourceRowCount), "UPDATE item SET text = printf('%0200d', 0)")
		database, err := sql.Open("sqlite3", path+"?_synchronous=OFF&_busy_timeout=120000")
		require.NoError(t, err)
		ctx, stopWriter := context.WithCancel(t.Context())
		var writer errgroup.Group
		writer.Go(func() (err error) {
			// Each commit changes every page, so checkpoints and WAL restarts are frequent.
			for err == nil && ctx.Err() == nil {
				_, err = database.Exec("UPDATE item SET text = printf('%0200d', text + 1)")
			}
			return err
		})
		for range 10 {
			cluster.MustRunPicket("db", "import", path, "live", "--overwrite")
			cluster.MustRunPicket("db", "export", "live", path+".export", "--overwrite")
			actual := runSQLite(t, path+".export", "PRAGMA integrity_check", "SELECT count(*), count(DISTINCT text) FROM item")
			expectEqual(t, journalMode+" import", actual, fmt.Sprintf("ok\n%d|1", sourceRowCount))
		}
		stopWriter()
		require.NoError(t, writer.Wait())
		require.NoError(t, database.Close())
	}
}

func TestKilledImportChangesNothing(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--nodes", "3", "--monitors", "1", "--groups", "8", "--lease", "2s")
	smallPath, largePath := filepath.Join(t.TempDir(), "small"), filepath.Join(t.TempDir(), "large")
	runSQLite(t, smallPath, createTable, insertRows(1, 10))
	runSQLite(t, largePath, createTable, insertRows(1, 30000))
	cluster.MustRunPicket("db", "import", smallPath, "old")
	for _, name := range []string{"old", "new", "abandoned"} {
		cluster.KillImport(largePath, name, isCommitOfContent)
	}
	expectPicketError(t, cluster, "does not exist", "db", "info", "new")
	cluster.StartClient(harness.Driver, "old").ExpectOutput(selectRows, formatRows(10))
	cluster.MustRunPicket("db", "import", largePath, "new")
	cluster.StartClient(harness.Driver, "new").ExpectOutput(selectRows, formatRows(30000))

	listDatabases := func() string {
		output, err := cluster.NewCommand(harness.BuildPicket(t), "db", "list").CombinedOutput()
		require.NoError(t, err)
		return string(output)
	}
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		if output := listDatabases(); !strings.Contains(output, `"abandoned" did not finish`) {
			return fmt.Errorf("the list is %q, expected a note about the abandoned import", output)
		}
		return nil
	})
	require.NotEmpty(t, cluster.ListShardFiles("abandoned"))
	cluster.MustRunPicket("db", "delete", "abandoned")
	require.NotContains(t, listDatabases(), "did not finish")
	waitForNoShardFiles(t, cluster, "abandoned")
}

func waitForNoShardFiles(t *testing.T, cluster *harness.Cluster, name string) {
	t.Helper()
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		if paths := cluster.ListShardFiles(name); len(paths) > 0 {
			return fmt.Errorf("the nodes keep the shard files %q of %q", paths, name)
		}
		return nil
	})
}

// createLateCorruptSource returns a file in which the check finds the error last, so the upload has usually begun.
func createLateCorruptSource(t *testing.T) (path string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "large")
	runSQLite(t, path, createTable, insertRows(1, 400000), "INSERT INTO item(text) VALUES (NULL)",
		".dbconfig defensive off", "PRAGMA writable_schema=ON", "UPDATE sqlite_schema SET sql = replace(sql, 'TEXT', 'TEXT NOT NULL')")
	return path
}

func repeatRefusedImport(t *testing.T, cluster *harness.Cluster, uploadCounter string) {
	t.Helper()
	path := createLateCorruptSource(t)
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		expectPicketError(t, cluster, "use --skip-check", "db", "import", path, "--overwrite")
		if cluster.GetNode(0).FetchCounter(uploadCounter) == 0 {
			return errors.New("no import has uploaded anything")
		}
		return nil
	})
}

func TestRefusedImportFreesItsShards(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	repeatRefusedImport(t, cluster, "shard_file_written_bytes")
	waitForNoShardFiles(t, cluster, "large")
}

func TestRefusedOverwriteFreesItsChunks(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	client := cluster.StartClient(harness.Driver, "large")
	client.MustExecute(createTable)
	client.MustClose()
	repeatRefusedImport(t, cluster, "chunk_log_written_bytes")
	node := cluster.GetNode(0)
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		if size := node.FetchCounter("chunk_log_live_bytes"); size > 0 {
			return fmt.Errorf("%s keeps %d bytes of chunks", node.Name, size)
		}
		return nil
	})
}

func TestDirectoryImportContinuesAfterAFailureAndResumes(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "eu"), 0o755))
	const fileCount = 20
	for index := range fileCount {
		statements := []string{"PRAGMA journal_mode=WAL", createTable, insertRows(1, index+1)}
		createCrashedSource(t, filepath.Join(directory, "eu", strconv.Itoa(index)+".db"), []string{"", "-wal", "-shm"}, statements)
	}
	writeFile(t, filepath.Join(directory, "empty.db"), "")
	writeFile(t, filepath.Join(directory, "README"), "Tenants")
	expectPicketError(t, cluster, "Imported 21, skipped 0, failed 1", "db", "import", directory, "tenants/")
	expectEqual(t, "database count", len(queryPicket[[]catalog.Summary](t, cluster, "list", "tenants/")), fileCount+1)
	cluster.StartClient(harness.Driver, "tenants/eu/7.db").ExpectOutput(selectRows, formatRows(8))

	expectPicketError(t, cluster, `such as "tenants/"`, "db", "import", directory, "tenants")
	cluster.MustRunPicket("db", "import", filepath.Join(directory, "eu", "7.db"), "copies/")
	cluster.StartClient(harness.Driver, "copies/7.db").ExpectOutput(selectRows, formatRows(8))

	// Unlike missing permissions, a path above PATH_MAX also stops root from listing a directory.
	root, err := os.OpenRoot(directory)
	require.NoError(t, err)
	require.NoError(t, errors.Join(root.MkdirAll(strings.Repeat(strings.Repeat("d", 250)+"/", 20), 0o755), root.Close()))
	expectPicketError(t, cluster, "Imported 1, skipped 0, failed 1", "db", "import", directory, "others/", "--pattern", "7.db")
	require.NoError(t, os.RemoveAll(filepath.Join(directory, strings.Repeat("d", 250))))

	cluster.MustRunPicket("db", "delete", "tenants/eu/3.db")
	results := queryPicket[[]struct{ Name, Status string }](t, cluster, "import", directory, "tenants/", "--pattern", "[3-4].db", "--skip-existing")
	expectEqual(t, "results", fmt.Sprint(results), "[{tenants/eu/3.db imported} {tenants/eu/4.db skipped}]")
}
