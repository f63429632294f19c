package shardstore_test

import (
	"bytes"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/node/shardstore/shardtest"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const erasureTimeout = 2 * time.Minute

// readSecret returns bytes of the first block of testKey at version 1.
func (r *replica) readSecret() []byte {
	result, err := r.ReadBlocks(&wire.ReadBlocks{Route: wire.Route{Name: testKey.Name}, FirstBlock: 12, BlockCount: 1, MaxVersion: 1})
	require.NoError(r.t, err)
	return bytes.Clone(result.Data[:32])
}

// The replica misses a deletion and a creation, and loses power while it receives the new database.
func TestReplacedContentIsErasedAfterFaultAtEveryOperation(t *testing.T) {
	for name, replaceContent := range map[string]func(stale, current *replica, history *shardtest.History) error{
		"batch":    func(stale, _ *replica, history *shardtest.History) error { return history.WriteBatch(stale.Store, 0) },
		"transfer": func(stale, current *replica, _ *shardtest.History) error { return stale.pullFrom(current) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for faultIndex, isInjected := 0, true; isInjected; faultIndex++ {
				synctest.Test(t, func(t *testing.T) {
					stale, _ := createReplica(t, 24)
					secret, history := stale.readSecret(), shardtest.NewHistory(testKey, testLayout, 2)
					require.NotEmpty(t, stale.fileSystem.FindFiles(secret))
					for _, blockCount := range []int{0, 0, 20} {
						history.Commit(blockCount)
					}
					current := openReplica(t, memdisk.New(memdisk.Options{}), lateFoldOptions)
					require.NoError(t, history.WriteBatch(current.Store, 0))

					var next *memdisk.FileSystem
					next, isInjected = memdisk.Injector{Stop: (*memdisk.FileSystem).Crash}.RunWithFault(stale.fileSystem, faultIndex, func() {
						_ = replaceContent(stale, current, history) // The fault may fail it.
						time.Sleep(erasureTimeout)
					})
					if stale.restartOn(next); stale.getState().AppliedLSN < history.GetLSN() {
						require.NoError(t, replaceContent(stale, current, history))
					}
					time.Sleep(erasureTimeout)
					require.Empty(t, stale.fileSystem.FindFiles(secret), "fault %d", faultIndex)
					stale.restartOn(stale.fileSystem.Crash())
					require.NoError(t, history.VerifyCurrent(stale.Store))
					time.Sleep(erasureTimeout)
					require.Zero(t, stale.getCounter("shard_folds"), "folds after the erasure")
				})
			}
		})
	}
}

func TestReplacedContentLeavesFrozenFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stale, deleted := createReplica(t, wideBlockCount)
		secret, history := stale.readSecret(), shardtest.NewHistory(testKey, testLayout, 2)
		snapshot := stale.requireFork(deleted, placement.GetSnapshotName(testKey.Name, "label"))
		require.NoError(t, stale.DropShard(snapshot.Key, snapshot.GetLSN()))
		for _, blockCount := range []int{0, 0, 200} {
			history.Commit(blockCount)
		}
		require.NoError(t, history.WriteBatch(stale.Store, 0))
		time.Sleep(erasureTimeout)
		require.Empty(t, stale.fileSystem.FindFiles(secret))
		require.NoError(t, history.VerifyCurrent(stale.Store))
	})
}

func TestForkSharesNoReplacedContent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stale, _ := createReplica(t, wideBlockCount)
		secret, history := stale.readSecret(), shardtest.NewHistory(testKey, testLayout, 2)
		for _, blockCount := range []int{0, 0, 200} {
			history.Commit(blockCount)
		}
		require.NoError(t, history.WriteBatch(stale.Store, 0))
		snapshot := stale.requireFork(history, placement.GetSnapshotName(testKey.Name, "label"))
		time.Sleep(erasureTimeout)
		require.Empty(t, stale.fileSystem.FindFiles(secret))
		require.NoError(t, snapshot.VerifyCurrent(stale.Store))
	})
}

// undoObserver keeps the undo file, which has no name.
type undoObserver struct {
	disk.FileSystem
	undoFile disk.File
}

func (o *undoObserver) OpenFile(path string, flags disk.OpenFlags) (disk.File, error) {
	file, err := o.FileSystem.OpenFile(path, flags)
	if strings.HasSuffix(path, ".undo") {
		o.undoFile = file
	}
	return file, err
}

func TestReleasedBlocksLeaveUndoFileWhileAnotherPinUsesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		observer, history := &undoObserver{FileSystem: memdisk.New(memdisk.Options{})}, shardtest.NewHistory(testKey, testLayout, 1)
		store, err := shardstore.Open(observer, "shards", lateFoldOptions)
		require.NoError(t, err)
		defer func() { require.NoError(t, store.Close()) }()
		r := &replica{Store: store, t: t}
		commitSize := func(blockCount int, base uint64) {
			history.Commit(blockCount)
			require.NoError(t, history.WriteBatch(store, base))
		}
		commitSize(24, 0)
		secret := r.readSecret()
		hasSecret := func() bool {
			content := disk.AllocateAligned(1 << 20)
			size, _ := observer.undoFile.ReadAt(content, 0)
			require.Positive(t, size)
			return bytes.Contains(content, secret)
		}
		released := r.pinVersion()
		commitSize(0, 0)
		commitSize(24, 0)
		kept := r.pinVersion()
		commitSize(13, kept)
		require.True(t, hasSecret())

		r.ReleasePin(testKey, released)
		time.Sleep(pinTimeout / 2)
		require.False(t, hasSecret())
		require.NoError(t, history.VerifyPin(store, kept, kept))
	})
}
