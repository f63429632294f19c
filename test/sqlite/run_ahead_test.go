package sqlite_test

import (
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/client/runahead"
	"github.com/pumice-fleetworks/picket/test/harness"
)

var runAheadSeedCount = flag.Uint64("run-ahead-seeds", 2, "number of random schemas for each interface in TestRunAheadDifferential")

const generatedTableCount = 3

func (g generator) generateTableName() string { return fmt.Sprint("t", g.IntN(generatedTableCount)) }

// generateSchema returns tables with the columns id, parent, key and body. Each value depends only on the seed.
func (g generator) generateSchema() []string {
	statements := []string{
		fmt.Sprint("PRAGMA page_size=", 512<<g.generateSize(3)/2), "PRAGMA auto_vacuum=" + g.chooseOption("NONE", "FULL", "INCREMENTAL"),
		"PRAGMA encoding=" + g.chooseOption("'UTF-8'", "'UTF-16le'"), "PRAGMA journal_mode=" + g.chooseOption(journalModes...), "BEGIN",
	}
	for index := range generatedTableCount {
		idFactor := g.chooseOption("1", "1", "1000003")
		statements = append(statements,
			fmt.Sprintf("CREATE TABLE t%d(id INTEGER PRIMARY KEY, parent %s, key TEXT %s, body %s) %s", index,
				g.chooseOption("", "REFERENCES t0 ON DELETE SET NULL"), g.chooseOption("", "UNIQUE", "COLLATE NOCASE"),
				g.chooseOption("", "NOT NULL", "CHECK (body IS NOT NULL)"), g.chooseOption("", "", "WITHOUT ROWID")),
			formatSeries(600)+fmt.Sprintf("INSERT INTO t%d SELECT i * %s, NULL, printf('%%0*d', %d, i * 7919 %% 10007), zeroblob(i %% 5 * %d) FROM series",
				index, idFactor, 4+g.generateSize(7), g.generateSize(9)),
			fmt.Sprintf("UPDATE t%d AS child SET parent = (SELECT max(id) FROM t0 WHERE id <= child.id * 31 %% 599)", index),
			fmt.Sprintf("CREATE INDEX by_parent%d ON t%[1]d(parent)", index),
			fmt.Sprintf("CREATE INDEX other%d ON t%[1]d%s", index, g.chooseOption("(key DESC, body)", "(lower(key))", "(key) WHERE parent IS NOT NULL")))
	}
	return append(statements, "CREATE TRIGGER copy AFTER DELETE ON t1 BEGIN UPDATE t2 SET body = old.key WHERE parent = old.parent; END", "COMMIT")
}

func (g generator) generateRowStatement() string {
	table, other := g.generateTableName(), g.generateTableName()
	filter := g.chooseOption(fmt.Sprint("a.parent < ", g.generateSize(8)), fmt.Sprintf("a.id %% 17 = %d", g.IntN(17)), fmt.Sprint("a.id = ", g.IntN(600)), "a.key LIKE '%77'")
	return g.chooseOption(
		fmt.Sprintf("SELECT count(*), sum(length(b.body || b.key)) FROM %s a JOIN %s b ON b.parent = a.parent WHERE %s", table, other, filter),
		fmt.Sprintf("SELECT id, key FROM %s a WHERE %s ORDER BY key DESC, id LIMIT %d", table, filter, g.generateSize(6)),
		fmt.Sprintf("INSERT OR %s INTO %s SELECT id + %d, parent, key || '%[3]d', body FROM %s a WHERE %s", g.chooseOption("IGNORE", "REPLACE", "ABORT"), table, g.IntN(900), other, filter),
		fmt.Sprintf("UPDATE OR IGNORE %s AS a SET key = '%d' || key, body = zeroblob(%d) WHERE %s RETURNING id", table, g.IntN(10), g.generateSize(11), filter),
		fmt.Sprintf("DELETE FROM %s AS a WHERE %s", table, filter),
		g.chooseOption("BEGIN", "COMMIT", "COMMIT", "ROLLBACK", "PRAGMA foreign_keys=ON", "PRAGMA cache_size=5"))
}

func parseRunAheadCounters(t *testing.T, status string) (counters runahead.Counters) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(status), &counters))
	return counters
}

