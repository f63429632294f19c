package shardstore_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/node/shardstore/shardtest"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const pinTimeout = time.Minute

// pinVersion pins the current version of testKey, and returns it. That is also the pin's ID.
func (r *replica) pinVersion() uint64 {
	r.t.Helper()
	version := r.getState().AppliedLSN
	_, err := r.CreatePin(testKey, version, "reader", pinTimeout)
	require.NoError(r.t, err)
	return version
}

func TestPinsKeepVersionsDuringWritesAndFolds(t *testing.T) {
	r, history := openReplica(t, memdisk.New(memdisk.Options{}), earlyFoldOptions), shardtest.NewHistory(testKey, testLayout, 1)
	var batches [][]*wire.ShardPart
	for range 40 {
		history.CommitRandomly(120)
		batches = append(batches, history.CreateBatch(history.GetLSN()-1, 5))
	}
	var readers sync.WaitGroup
	for _, batch := range batches {
		require.NoError(t, history.WriteParts(r.Store, batch...))
		version := r.pinVersion()
		readers.Go(func() { assert.NoError(t, history.VerifyPin(r.Store, version, version)) })
	}
	readers.Wait()
	require.NoError(t, r.FoldAll())
	for version := uint64(1); version <= history.GetLSN(); version++ {
		require.NoError(t, history.VerifyPin(r.Store, version, version))
		r.ReleasePin(testKey, version)
	}
	require.Zero(t, r.getCounter("shard_pinned_bytes"))
}

func TestPinEndsWithDistinctError(t *testing.T) {
	for name, endPin := range map[string]func(*replica, *shardtest.History){
		"release": func(r *replica, _ *shardtest.History) { r.ReleasePin(testKey, 1) },
		"expiry":  func(*replica, *shardtest.History) { time.Sleep(pinTimeout / 2) },
		"restart": func(r *replica, _ *shardtest.History) { r.restartOn(r.fileSystem.Crash()) },
		"drop":    func(r *replica, _ *shardtest.History) { require.NoError(r.t, r.DropShard(testKey, 1)) },
		"discard": func(r *replica, _ *shardtest.History) { require.NoError(r.t, r.DiscardVersion(testKey, 1)) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, history := createReplica(t, 48)
				r.pinVersion()
				for range 3 {
					require.NoError(t, r.RenewPin(testKey, 1, pinTimeout))
					time.Sleep(pinTimeout * 3 / 4)
				}
				require.NoError(t, history.VerifyPin(r.Store, 1, 1))
				endPin(r, history)
				require.ErrorIs(t, history.VerifyPin(r.Store, 1, 1), wire.StatusPinLost)
				require.ErrorIs(t, r.RenewPin(testKey, 1, pinTimeout), wire.StatusPinLost)
			})
		})
	}
}

func TestPinLimitRefusesOnlyNewPins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, history := createReplica(t, 48)
		createPin := func(id uint64) error {
			_, err := r.CreatePin(testKey, id, "reader", pinTimeout)
			return err
		}
		for id := range uint64(shardstore.MaxPinCount) {
			require.NoError(t, createPin(id))
		}
		require.ErrorIs(t, createPin(shardstore.MaxPinCount), wire.StatusOverloaded)
		require.ErrorIs(t, r.RenewPin(testKey, shardstore.MaxPinCount, pinTimeout), wire.StatusPinLost)
		require.NoError(t, createPin(1), "repeat an existing pin")
		require.NoError(t, history.VerifyPin(r.Store, 1, 1))
		r.ReleasePin(testKey, 0)
		require.NoError(t, createPin(shardstore.MaxPinCount))
	})
}

func TestSavedBlockLimitEndsOnlyLargestPin(t *testing.T) {
	r, history := createReplica(t, 48)
	r.options.SavedBlockCount = 3
	r.restartOn(r.fileSystem.Crash())
	for _, blocks := range [][]int{{12, 13, 14}, {15}} {
		base := r.pinVersion()
		history.Commit(48, blocks...)
		require.NoError(t, history.WriteBatch(r.Store, base))
	}
	require.ErrorIs(t, history.VerifyPin(r.Store, 1, 1), wire.StatusPinLost)
	require.NoError(t, history.VerifyPin(r.Store, 2, 2))
	require.ErrorIs(t, history.VerifyPin(r.Store, 2, 3), wire.StatusPinLost, "the pin has another version")
}

func TestManyPinnedVersionsShareSavedBlocks(t *testing.T) {
	const versionCount = 300
	r, history := createReplica(t, 48)
	r.options.SavedBlockCount = 48
	r.restartOn(r.fileSystem.Crash())
	for range versionCount {
		base := r.pinVersion()
		history.Commit(48)
		require.NoError(t, history.WriteBatch(r.Store, base))
	}
	history.Commit(48, 12, 13, 14)
	require.NoError(t, history.WriteBatch(r.Store, versionCount+1))
	for version := uint64(1); version <= versionCount; version++ {
		require.NoError(t, history.VerifyPin(r.Store, version, version))
	}
}

