package shardstore_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/node/shardstore/shardtest"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
)

const (
	restartRecordPath = "shards-restart"
	// idleDuration exceeds the lead of a running store's horizon.
	idleDuration = time.Minute
)

var newestKey = shardstore.Key{Name: "newest", Shard: 1}

// createIdleReplica returns a store with the folded shards testKey and newestKey, which is too large for its check of the last writes.
func createIdleReplica(t *testing.T) *replica {
	t.Helper()
	options := lateFoldOptions
	options.LastWriteCheckSize = 1
	r := openReplica(t, memdisk.New(memdisk.Options{}), options)
	for _, key := range []shardstore.Key{testKey, newestKey} {
		history := shardtest.NewHistory(key, testLayout, 1)
		history.Commit(wideBlockCount)
		require.NoError(t, history.WriteBatch(r.Store, 0))
		require.NoError(t, r.FoldAll())
		time.Sleep(idleDuration)
	}
	return r
}

func (r *replica) listRequiredShards() (keys []shardstore.Key) {
	for _, remaining := range r.ListUnverifiedRanges() {
		if remaining.IsRequired {
			keys = append(keys, remaining.Key)
		}
	}
	return keys
}

// damageBlock flips a bit in the file of testKey, which keeps its change time.
func (r *replica) damageBlock() {
	path, blockOffset, _ := r.GetBlockLocation(testKey, 570)
	require.NoError(r.t, r.fileSystem.FlipBit(path, blockOffset))
}

func TestRestartRequiresOnlySuspectShards(t *testing.T) {
	allKeys := []shardstore.Key{testKey, newestKey}
	findDamage := func(r *replica) {
		r.damageBlock()
		_, _, err := r.VerifyBlocks(testKey, 570)
		require.NoError(r.t, err)
	}
	writeFile := func(r *replica) {
		time.Sleep(time.Second)
		path, blockOffset, _ := r.GetBlockLocation(testKey, 570)
		useFile(r.t, r.fileSystem, path, func(file disk.File) error {
			_, err := file.WriteAt([]byte("foreign"), blockOffset)
			return err
		})
	}
	for name, test := range map[string]struct {
		beforeStop, afterStop func(*replica)
		isCrash               bool
		expected              []shardstore.Key
	}{
		"orderly stop":                  {},
		"crash":                         {isCrash: true, expected: allKeys[1:]},
		"write after an orderly stop":   {afterStop: writeFile, expected: allKeys[:1]},
		"write after a crash":           {afterStop: writeFile, isCrash: true, expected: allKeys},
		"damage before an orderly stop": {beforeStop: findDamage, expected: allKeys[:1]},
		"damage before a crash":         {beforeStop: findDamage, isCrash: true, expected: allKeys},
		"damage that cannot be saved": {isCrash: true, expected: allKeys, beforeStop: func(r *replica) {
			r.fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
				if operation.Kind == memdisk.OperationWrite {
					return syscall.ENOSPC
				}
				return nil
			})
			findDamage(r)
		}},
		"missing record": {expected: allKeys, afterStop: func(r *replica) { require.NoError(r.t, r.fileSystem.RemoveFile(restartRecordPath)) }},
		"corrupt record": {expected: allKeys, afterStop: func(r *replica) { require.NoError(r.t, r.fileSystem.FlipBit(restartRecordPath, 3)) }},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := createIdleReplica(t)
				if test.beforeStop != nil {
					test.beforeStop(r)
					synctest.Wait()
				}
				if test.isCrash {
					r.fileSystem = r.fileSystem.Crash()
				}
				_ = r.Close() // It fails after a crash.
				if test.afterStop != nil {
					test.afterStop(r)
				}
				r.openStore(r.fileSystem)
				require.Equal(t, test.expected, r.listRequiredShards())
				require.EqualValues(t, len(allKeys), r.getCounter("shard_unverified_replicas"))
				// The later horizon of this process must not hide what it has yet to verify.
				time.Sleep(idleDuration)
				r.restartOn(r.fileSystem)
				require.Equal(t, test.expected, r.listRequiredShards())
				for _, key := range test.expected {
					if !r.verifyListedRange(key) {
						require.NotContains(t, r.listRequiredShards(), key)
					}
				}
			})
		})
	}
}

func TestDeferredShardIsVerifiedOnRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := createIdleReplica(t)
		r.damageBlock()
		r.restartOn(r.fileSystem)
		require.Empty(t, r.ListUnverifiedRanges())
		for key, isDamaged := range map[shardstore.Key]bool{testKey: true, newestKey: false} {
			group := testLayout.GetShardGroup(key.Name, key.Shard)
			require.Contains(t, r.ListUnverifiedShards(group), key)
			r.RequestVerification(key)
			require.Empty(t, r.listRequiredShards())
			require.Equal(t, isDamaged, r.verifyListedRange(key))
		}
		require.Equal(t, []shardstore.Key{testKey}, r.ListUnverifiedShards(testLayout.GetShardGroup(testKey.Name, testKey.Shard)))
		require.EqualValues(t, 1, r.getCounter("shard_unverified_replicas"))
	})
}

// A start reads one header for each shard, and no run index, whatever the size of the shard.
func TestRestartReadsOneHeaderPerShard(t *testing.T) {
	const shardCount = 8
	for _, blockCount := range []int{wideBlockCount, 10 * wideBlockCount} {
		options := lateFoldOptions
		options.LastWriteCheckSize, options.FoldMode = 1, shardstore.FoldToRunFiles
		r := openReplica(t, memdisk.New(memdisk.Options{}), options)
		var keys []shardstore.Key
		for index := range shardCount {
			history := shardtest.NewHistory(shardstore.Key{Name: fmt.Sprint("database-", index), Shard: 1}, testLayout, 1)
			history.Commit(blockCount)
			require.NoError(t, history.WriteBatch(r.Store, 0))
			require.NoError(t, r.FoldAll())
			commitToAll(t, history, 12, r)
			require.NoError(t, r.FoldAll())
			require.NotEmpty(t, r.ListRunPaths(history.Key))
			keys = append(keys, history.Key)
		}
		require.NoError(t, r.Close())
		var readCount atomic.Int64
		r.fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
			if operation.Kind == memdisk.OperationRead && strings.HasPrefix(operation.Path, "shards/files/") {
				readCount.Add(1)
			}
			return nil
		})
		r.openStore(r.fileSystem)
		for _, key := range keys {
			_, err := r.InspectFile(key)
			require.NoError(t, err)
		}
		require.Empty(t, r.ListUnverifiedRanges())
		require.EqualValues(t, shardCount, readCount.Load(), "blockCount %d", blockCount)
	}
}

// A copy from a running node can have torn files, all of which are older than the horizon of the record that is copied last.
func TestCopiedDirectoryRequiresAllShards(t *testing.T) {
	options := lateFoldOptions
	options.LastWriteCheckSize = 1
	openStore := func(directory *disk.Directory) *shardstore.Store {
		store, err := shardstore.Open(directory, "shards", options)
		require.NoError(t, err)
		return store
	}
	originalPath, copyPath := t.TempDir(), t.TempDir()
	original, err := disk.OpenDirectory(originalPath)
	require.NoError(t, err)
	store := openStore(original)
	history := shardtest.NewHistory(testKey, testLayout, 1)
	history.Commit(wideBlockCount)
	require.NoError(t, history.WriteBatch(store, 0))
	require.NoError(t, store.FoldAll())
	require.NoError(t, os.CopyFS(copyPath, os.DirFS(originalPath)))
	require.NoError(t, store.Close())
	record, err := os.ReadFile(filepath.Join(originalPath, restartRecordPath))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(copyPath, restartRecordPath), record, 0o600))
	copied, err := disk.OpenDirectory(copyPath)
	require.NoError(t, err)
	for directory, expectedCount := range map[*disk.Directory]int{original: 0, copied: 1} {
		store := openStore(directory)
		require.Len(t, store.ListUnverifiedRanges(), expectedCount)
		require.NoError(t, errors.Join(store.Close(), directory.Close()))
	}
}
