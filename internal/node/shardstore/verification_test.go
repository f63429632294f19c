package shardstore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// verifyListedRange reads what ListUnverifiedRanges has for key, and reports whether the shard is damaged afterwards.
func (r *replica) verifyListedRange(key shardstore.Key) (isDamaged bool) {
	for _, remaining := range r.ListUnverifiedRanges() {
		for count := remaining.BlockCount; remaining.Key == key && count > 0; {
			var err error
			remaining.FirstBlock, count, err = r.VerifyBlocks(key, remaining.FirstBlock)
			require.NoError(r.t, err)
		}
	}
	_, isDamaged = r.FindDamage(key, 0)
	return isDamaged
}

func TestRestartFindsTruncationOfExtendedFile(t *testing.T) {
	r, peer, history := createPair(t, wideBlockCount)
	require.Empty(t, r.ListUnverifiedRanges())
	path, blockOffset, _ := r.GetBlockLocation(testKey, 570)
	useFile(t, r.fileSystem, path, func(file disk.File) error { return file.Truncate(blockOffset) })
	commitToAll(t, history, wideBlockCount-1, r, peer)
	require.NoError(t, r.FoldAll())
	r.restartOn(r.fileSystem.Kill())
	r.requireTruncation(false)
	require.True(t, r.verifyListedRange(testKey))
	require.Len(t, r.ListUnverifiedRanges(), 1, "the shard stays listed until its repair")
	peer.options.PageBlockCount = 0
	peer.restartOn(peer.fileSystem.Kill())
	require.NoError(t, r.patchFrom(peer))
	require.Empty(t, r.ListUnverifiedRanges())
}

func TestForkOfUnverifiedShardIsVerified(t *testing.T) {
	r, source := createForkSource(t, wideBlockCount)
	path, blockOffset, _ := r.GetBlockLocation(testKey, 570)
	require.NoError(t, r.fileSystem.FlipBit(path, blockOffset))
	r.restartOn(r.fileSystem.Kill())
	snapshot := r.requireFork(source, placement.GetSnapshotName(testKey.Name, "label"))
	require.True(t, r.verifyListedRange(testKey))
	require.True(t, r.verifyListedRange(snapshot.Key))
}

// The clone's deltas supply a checksum for each block, so only the content shows the truncation.
func TestCloneIsVerifiedIfSharedWindowLacksItsTable(t *testing.T) {
	const blockCount = 48
	r, source := createForkSource(t, blockCount)
	require.NoError(t, r.FoldAll())
	path, _, _ := r.GetBlockLocation(testKey, 46)
	clone := r.requireFork(source, "clone")
	var allBlocks []int
	for index := range blockCount {
		allBlocks = append(allBlocks, index)
	}
	clone.Commit(blockCount, allBlocks...)
	require.NoError(t, clone.WriteBatch(r.Store, clone.GetLSN()-1))
	useFile(t, r.fileSystem, path, func(file disk.File) error { return file.Truncate(0) })
	r.scrubShards(source, clone)
	_, isDamaged := r.FindDamage(clone.Key, 0)
	require.True(t, isDamaged)
}