func TestPinsSurviveReleasesInAnyOrder(t *testing.T) {
	for seed := range uint64(20) {
		r, history := openReplica(t, memdisk.New(memdisk.Options{}), earlyFoldOptions), shardtest.NewHistory(testKey, testLayout, seed)
		random := rand.New(rand.NewPCG(seed, 0))
		var versions []uint64
		for range 30 {
			history.CommitRandomly(120)
			require.NoError(t, history.WriteBatch(r.Store, history.GetLSN()-1))
			versions = append(versions, r.pinVersion())
			for len(versions) > 0 && random.IntN(3) == 0 {
				index := random.IntN(len(versions))
				r.ReleasePin(testKey, versions[index])
				versions = slices.Delete(versions, index, index+1)
			}
			for _, version := range versions {
				require.NoError(t, history.VerifyPin(r.Store, version, version), "seed %d", seed)
			}
		}
	}
}

// createFilledReplica returns version 1 of a database of blockCount blocks that all equal content.
func createFilledReplica(t *testing.T, blockCount uint64) (r *replica, content []byte) {
	r, content = openReplica(t, memdisk.New(memdisk.Options{}), lateFoldOptions), bytes.Repeat([]byte{7}, placement.BlockSize)
	part := wire.ShardPart{Target: 1, StreamID: 1, BlockCount: blockCount}
	for block := range blockCount {
		if testLayout.GetShard(block) == testKey.Shard {
			part.Deltas = delta.AppendWholeBlock(part.Deltas, block, delta.ComputeChecksum(delta.GetSeed(testKey.Name), block, content), content)
		}
		if part.IsLast = block == blockCount-1; part.IsLast || len(part.Deltas) > 1<<20 {
			require.NoError(t, r.WritePart(testKey.Name, testKey.Shard, 1, &part))
			part.Index, part.Deltas = part.Index+1, nil
		}
	}
	return r, content
}

func TestPinSurvivesLargeShrink(t *testing.T) {
	const stripeBlockCount, blockCount = 12, 2 * (1<<16 + 256)
	r, content := createFilledReplica(t, blockCount)
	pinID := r.pinVersion()
	require.NoError(t, r.WritePart(testKey.Name, testKey.Shard, 1, &wire.ShardPart{Base: 1, Target: 2, StreamID: 2, IsLast: true, BlockCount: 1}))
	read := wire.ReadBlocks{Route: wire.Route{Name: testKey.Name}, FirstBlock: 5001 * stripeBlockCount, BlockCount: 1, MinVersion: 1, MaxVersion: 1}
	blocks, err := r.ReadPinnedBlocks(&wire.ReadPinnedBlocks{ReadBlocks: read, PinID: pinID})
	require.NoError(t, err)
	require.Equal(t, content, blocks.Data)
}

func TestPinSurvivesFullDisk(t *testing.T) {
	for name, fillDisk := range map[string]func(*memdisk.FileSystem){
		"no free space": func(fileSystem *memdisk.FileSystem) { fileSystem.SetCapacity(fileSystem.GetUsedBytes()) },
		"quota": func(fileSystem *memdisk.FileSystem) {
			fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
				if operation.Kind == memdisk.OperationWrite && strings.HasSuffix(operation.Path, ".undo") {
					return syscall.EDQUOT
				}
				return nil
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, history := createReplica(t, 48)
			changePinnedBlocks := func(blocks ...int) {
				base := r.pinVersion()
				history.Commit(48, blocks...)
				require.NoError(t, history.WriteBatch(r.Store, base))
			}
			changePinnedBlocks(12, 13)
			fillDisk(r.fileSystem)
			changePinnedBlocks(13, 14, 15)
			require.EqualValues(t, 2*placement.BlockSize, r.getCounter("shard_pinned_bytes"), "only the first change is on disk")
			require.NoError(t, history.VerifyPin(r.Store, 2, 2))
			r.ReleasePin(testKey, 2)
			require.NoError(t, history.VerifyPin(r.Store, 1, 1))
			r.ReleasePin(testKey, 1)
			require.Zero(t, r.getCounter("shard_pinned_bytes"))
		})
	}
}

func TestMemoryLimitEndsPinOnFullDisk(t *testing.T) {
	// The shard has every second stripe, so each shrink removes three quarters of the limit of 64 MiB from it.
	const shrinkBlockCount = 64 << 20 / placement.BlockSize * 3 / 2
	r, _ := createFilledReplica(t, 2*shrinkBlockCount)
	require.NoError(t, r.FoldAll())
	pinID := r.pinVersion()
	r.fileSystem.SetCapacity(r.fileSystem.GetUsedBytes())
	shrinkShard := func(base, blockCount uint64) {
		require.NoError(t, r.WritePart(testKey.Name, testKey.Shard, 1, &wire.ShardPart{Base: base, Target: base + 1, StreamID: base + 1, IsLast: true, BlockCount: blockCount}))
	}
	shrinkShard(1, shrinkBlockCount)
	require.NoError(t, r.RenewPin(testKey, pinID, pinTimeout))
	r.fileSystem.SetCapacity(r.fileSystem.GetUsedBytes())
	shrinkShard(2, 0)
	read := wire.ReadBlocks{Route: wire.Route{Name: testKey.Name}, BlockCount: 1, MinVersion: 1, MaxVersion: 1}
	_, err := r.ReadPinnedBlocks(&wire.ReadPinnedBlocks{ReadBlocks: read, PinID: pinID})
	require.ErrorIs(t, err, wire.StatusPinLost)
	require.ErrorIs(t, r.RenewPin(testKey, pinID, pinTimeout), wire.StatusPinLost)
}
