package volume

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// refusingSession stands for nodes whose budget for speculative reads is used up until endTime.
type refusingSession struct {
	session
	endTime time.Time
}

func (s refusingSession) ReadBlocks(ctx context.Context, read quorum.BlockRead, verify func(*wire.BlockRange) error) error {
	if read.IsSpeculative && time.Now().Before(s.endTime) {
		return wire.StatusOverloaded
	}
	return s.session.ReadBlocks(ctx, read, verify)
}

func TestWarmupNeedsHotBlocksAndOutlastsRefusals(t *testing.T) {
	runWithColdVolumes(t, func(t *testing.T, openVolume func(Limits) *Volume) {
		const hotBlockCount, readCount = 300, 100
		limits := ComputeLimits(DefaultMemoryBudget)
		limits.TransferBlockCount = 1 // No miss has neighbors.
		previous, blocks := openVolume(limits), listRandomBlocks(hotBlockCount+readCount, coldBlockCount)
		for _, block := range blocks[readCount:] {
			commitBytes(t, previous, []byte("changed"), int64(block)*blockSize)
		}
		require.EqualValues(t, readCount, readRandomBlocks(t, openVolume(limits), readCount, coldBlockCount).FetchedBlockCount, "blocks for reads of others")

		v := openVolume(limits)
		v.session = refusingSession{v.session, time.Now().Add(timing.SpeculativeRetryDelay)}
		countMisses := func(blocks []int) uint64 {
			for _, block := range blocks {
				_, err := v.ReadAt(make([]byte, blockSize), int64(block)*blockSize)
				require.NoError(t, err)
				synctest.Wait()
			}
			return v.GetStatus().CacheMissCount
		}
		const refusedCount = 2 * minNeighborMissCount
		require.EqualValues(t, refusedCount, countMisses(blocks[readCount:][:refusedCount]), "misses while the nodes refuse")
		time.Sleep(timing.SpeculativeRetryDelay)
		require.EqualValues(t, refusedCount+1, countMisses(blocks[readCount:]), "misses in all")
	})
}
