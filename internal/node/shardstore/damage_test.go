package shardstore_test

import (
	"io"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore/shardtest"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// createPair returns two replicas with version 1 of a database.
func createPair(t *testing.T, blockCount int) (first, second *replica, history *shardtest.History) {
	first, history = createReplica(t, blockCount)
	return first, openReplica(t, first.fileSystem.Clone(), lateFoldOptions), history
}

func commitToAll(t *testing.T, history *shardtest.History, changedBlock int, replicas ...*replica) {
	t.Helper()
	history.Commit(history.GetBlockCount(), changedBlock)
	for _, r := range replicas {
		require.NoError(t, history.WriteBatch(r.Store, history.GetLSN()-1))
	}
}

func copyFile(t *testing.T, source, target disk.FileSystem, path string) {
	useFile(t, source, path, func(input disk.File) error {
		useFile(t, target, path, func(output disk.File) error {
			_, err := io.Copy(io.NewOffsetWriter(output, 0), io.NewSectionReader(input, 0, 1<<30))
			return err
		})
		return nil
	})
}

func TestFlippedBitLosesBlockUntilPatched(t *testing.T) {
	for _, field := range []string{"content", "checksum", "stamp"} {
		t.Run(field, func(t *testing.T) {
			r, peer, history := createPair(t, 48)
			path, blockOffset, tableOffset := r.GetBlockLocation(testKey, 40)
			offsets := map[string]int64{"content": blockOffset + 4095, "checksum": tableOffset, "stamp": tableOffset + 8}
			require.NoError(t, r.fileSystem.FlipBit(path, offsets[field]))
			r.requireLostBlocks(history, 40)
			require.NoError(t, r.patchFrom(peer))
			require.NoError(t, history.VerifyCurrent(r.Store))
		})
	}
}

func TestDeltaOverCorruptBlockStaysLost(t *testing.T) {
	r, peer, history := createPair(t, 48)
	path, blockOffset, _ := r.GetBlockLocation(testKey, 40)
	require.NoError(t, r.fileSystem.FlipBit(path, blockOffset+4095))
	commitToAll(t, history, 40, r)
	r.requireLostBlocks(history, 40)
	require.NoError(t, r.FoldAll())
	r.requireLostBlocks(history, 40)
	require.ErrorIs(t, r.patchFrom(peer), wire.StatusShardBehind)
	require.NoError(t, history.WriteBatch(peer.Store, 1))
	require.NoError(t, r.patchFrom(peer))
	require.NoError(t, history.VerifyCurrent(r.Store))
}

func TestTruncatedFileIsPatchedToItsEnd(t *testing.T) {
	r, peer, history := createPair(t, 1200)
	path, blockOffset, _ := r.GetBlockLocation(testKey, 40)
	useFile(t, r.fileSystem, path, func(file disk.File) error { return file.Truncate(blockOffset) })
	_, _, err := r.VerifyBlocks(testKey, 0)
	require.NoError(t, err)
	peer.options.PageBlockCount = 0
	peer.restartOn(peer.fileSystem.Kill())
	require.NoError(t, r.patchFrom(peer))
	require.NoError(t, history.VerifyCurrent(r.Store))
}

func TestInvalidFileResetsVersion(t *testing.T) {
	for _, fault := range []string{"deleted", "stale", "header"} {
		for _, detector := range []string{"read", "fold", "restart"} {
			t.Run(fault+"/"+detector, func(t *testing.T) {
				r, peer, history := createPair(t, 48)
				path, _, _ := r.GetBlockLocation(testKey, 12)
				commitToAll(t, history, 12, r, peer)
				require.NoError(t, r.FoldAll())
				commitToAll(t, history, 13, r, peer)
				switch fault {
				case "deleted":
					require.NoError(t, r.fileSystem.RemoveFile(path))
				case "stale":
					copyFile(t, peer.fileSystem, r.fileSystem, path)
				case "header":
					require.NoError(t, r.fileSystem.FlipBit(path, 10))
				}
				switch detector {
				case "fold":
					require.NoError(t, r.FoldAll())
				case "restart":
					r.restartOn(r.fileSystem.Kill())
				}
				if _, err := history.VerifyReplica(r.Store); err != nil {
					require.ErrorIs(t, err, wire.StatusCorrupt)
				}
				if state := r.getState(); state.AppliedLSN != 0 || state.Epoch != 1 {
					t.Fatalf("state = %+v, expected version 0 and epoch 1", state)
				}
				require.NoError(t, r.pullFrom(peer))
				require.NoError(t, history.VerifyCurrent(r.Store))
			})
		}
	}
}

func TestDamagedLogNeverServesStaleBlocks(t *testing.T) {
	original, peer, history := createPair(t, 48)
	for index := range 40 {
		commitToAll(t, history, 12+index%12, original, peer)
		if index == 20 {
			require.NoError(t, original.FoldAll())
		}
	}
	requireRecoveryFromLogDamage(t, original, peer, history)
}

// requireRecoveryFromLogDamage flips bits throughout the start of original's log, one in each copy of its disk.
func requireRecoveryFromLogDamage(t *testing.T, original, peer *replica, history *shardtest.History) {
	t.Helper()
	loweredCount := 0
	for _, path := range original.fileSystem.ListFiles() {
		for offset := int64(0); offset < 16<<10 && strings.HasPrefix(path, "shards/log/"); offset += 211 {
			fileSystem := original.fileSystem.Clone()
			if fileSystem.FlipBit(path, offset) != nil {
				break
			}
			r := openReplica(t, fileSystem, lateFoldOptions)
			_, err := history.VerifyReplica(r.Store)
			require.NoError(t, err)
			if r.getState().AppliedLSN < history.GetLSN() {
				loweredCount++
				require.NoError(t, r.pullFrom(peer))
			}
			require.NoError(t, history.VerifyCurrent(r.Store))
		}
	}
	if loweredCount == 0 {
		t.Error("no flipped bit has lowered the version")
	}
}

// The log loses a drop and the first runs of the next replica of the same shard.
func TestRunsOfDroppedReplicaNeverReplaceLostRuns(t *testing.T) {
	r, history := openReplica(t, memdisk.New(memdisk.Options{}), lateFoldOptions), shardtest.NewHistory(testKey, testLayout, 1)
	history.Commit(24)
	require.NoError(t, history.WriteBatch(r.Store, 0))
	require.NoError(t, r.DropShard(testKey, history.GetLSN()))
	history.Commit(24, 12)
	require.NoError(t, history.WriteBatch(r.Store, 0))
	commitToAll(t, history, 13, r)
	loweredCount := 0
	for offset := int64(0); offset < 128<<10; offset += disk.MinSectorSize {
		fileSystem := r.fileSystem.Clone()
		useFile(t, fileSystem, "shards/log/00000000.segment", func(file disk.File) error {
			_, err := file.WriteAt(make([]byte, 16<<10), offset)
			return err
		})
		damaged := openReplica(t, fileSystem, lateFoldOptions)
		_, err := history.VerifyReplica(damaged.Store)
		require.NoError(t, err)
		loweredCount += int(damaged.getCounter("shard_lowered_versions"))
	}
	if loweredCount == 0 {
		t.Error("no gap in the log has lowered the version")
	}
}

func TestLogOlderThanFileLosesNewerBlocks(t *testing.T) {
	r, peer, history := createPair(t, 48)
	commitToAll(t, history, 13, peer)
	require.NoError(t, peer.FoldAll())
	path, _, _ := r.GetBlockLocation(testKey, 13)
	copyFile(t, peer.fileSystem, r.fileSystem, path)
	r.requireLostBlocks(history, 13)
}

func TestPatchFromNewerPeerRaisesMaxWrittenLSN(t *testing.T) {
	r, peer, history := createPair(t, 48)
	commitToAll(t, history, 13, peer)
	r.ReportCorruption(testKey.Name, 13)
	require.NoError(t, r.patchFrom(peer))
	if state := r.getState(); state.AppliedLSN != 1 || state.MaxWrittenLSN != 2 {
		t.Errorf("state = %+v, expected version 1 and begun 2", state)
	}
	r.requireLostBlocks(history)
}

// FuzzShardFile overwrites part of a shard file. No read may return wrong content.
func FuzzShardFile(f *testing.F) {
	f.Add(uint16(0), []byte{2})
	f.Add(uint16(4096), make([]byte, 64))
	f.Add(uint16(9000), []byte("garbage"))
	f.Fuzz(func(t *testing.T, offset uint16, data []byte) {
		r, history := openReplica(t, memdisk.New(memdisk.Options{}), earlyFoldOptions), shardtest.NewHistory(testKey, testLayout, 1)
		history.Commit(24)
		require.NoError(t, history.WriteBatch(r.Store, 0))
		path, _, _ := r.GetBlockLocation(testKey, 12)
		useFile(t, r.fileSystem, path, func(file disk.File) error {
			_, err := file.WriteAt(data, int64(offset))
			return err
		})
		if _, err := history.VerifyReplica(r.Store); err != nil {
			require.ErrorIs(t, err, wire.StatusCorrupt)
		}
	})
}

func TestCachedReadLeavesInvalidBlocksToTheBlockingRead(t *testing.T) {
	r, _ := createReplica(t, 48)
	request := &wire.ReadBlocks{Route: wire.Route{Name: testKey.Name}, FirstBlock: 40, BlockCount: 2, MaxVersion: 1}
	expected, err := r.ReadBlocks(request)
	require.NoError(t, err)
	require.Equal(t, expected, r.ReadPointBlocks(request))
	if actual := r.readAsynchronously(request); !reflect.DeepEqual(actual, expected) {
		t.Error("the point read differs from ReadBlocks")
	}
	path, blockOffset, _ := r.GetBlockLocation(testKey, 41)
	require.NoError(t, r.fileSystem.FlipBit(path, blockOffset))
	if r.readAsynchronously(request) != nil {
		t.Error("the point read returned a range with a corrupt block")
	}
}