// runRandomScript returns each statement's outcome, and a digest of the database's pages.
func runRandomScript(t *testing.T, cluster *harness.Cluster, options harness.ClientOptions, seed uint64) (outcomes []string, counters runahead.Counters) {
	t.Helper()
	g, client := generator{rand.New(rand.NewPCG(seed, 0))}, cluster.StartClientWithOptions(options)
	client.MustExecute(g.generateSchema()...)
	for range 40 {
		client.MustExecute("PRAGMA shrink_memory", "PRAGMA picket_drop_cache")
		statement := g.generateRowStatement()
		output, err := client.Execute(statement)
		outcomes = append(outcomes, fmt.Sprint(statement, output, err))
	}
	client.ExpectOutput("PRAGMA integrity_check", "ok")
	counters = parseRunAheadCounters(t, client.MustExecute("PRAGMA picket_status"))
	client.MustClose()
	name, _, _ := strings.Cut(options.Database, "?")
	path := filepath.Join(t.TempDir(), "export.db")
	cluster.MustRunPicket("db", "export", name, path)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return append(outcomes, fmt.Sprintf("%x", sha256.Sum256(content))), counters
}

func TestRunAheadDifferential(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	for index, name := range []string{"driver", "extension", "agent"} {
		t.Run(name, func(t *testing.T) {
			options, parameters := harness.ClientOptions{Interface: interfaces[min(index, 1)]}, ""
			if name == "agent" {
				options.Environment, parameters = cluster.NewHost().Environment, "&share=host"
			}
			for seed := range *runAheadSeedCount {
				seed += uint64(index) * *runAheadSeedCount
				options.Database = fmt.Sprintf("off%d?run_ahead=0%s", seed, parameters)
				expected, counters := runRandomScript(t, cluster, options, seed)
				require.Zero(t, counters)
				options.Database = fmt.Sprintf("on%d?run_ahead=1%s", seed, parameters)
				actual, counters := runRandomScript(t, cluster, options, seed)
				require.Equal(t, expected, actual, "seed %d", seed)
				require.Positive(t, counters.UsedPageCount, "seed %d", seed)
			}
		})
	}
}

func fillEvents(cluster *harness.Cluster, journalMode string) {
	fillDatabase(cluster, journalMode, "PRAGMA journal_mode="+journalMode, "CREATE TABLE event(id INTEGER PRIMARY KEY, token TEXT UNIQUE, account)", "CREATE INDEX by_account ON event(account)",
		formatSeries(5000)+"INSERT INTO event SELECT i, printf('%0200d', i * 7919 % 5003), i * 6007 % 5003 FROM series")
}

func TestRunAheadOfReaderBindsParameters(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, journalModes, func(t *testing.T, journalMode string) {
		fillEvents(cluster, journalMode)
		harness.WaitUntil(t, time.Minute, func() error {
			reader := openConnection(t, cluster, journalMode+"?mode=ro")
			defer reader.close()
			reader.executeStatements("PRAGMA picket_drop_cache")
			var count int
			require.NoError(t, reader.QueryRowContext(t.Context(), "SELECT count(account) FROM event WHERE id IN (?, ?, ?, ?)", 1000, 2000, 3000, 4000).Scan(&count))
			require.Equal(t, 4, count)
			if counters := parseRunAheadCounters(t, reader.executeStatements("PRAGMA picket_status")); counters.UsedPageCount < 3 {
				return fmt.Errorf("the counters are %+v, expected 3 or more used pages", counters)
			}
			return nil
		})
	})
}

func TestRunAheadPrecedesContendedLock(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, journalModes, func(t *testing.T, journalMode string) {
		fillEvents(cluster, journalMode)
		const writerCount = 4
		pool := openPool(t, cluster, journalMode+"?group_commit=1&_busy_timeout=60000&_journal_mode="+journalMode)
		pool.SetMaxIdleConns(writerCount)
		observer, rowCount := takeConnection(t, pool), 5000
		harness.WaitUntil(t, time.Minute, func() error {
			observer.executeStatements("PRAGMA picket_drop_cache")
			var writers errgroup.Group
			for range writerCount {
				rowCount++
				writers.Go(func() error {
					_, err := pool.ExecContext(t.Context(), "INSERT INTO event(token, account) VALUES (printf('%0200d', ?1) || ?2, ?1)", rand.IntN(5000), rand.Int64())
					return err
				})
			}
			require.NoError(t, writers.Wait())
			if counters := parseRunAheadCounters(t, observer.executeStatements("PRAGMA picket_status")); counters.LockFreeWaitCount == 0 {
				return fmt.Errorf("the counters are %+v, expected a wait before the lock", counters)
			}
			return nil
		})
		observer.expectOutput("SELECT count(*) FROM event", fmt.Sprint(rowCount))
		observer.expectOutput("PRAGMA integrity_check", "ok")
	})
}
