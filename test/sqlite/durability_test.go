package sqlite_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

func TestCommitSurvivesKillInEveryMode(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, interfaces, func(t *testing.T, clientInterface harness.Interface) {
		var names []string
		for _, journalMode := range []string{"delete", "truncate", "persist", "memory", "wal"} {
			for _, synchronous := range []string{"off", "normal", "full", "extra"} {
				for _, lockingMode := range []string{"normal", "exclusive"} {
					name := fmt.Sprintf("%s-%s-%s-%s", clientInterface, journalMode, synchronous, lockingMode)
					writer := cluster.StartClient(clientInterface, name)
					writer.MustExecute("PRAGMA locking_mode="+lockingMode, "PRAGMA synchronous="+synchronous, "PRAGMA cache_size=5")
					writer.ExpectOutput("PRAGMA journal_mode="+journalMode, journalMode)
					writer.MustExecute(createItems, insertItems("item", 100, 1000),
						"BEGIN", insertItems("item", 100, 1000), "UPDATE item SET value = upper(value)", "ROLLBACK",
						insertItems("item", 1, 1),
						"BEGIN", insertItems("item", 100, 1000))
					writer.Kill()
					names = append(names, name)
				}
			}
		}
		for _, name := range names {
			reader := openConnection(t, cluster, name)
			reader.expectOutput("PRAGMA integrity_check", "ok")
			reader.expectOutput(countItems+" WHERE value = lower(value)", "101")
			reader.close()
		}
	})
}

func TestPanicFailsOnlyItsDatabase(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	programPath := harness.BuildPatchedProgram(t, harness.ClientPackage, harness.Patch{
		Path: "internal/client/volume/transaction.go", Function: "Commit", Statement: `if t.GetSize() > 1<<20 { panic("injected") }`,
	})
	for _, journalMode := range journalModes {
		client := cluster.StartClientWithOptions(harness.ClientOptions{Interface: harness.Driver, Database: journalMode, ProgramPath: programPath})
		client.MustExecute("PRAGMA journal_mode="+journalMode, createItems, insertItems("item", 1, 1))
		for _, statement := range []string{insertItems("item", 2000, 1000), countItems} {
			if _, err := client.Execute(statement); sqlclient.GetCode(err) != sqlclient.CodeIOError {
				t.Fatalf("%s returned %v, expected an I/O error", statement, err)
			}
		}
		require.Contains(t, client.MustExecute("PRAGMA picket_last_error"), "panic: injected")
		client.MustClose()
		client.ExpectOutput(countItems, "1")
	}
}

func TestConnectionsWorkAgainAfterOutage(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	var writers []*harness.Client
	for _, journalMode := range journalModes {
		writer := cluster.StartClient(harness.Extension, journalMode)
		writer.MustExecute("PRAGMA journal_mode="+journalMode, createItems, "BEGIN", insertItems("item", 1, 1))
		writers = append(writers, writer)
	}
	pool := openPool(t, cluster, "pool?_journal_mode=WAL&_locking_mode=EXCLUSIVE")
	_, err := pool.Exec(createItems)
	require.NoError(t, err)
	cluster.Stop()
	results := make(chan error)
	for _, writer := range writers {
		go func() {
			_, err := writer.Execute("COMMIT")
			results <- err
		}()
	}
	_, err = pool.Exec(insertItem)
	require.Error(t, err)
	for range writers {
		if err := <-results; sqlclient.GetCode(err) != sqlclient.CodeIOError {
			t.Errorf("COMMIT without a cluster returned %v, expected an I/O error", err)
		}
	}
	cluster.Start()
	_, err = pool.Exec(insertItem)
	require.NoError(t, err)
	for _, writer := range writers {
		require.Contains(t, writer.MustExecute("PRAGMA picket_last_error"), "database")
		writer.MustExecute(insertItems("item", 1, 1))
		writer.ExpectOutput("PRAGMA picket_check_connection", "ok")
		writer.ExpectOutput("PRAGMA integrity_check", "ok")
	}
}
