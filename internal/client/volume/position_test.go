package volume

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/blockset"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// ListChangedBlocks answers from any replica that has the version.
func (s *modelSession) ListChangedBlocks(_ context.Context, request wire.ListChangedBlocks, addBlock func(uint64)) error {
	return s.call("ListChangedBlocks", func() error {
		for _, index := range s.random.Perm(replicaCount) {
			replica := &s.shards[request.Shard][index]
			if replica.version < request.MinVersion {
				continue
			}
			for block := range request.EndBlock {
				if stored, isStored := replica.blocks[block]; s.layout.GetShard(block) == request.Shard && (!isStored || stored.stamp > request.Since) {
					addBlock(block)
				}
			}
			return nil
		}
		return wire.StatusShardBehind
	})
}

type recordedPosition struct {
	position Position
	content  []byte
}

// checkPositions records the current position, and compares it with an earlier one.
func (r *modelRun) checkPositions() {
	current := recordedPosition{r.volume.GetPosition(), r.versions[r.committedIndex]}
	r.positions = append(r.positions, current)
	earlier := r.positions[max(len(r.positions)-1<<(len(r.positions)%6), 0)]
	changes, err := r.volume.FindChangedBlocks(r.t.Context(), earlier.position)
	if errors.Is(err, ErrUnproven) && r.hasBulkLoads || !r.isSuccess(err) {
		return
	}
	getBlock := func(content []byte, block int) []byte {
		return content[min(block*blockSize, len(content)):min((block+1)*blockSize, len(content))]
	}
	for block := range maxModelSize / blockSize {
		if !changes.IncludesBlock(uint64(block)) && !bytes.Equal(getBlock(earlier.content, block), getBlock(current.content, block)) {
			r.t.Errorf("block %d differs between %+v and %+v, and is not listed", block, earlier.position, current.position)
		}
	}
}

func TestChangedBlocksAreOnlyTheWrittenOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockCount = 64
		cluster, limits := newModelCluster(t, 1, placement.Layout{GroupCount: 1, StripeBlockCount: 16, ShardCount: 2}), ComputeLimits(0)
		limits.InlinePayloadSize, limits.TransferBlockCount = 2*blockSize, 16
		manager := startManager(t, limits)
		v := cluster.openVolume(manager)
		writeBlocks := func(blocks ...uint64) {
			transaction := v.Begin()
			for _, block := range blocks {
				_, err := transaction.WriteAt(generateBytes(cluster.head.LSN<<8+block, blockSize), int64(block)*blockSize)
				require.NoError(t, err)
			}
			require.NoError(t, transaction.Commit())
		}
		expectChanges := func(since Position, expected ...uint64) {
			t.Helper()
			changes, err := v.FindChangedBlocks(t.Context(), since)
			require.NoError(t, err)
			var actual []uint64
			for changed := range changes.ListRanges() {
				actual = append(actual, blockset.Set{Range: changed}.ListBlocks()...)
			}
			require.Equal(t, expected, actual)
		}
		writeBlocks(blockset.Set{Range: blockset.Range{End: blockCount}}.ListBlocks()...)
		first := v.GetPosition()
		for range 3 * wire.MaxOwnershipCount {
			closeVolume(t, v)
			v = cluster.openVolume(manager)
		}
		require.Equal(t, first, v.GetPosition(), "position after opens that write nothing")

		writeBlocks(3)
		aboveCheckpoint := v.GetPosition()
		writeBlocks(20)
		cluster.update(func() { cluster.epoch++ })
		require.Error(t, v.Close(t.Context()), "close after a takeover")
		v = cluster.openVolume(manager)
		expectChanges(aboveCheckpoint, 20)

		// The chunks stay in the log while no batch succeeds.
		isResumed := make(chan struct{})
		cluster.update(func() { cluster.checkPart = func([]byte) error { <-isResumed; return nil } })
		scattered := []uint64{0, 15, 32, 47, blockCount}
		writeBlocks(scattered...)
		expected := slices.Sorted(slices.Values(append(scattered, 3, 20)))
		expectChanges(first, expected...)
		require.Positive(t, cluster.takeCallCounts()["ReadChunk"])
		close(isResumed)
		closeVolume(t, v)
		v = cluster.openVolume(manager)
		expectChanges(first, expected...)

		require.NoError(t, v.Delete(t.Context()))
		writeBlocks(0)
		_, err := v.FindChangedBlocks(t.Context(), first)
		require.ErrorIs(t, err, ErrUnproven)
		closeVolume(t, v)
	})
}
