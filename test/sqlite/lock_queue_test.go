package sqlite_test

import (
	"context"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/mattn/go-sqlite3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// Each connection starts its next transaction at once. With SQLite's busy handler alone, the one that has just committed wins almost every time.
func TestLockQueueSharesCommitsEvenly(t *testing.T) {
	t.Parallel()
	const connectionCount, minCommitCount, maxCommitCount, minStateCount = 4, 400, 8000, 51
	cluster := startCluster(t)
	runForEach(t, journalModes, func(t *testing.T, journalMode string) {
		pool := openPool(t, cluster, journalMode+"?_busy_timeout=60000&_journal_mode="+journalMode)
		observer := takeConnection(t, pool)
		observer.executeStatements(createItems, "BEGIN IMMEDIATE")
		var writers errgroup.Group
		var startedCount atomic.Int64
		for writerIndex := range connectionCount {
			writer := takeConnection(t, pool)
			writers.Go(func() (err error) {
				for err == nil && startedCount.Add(1) <= maxCommitCount {
					_, err = writer.ExecContext(context.Background(), "INSERT INTO item(value) VALUES (?)", writerIndex)
				}
				startedCount.Store(maxCommitCount)
				return err
			})
		}
		observer.executeStatements("COMMIT")
		queryInteger := func(query string) int {
			value, err := strconv.Atoi(observer.executeStatements(query))
			require.NoError(t, err)
			return value
		}
		// Each element is the number of commits between two states that the reader has seen.
		var intervals []int
		for previousCount := 0; (previousCount < minCommitCount || len(intervals) < minStateCount) && startedCount.Load() < maxCommitCount; {
			if count := queryInteger(countItems); count > previousCount {
				intervals, previousCount = append(intervals, count-previousCount), count
			}
		}
		startedCount.Store(maxCommitCount)
		require.NoError(t, writers.Wait())
		changeCount := queryInteger("SELECT count(*) FROM item a JOIN item b ON b.id = a.id + 1 AND b.value <> a.value")
		require.Greater(t, changeCount, queryInteger(countItems)/4)
		require.GreaterOrEqual(t, len(intervals), minStateCount)
		// The kernel can preempt the reader outside the queue, so a few intervals may be long.
		slices.Sort(intervals)
		require.Less(t, intervals[len(intervals)*3/4], 2*connectionCount)
	})
}

func TestLockQueueKeepsBusyTimeout(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, journalModes, func(t *testing.T, journalMode string) {
		holder := openConnection(t, cluster, journalMode+"?_busy_timeout=0&_journal_mode="+journalMode)
		holder.executeStatements(createItems)
		waiter := openConnection(t, cluster, journalMode+"?_busy_timeout=60")
		for _, begin := range []string{"BEGIN IMMEDIATE", "BEGIN EXCLUSIVE"} {
			holder.executeStatements(begin)
			startTime := time.Now()
			waiter.expectError(insertItem, sqlite3.ErrBusy)
			require.GreaterOrEqual(t, time.Since(startTime), 60*time.Millisecond)
			// The waiter has left the queue, so these need no busy handler.
			holder.executeStatements("COMMIT", insertItem, insertItem)
		}
	})
}

// Neither the busy handler of a local main database nor an application's retry sleeps in the VFS.
func TestLockQueueAdmitsConnectionsThatRetryOutsideIt(t *testing.T) {
	t.Parallel()
	const rivalCount, commitCount, maxRivalCommitCount = 4, 20, 10_000
	cluster := startCluster(t)
	runForEach(t, journalModes, func(t *testing.T, journalMode string) {
		pool := openPool(t, cluster, journalMode+"?_busy_timeout=60000&_journal_mode="+journalMode)
		deferred, attached := takeConnection(t, pool), openLocalMain(t)
		deferred.executeStatements(createItems)
		attached.executeStatements(formatAttach(cluster, journalMode), "PRAGMA busy_timeout=100")
		var rivals errgroup.Group
		var rivalCommitCount atomic.Int64
		for range rivalCount {
			rival := takeConnection(t, pool)
			rivals.Go(func() (err error) {
				for err == nil && rivalCommitCount.Add(1) < maxRivalCommitCount {
					_, err = rival.ExecContext(context.Background(), insertItem)
				}
				return err
			})
		}
		defer func() {
			rivalCommitCount.Store(maxRivalCommitCount)
			require.NoError(t, rivals.Wait())
		}()
		for c, script := range map[*connection]string{deferred: "BEGIN;" + countItems + ";" + insertItem + ";COMMIT", attached: insertItem} {
			for successCount := 0; successCount < commitCount; {
				if _, err := c.ExecContext(context.Background(), script); err != nil {
					require.Equal(t, sqlite3.ErrBusy, getCode(err))
					_, _ = c.ExecContext(context.Background(), "ROLLBACK") // Only one of the scripts leaves a transaction.
				} else if rivalCommitCount.Load() > 10*rivalCount {
					successCount++
				}
				require.Less(t, rivalCommitCount.Load(), int64(maxRivalCommitCount), script)
			}
		}
		t.Logf("the rivals have committed %d times", rivalCommitCount.Load())
	})
}

// The rivals' transactions outlast the wait that precedes one retry.
func TestLockQueueAdmitsRetryBesideLongTransactions(t *testing.T) {
	t.Parallel()
	const rivalCount, maxRivalCommitCount, transactionDuration = 3, 100, 40 * time.Millisecond
	pool := openPool(t, startCluster(t), "orders?_busy_timeout=60000&_journal_mode=WAL")
	deferred := takeConnection(t, pool)
	deferred.executeStatements(createItems)
	var rivals errgroup.Group
	var rivalCommitCount atomic.Int64
	for range rivalCount {
		rival := takeConnection(t, pool)
		rivals.Go(func() (err error) {
			for err == nil && rivalCommitCount.Add(1) < maxRivalCommitCount {
				if _, err = rival.ExecContext(context.Background(), "BEGIN IMMEDIATE;"+insertItem); err == nil {
					time.Sleep(transactionDuration)
					_, err = rival.ExecContext(context.Background(), "COMMIT")
				}
			}
			return err
		})
	}
	for successCount := 0; successCount < 3; {
		if _, err := deferred.ExecContext(context.Background(), "BEGIN;"+countItems+";"+insertItem+";COMMIT"); err != nil {
			require.Equal(t, sqlite3.ErrBusy, getCode(err))
			_, _ = deferred.ExecContext(context.Background(), "ROLLBACK") // The driver may have ended the transaction.
		} else if rivalCommitCount.Load() > 2*rivalCount {
			successCount++
		}
	}
	finalCount := rivalCommitCount.Swap(maxRivalCommitCount)
	require.NoError(t, rivals.Wait())
	require.Less(t, finalCount, int64(maxRivalCommitCount))
}
