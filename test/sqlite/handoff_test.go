package sqlite_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/test/harness"
)

func TestWriteTakesOneHandoffAndReadTakesNone(t *testing.T) {
	t.Parallel()
	const directory = "internal/client/"
	cluster := startCluster(t)
	extensionPath := harness.BuildPatchedExtension(t,
		harness.Patch{Path: directory + "sqlitevfs/request.go", Function: "serveCall", Statement: "engine.HandoffCount.Add(1)"},
		harness.Patch{Path: directory + "engine/injected.go", Declarations: `package engine; import "sync/atomic"
			var HandoffCount, blockedCount atomic.Int64; var blocksCommit atomic.Bool; var unblocked = make(chan struct{})`},
		harness.Patch{Path: directory + "engine/async_commit.go", Function: "offerCoroutineLocked",
			Statement: "if blocksCommit.Swap(false) { blockedCount.Add(1); <-unblocked }"},
		harness.Patch{Path: directory + "engine/file.go", Function: "runPragma", Statement: `switch name {
			case "picket_handoff_count": return fmt.Sprint(HandoffCount.Load()), nil
			case "picket_blocked_count": return fmt.Sprint(blockedCount.Load()), nil
			case "picket_block_commit": blocksCommit.Store(true); return "ok", nil
			case "picket_unblock_commits": close(unblocked); return "ok", nil }`})
	t.Run("BlockedCommitsDelayNoOtherCall", func(t *testing.T) {
		command := cluster.NewCommand(harness.RequirePython(t), getSourcePath("test/sqlite/testdata/blocked_commits.py"), extensionPath)
		require.Equal(t, "1 1 1 1 1 1 1\n", runCommand(t, command))
	})
	for database, arguments := range map[string][2]string{
		"rollback":      {"1", "PRAGMA journal_mode=DELETE"},
		"rollback-pool": {"2", "PRAGMA journal_mode=DELETE"},
		"wal":           {"1", "PRAGMA journal_mode=WAL"},
		"wal-pool":      {"2", "PRAGMA journal_mode=WAL"},
		"wal-exclusive": {"1", "PRAGMA locking_mode=EXCLUSIVE; PRAGMA journal_mode=WAL"},
	} {
		command := cluster.NewCommand(harness.RequirePython(t), getSourcePath("test/sqlite/testdata/handoffs.py"), extensionPath, database, arguments[0], arguments[1])
		require.Equal(t, "1 0 0\n", runCommand(t, command), database)
	}
}

// The page caches hold 5 of 100 pages, so the glue reads the block cache during commits and checkpoints.
func TestCachedReadsKeepSnapshotsDuringCommits(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, []int{1024, 4096, 16384}, func(t *testing.T, pageSize int) {
		const readerCount, writerCount, commitCount = 3, 2, 600
		pool := openPool(t, cluster, fmt.Sprint(pageSize, "?_cache_size=5&_busy_timeout=60000"))
		_, err := pool.ExecContext(t.Context(), fmt.Sprintf(`PRAGMA page_size=%d; PRAGMA journal_mode=WAL;
			CREATE TABLE item(id INTEGER PRIMARY KEY, balance DEFAULT 0, value); %s`, pageSize, insertItems("item", 100, pageSize*3/4)))
		require.NoError(t, err)
		var group errgroup.Group
		var startedCount atomic.Int64
		for range writerCount {
			group.Go(func() (err error) {
				for index := startedCount.Add(1); err == nil && index < commitCount; index = startedCount.Add(1) {
					_, err = pool.ExecContext(t.Context(), `PRAGMA wal_autocheckpoint=20;
						UPDATE item SET balance = balance + iif(id > 50, ?1, -?1) WHERE id IN (1 + ?1 % 50, 51 + ?1 % 47)`, index)
				}
				startedCount.Store(commitCount)
				return err
			})
		}
		for range readerCount {
			group.Go(func() (err error) {
				for sum := 0; err == nil && startedCount.Load() < commitCount; {
					if err = pool.QueryRowContext(t.Context(), "SELECT sum(balance) FROM item").Scan(&sum); sum != 0 {
						return fmt.Errorf("the sum of the balances is %d, expected 0", sum)
					}
				}
				return err
			})
		}
		require.NoError(t, group.Wait())
	})
}
