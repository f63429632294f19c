package sqlite_test

import (
	"context"
	"database/sql"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/mattn/go-sqlite3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

var poolStepCount = flag.Int("pool.steps", 40, "the transactions of each connection in TestPoolMatchesSerialReplay")

const (
	poolSize   = 8
	poolSchema = createItems + "; CREATE INDEX item_value ON item(substr(value, 1, 40)); CREATE TABLE log(statement, summary)"
	// summarizeItems is stored with each statement, so that a replay also checks what each transaction has read.
	summarizeItems = "SELECT count(*) || ' ' || total(id * length(value)) FROM item"
	checkSummary   = "SELECT ifnull((SELECT summary FROM log ORDER BY rowid DESC), '0 0.0') = (" + summarizeItems + ")"
)

// generatePoolStatement includes the kinds of commit that stay serial: large ones, changes of the schema, and truncations.
func generatePoolStatement(random *rand.Rand) string {
	switch draw := random.IntN(60); {
	case draw < 1:
		return "INSERT INTO item(value) VALUES (zeroblob(300000))"
	case draw < 2:
		return fmt.Sprintf("CREATE TABLE t%d(value)", random.Uint64())
	case draw < 8:
		return fmt.Sprintf("DELETE FROM item WHERE id %% 3 = %d OR length(value) > 100000", random.IntN(3))
	case draw < 20:
		return fmt.Sprintf("UPDATE item SET value = value || 'x' WHERE id %% 20 = %d", random.IntN(20))
	default:
		return strings.Join(strings.Fields(insertItems("item", 1+random.IntN(3), 1<<random.IntN(14))), " ")
	}
}

func formatLoggedStatement(statement string) string {
	return fmt.Sprintf("%s; INSERT INTO log VALUES ('%s', (%s))", statement, strings.ReplaceAll(statement, "'", "''"), summarizeItems)
}

func verifySummary(ctx context.Context, c *sql.Conn) error {
	if output, err := sqlclient.QueryRows(ctx, c, checkSummary); output != "1" {
		return errors.Join(fmt.Errorf("the comparison with the last summary returned %q, expected 1", output), err)
	}
	return nil
}

func runPoolStep(ctx context.Context, c *sql.Conn, random *rand.Rand) (isLogged bool, err error) {
	statement := formatLoggedStatement(generatePoolStatement(random))
	switch random.IntN(16) {
	case 0:
		_, err = c.ExecContext(ctx, "BEGIN IMMEDIATE; "+statement+"; ROLLBACK")
		return false, err
	case 1:
		_, err = c.ExecContext(ctx, "BEGIN IMMEDIATE; COMMIT; PRAGMA wal_checkpoint("+[]string{"PASSIVE", "TRUNCATE"}[random.IntN(2)]+")")
		return false, err
	case 2:
		return false, verifySummary(ctx, c)
	case 3:
		if _, err = c.ExecContext(ctx, "BEGIN; "+countItems+"; "+statement+"; COMMIT"); getCode(err) == sqlite3.ErrBusy {
			_, err = c.ExecContext(ctx, "ROLLBACK")
			return false, err
		}
		return true, err
	case 4:
		return true, commitBesideCursor(ctx, c, statement)
	default:
		_, err = c.ExecContext(ctx, "BEGIN IMMEDIATE; "+statement+"; COMMIT")
		return true, err
	}
}

// commitBesideCursor expects the cursor to keep the state that its connection has committed.
func commitBesideCursor(ctx context.Context, c *sql.Conn, statement string) error {
	const countStatements = "SELECT count(*) FROM log"
	_, err := c.ExecContext(ctx, "BEGIN IMMEDIATE; "+statement)
	expected, countErr := sqlclient.QueryRows(ctx, c, countStatements)
	cursor, cursorErr := c.QueryContext(ctx, "SELECT name FROM sqlite_schema")
	if err := errors.Join(err, countErr, cursorErr); err != nil {
		return err
	}
	defer func() { _ = cursor.Close() }()
	cursor.Next()
	_, err = c.ExecContext(ctx, "COMMIT; PRAGMA shrink_memory")
	if actual, countErr := sqlclient.QueryRows(ctx, c, countStatements); actual != expected {
		err = errors.Join(err, countErr, fmt.Errorf("the log has %q rows beside the cursor, expected %s", actual, expected))
	}
	return errors.Join(err, verifySummary(ctx, c), cursor.Err())
}

// Concurrent connections, all but one with group commit, must leave what their transactions give on a local file, in the order of the log.
func TestPoolMatchesSerialReplay(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runConcurrently(t, journalModes, func(t *testing.T, journalMode string) {
		runForEach(t, []int{512, 4096, 16384}, func(t *testing.T, pageSize int) {
			name, seed := fmt.Sprint(journalMode, "-", pageSize), rand.Uint64()
			t.Log("seed", seed)
			connections := []*connection{openConnection(t, cluster, name+"?_busy_timeout=60000")}
			_, err := connections[0].ExecContext(t.Context(), fmt.Sprintf("PRAGMA page_size=%d; PRAGMA auto_vacuum=%d; PRAGMA journal_mode=%s; %s", pageSize, seed%2, journalMode, poolSchema))
			require.NoError(t, err)
			for len(connections) < poolSize {
				connections = append(connections, openConnection(t, cluster, name+"?_busy_timeout=60000&group_commit=1"))
			}
			var writers errgroup.Group
			var loggedCount atomic.Int64
			for index, c := range connections {
				random := rand.New(rand.NewPCG(seed, uint64(index)))
				writers.Go(func() error {
					for range *poolStepCount {
						if isLogged, err := runPoolStep(context.Background(), c.Conn, random); err != nil {
							return errors.Join(err, c.Close(), c.pool.Close())
						} else if isLogged {
							loggedCount.Add(1)
						}
					}
					return nil
				})
			}
			require.NoError(t, writers.Wait())
			statements := strings.Split(connections[0].executeStatements("SELECT statement FROM log"), "\n")
			require.Len(t, statements, int(loggedCount.Load()))
			for _, c := range connections {
				c.close()
			}

			reference := takeConnection(t, openLocalPool(t, filepath.Join(t.TempDir(), "reference.db")))
			_, err = reference.ExecContext(t.Context(), "BEGIN; "+poolSchema)
			for index := 0; err == nil && index < len(statements); index++ {
				_, err = reference.ExecContext(context.Background(), formatLoggedStatement(statements[index]))
			}
			require.NoError(t, err)
			const dump = "SELECT summary FROM log UNION ALL SELECT id || ' ' || value FROM item WHERE typeof(value) = 'text' UNION ALL SELECT name FROM sqlite_schema"
			expectStored(cluster, name, dump, reference.executeStatements(dump))
		})
	})
}

// A handover must wait for the pending commits, although those have no lock.
func TestHandoverBesideGroupCommit(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runConcurrently(t, journalModes, func(t *testing.T, journalMode string) {
		pool := openPool(t, cluster, journalMode+"?group_commit=1&_busy_timeout=60000&_journal_mode="+journalMode)
		takeConnection(t, pool).executeStatements(createItems)
		var writers errgroup.Group
		var commitCount atomic.Int64
		for range poolSize {
			writer := takeConnection(t, pool)
			writers.Go(func() error {
				for {
					if _, err := writer.ExecContext(context.Background(), "INSERT INTO item DEFAULT VALUES"); err != nil {
						return err
					}
					commitCount.Add(1)
				}
			})
		}
		successor := cluster.StartClient(harness.Driver, journalMode+"?takeover=1&lock_timeout=1m")
		storedCount := successor.MustExecute(countItems)
		require.Equal(t, sqlite3.ErrIoErr, getCode(writers.Wait()))
		require.Equal(t, fmt.Sprint(commitCount.Load()), storedCount)
	})
}
