package sqlite_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

// zeroSpillFiles does what a failed write-back does to the unlinked files in directory that client has open:
// all but their first MiB becomes zeros.
func zeroSpillFiles(t *testing.T, client *harness.Client, directory string) {
	t.Helper()
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", client.GetProcessID()))
	require.NoError(t, err)
	const intactSize = 1 << 20
	fileCount := 0
	for _, path := range paths {
		target, _ := os.Readlink(path) // The descriptor may have been closed.
		if info, err := os.Stat(path); err == nil && info.Size() > intactSize && filepath.Dir(target) == directory && strings.HasSuffix(target, " (deleted)") {
			require.NoError(t, os.Truncate(path, intactSize))
			require.NoError(t, os.Truncate(path, info.Size()))
			fileCount++
		}
	}
	require.Positive(t, fileCount, "the number of spill files in %s", directory)
}

func TestCorruptSpillFileGivesAnIOError(t *testing.T) {
	t.Parallel()
	const (
		updateOddRows  = "UPDATE item SET version = 1 WHERE id % 2"
		rewriteOddRows = "UPDATE item SET version = 1, value = upper(value) WHERE id % 2"
		sumVersions    = "SELECT count(*), sum(version) FROM item"
		// The transaction then has no blocks that could spill.
		largeCache = "PRAGMA cache_size=20000"
	)
	cluster := startCluster(t)
	for name, test := range map[string]struct {
		rowCount int
		// isSQLiteFile selects the files that follow PRAGMA temp_store_directory, instead of TMPDIR.
		isSQLiteFile bool
		before       []string
		after        string
	}{
		"transaction":       {10_000, false, []string{"BEGIN", rewriteOddRows}, "COMMIT"},
		"transaction-read":  {10_000, false, []string{"BEGIN", rewriteOddRows}, sumVersions},
		"journal":           {2000, true, []string{"BEGIN", updateOddRows}, "ROLLBACK"},
		"exclusive-journal": {2000, true, []string{"PRAGMA locking_mode=EXCLUSIVE", "BEGIN", updateOddRows}, "ROLLBACK"},
		"savepoint":         {2000, true, []string{"BEGIN", "SAVEPOINT start", updateOddRows}, "ROLLBACK TO start"},
		"statement-journal": {2000, true, []string{
			"PRAGMA journal_mode=WAL", largeCache, "BEGIN", updateOddRows, "SAVEPOINT start", "UPDATE item SET version = 2",
		}, "ROLLBACK TO start"},
		"wal": {7000, false, []string{"PRAGMA journal_mode=WAL", "BEGIN", rewriteOddRows}, "COMMIT"},
		"temporary-table": {1, true, []string{
			"CREATE TEMP TABLE staged AS SELECT randomblob(8000000) AS value",
		}, "INSERT INTO item(value) SELECT value FROM staged"},
	} {
		t.Run(name, func(t *testing.T) {
			writer, directory := cluster.StartClient(harness.Extension, name), t.TempDir()
			writer.MustExecute(fmt.Sprintf("PRAGMA temp_store_directory='%s'", directory),
				"CREATE TABLE item(id INTEGER PRIMARY KEY, version DEFAULT 0, value)", insertItems("item", test.rowCount, 3500))
			writer.MustClose()
			writer.MustExecute(test.before...)
			if !test.isSQLiteFile {
				var err error
				directory, err = os.Readlink(fmt.Sprintf("/proc/%d/cwd", writer.GetProcessID()))
				require.NoError(t, err)
			}
			zeroSpillFiles(t, writer, directory)

			// SQLite ignores the errors of ROLLBACK.
			if _, err := writer.Execute(test.after); test.after != "ROLLBACK" {
				require.Equal(t, sqlclient.CodeIOError, sqlclient.GetCode(err), "%s returned error %v", test.after, err)
			}
			_, err := writer.Execute("COMMIT")
			require.Error(t, err, "the transaction must have ended")
			expected := fmt.Sprintf("%d|0", test.rowCount)
			output, err := writer.Execute(sumVersions)
			require.NoError(t, err)
			require.Equal(t, expected, output)
			writer.MustExecute("CREATE TABLE marker(value)")
			writer.MustClose()
			expectStored(cluster, name, sumVersions, expected)
		})
	}
}

// Each step takes a journal or a temporary file well beyond its memory.
func TestSpilledFilesMatchLocalFiles(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, []string{"truncate", "persist", "wal"}, func(t *testing.T, journalMode string) {
		t.Parallel()
		subject := openConnection(t, cluster, journalMode)
		reference := takeConnection(t, openLocalPool(t, filepath.Join(t.TempDir(), "reference")))
		for _, statement := range []string{
			"PRAGMA page_size=1024", "PRAGMA locking_mode=EXCLUSIVE", "PRAGMA journal_mode=" + journalMode, "PRAGMA journal_size_limit=2500001",
			"PRAGMA cache_size=50", "PRAGMA threads=2", createItems, insertItems("item", 12_000, 400),
			"BEGIN", "UPDATE item SET value = upper(value)", "SAVEPOINT start", "UPDATE item SET value = id || value", "ROLLBACK TO start", sumItems, "ROLLBACK", sumItems,
			"CREATE INDEX by_value ON item(value)", "DELETE FROM item WHERE id % 5 = 0", "VACUUM",
			"CREATE TEMP TABLE sorted(value TEXT PRIMARY KEY)", "INSERT INTO sorted SELECT value FROM item ORDER BY id",
			"INSERT INTO item(value) SELECT value FROM sorted ORDER BY value", sumItems, "PRAGMA integrity_check",
		} {
			subject.expectOutput(statement, reference.executeStatements(statement))
		}
	})
}
