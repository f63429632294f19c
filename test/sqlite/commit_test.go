package sqlite_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

func TestSingleFrameCommitsSurviveReopen(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	c := openConnection(t, cluster, "bank")
	c.executeStatements("CREATE TABLE account AS SELECT 100 AS balance", "PRAGMA journal_mode=WAL")
	c.close()
	for range 3 {
		c = openConnection(t, cluster, "bank")
		c.executeStatements("UPDATE account SET balance = balance + 1")
		c.close()
	}
	expectStored(cluster, "bank", "SELECT balance FROM account", "103")
}

// A commit is stored, or else it fails together with its connection. SQLite has its assertions enabled.
func TestCommitCalls(t *testing.T) {
	t.Parallel()
	const succeeded, failed = "0 0", "10 10"
	cluster := startCluster(t)
	programPath := compileCWithDriverSQLite(t, getSourcePath("test/sqlite/testdata/commit.c"), "-DSQLITE_DEBUG")
	runProgram := func(t *testing.T, settings, scenario string) string {
		t.Helper()
		return runCommand(t, cluster.NewCommand(programPath, harness.BuildExtension(t), t.Name(), settings, scenario))
	}
	runScenario := func(name, settings, scenario, expectedCodes, expectedRowCount string) {
		t.Run(scenario+"-"+name, func(t *testing.T) {
			require.Equal(t, expectedCodes, runProgram(t, settings, scenario))
			reader := openConnection(t, cluster, t.Name())
			reader.expectOutput("PRAGMA integrity_check", "ok")
			reader.expectOutput(countItems+" WHERE value || '' = upper(value)", expectedRowCount)
		})
	}

	for _, lockingMode := range []string{"normal", "exclusive"} {
		settings := "PRAGMA synchronous=OFF; PRAGMA locking_mode=" + lockingMode + "; PRAGMA journal_mode="
		for _, scenario := range []string{"header-first", "page-first"} {
			runScenario(lockingMode, settings+"wal", scenario, succeeded, "1")
		}
		for _, scenario := range []string{"whole-frames", "split-pages", "no-last-page", "no-last-header"} {
			runScenario(lockingMode, settings+"wal", scenario, failed, "0")
		}
		for _, journalMode := range []string{"delete", "truncate", "persist"} {
			runScenario(lockingMode+"-"+journalMode, settings+journalMode, "no-commit-controls", failed, "0")
		}
		runScenario(lockingMode, settings+"memory", "no-sync-control", failed, "0")
		// The commit has more frames than one region of the WAL index, so SQLite allocates after it.
		runScenario(lockingMode, "PRAGMA cache_size=10000;"+insertItems("item", 5000, 400)+";"+settings+"wal", "out-of-memory", "7 0", "0")
	}
	runScenario("normal", "PRAGMA journal_mode=wal", "no-frames", failed, "0")
	runScenario("exclusive-memory", "PRAGMA locking_mode=exclusive; PRAGMA journal_mode=memory", "no-commit-controls", failed, "0")
	runScenario("wal", "PRAGMA journal_mode=wal;"+formatAttach(cluster, "other")+";"+createOtherItems, "wrapped-attachment", "10 0", "0")
	runScenario("normal", "", "file-controls", succeeded, "1")

	// BEGIN IMMEDIATE makes SQLite use a super-journal, which the local file's recovery must not look for.
	t.Run("local-crash", func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "other.db")
		settings := formatLocalAttach(path, "other") + ";" + createOtherItems + "; BEGIN IMMEDIATE; INSERT INTO entry VALUES (1); COMMIT"
		require.Empty(t, runProgram(t, settings, "local-crash"))
		takeConnection(t, openLocalPool(t, path)).expectOutput(countOtherItems, "1")
	})
}
