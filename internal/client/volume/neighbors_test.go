package volume

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const coldBlockCount = 8192

// These repeat the limits of package readahead.
const (
	minScanReadCount      = 4
	minNeighborMissCount  = 16
	maxAwaitedExtentCount = 64
	listedBlockCost       = 2
	prefetchPauseFactor   = 7
)

// disableNeighbors exhausts the rate limit of v's process.
func disableNeighbors(v *Volume) { v.manager.readAhead.NeighborLimiter = rate.NewLimiter(0, 0) }

// runWithColdVolumes gives test a function that opens a volume of coldBlockCount blocks in a new process.
func runWithColdVolumes(t *testing.T, test func(t *testing.T, openVolume func(Limits) *Volume)) {
	runWithColdContent(t, generateBytes(1, coldBlockCount*blockSize), test)
}

func runWithColdContent(t *testing.T, content []byte, test func(t *testing.T, openVolume func(Limits) *Volume)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newModelCluster(t, 0, placement.Layout{GroupCount: 1, StripeBlockCount: 1024, ShardCount: 4})
		openVolume := func(limits Limits) *Volume { return openTestVolume(t, cluster, startManager(t, limits)) }
		v := openVolume(Limits{})
		commitBytes(t, v, content, 0)
		closeVolume(t, v)
		test(t, openVolume)
	})
}

func listRandomBlocks(count, blockCount int) []int {
	return rand.New(rand.NewPCG(1, 1)).Perm(blockCount)[:count]
}

func readRandomBlocks(t *testing.T, v *Volume, readCount, blockCount int) Status {
	for _, block := range listRandomBlocks(readCount, blockCount) {
		_, err := v.ReadAt(make([]byte, blockSize), int64(block)*blockSize)
		require.NoError(t, err)
		synctest.Wait()
	}
	return v.GetStatus()
}

func TestNeighborsAreFetchedWithinLimits(t *testing.T) {
	runWithColdVolumes(t, func(t *testing.T, openVolume func(Limits) *Volume) {
		status := readRandomBlocks(t, openVolume(Limits{}), 300, 3000)
		require.Less(t, status.FetchCount, uint64(70), "300 of 3,000 adjacent blocks")

		status = readRandomBlocks(t, openVolume(Limits{}), minNeighborMissCount-1, 3000)
		require.EqualValues(t, minNeighborMissCount-1, status.FetchedBlockCount, "one query")

		status = readRandomBlocks(t, openVolume(Limits{}), 40, coldBlockCount)
		require.EqualValues(t, 40, status.FetchedBlockCount, "fewer than two misses per extent")

		status = readRandomBlocks(t, openVolume(Limits{}), 60, coldBlockCount)
		require.LessOrEqual(t, status.FetchCount-status.CacheMissCount, status.CacheMissCount/2, "at most one extent for two misses")

		v := openVolume(Limits{})
		v.manager.readAhead.NeighborLimiter = rate.NewLimiter(1, 512)
		status = readRandomBlocks(t, v, 300, coldBlockCount)
		require.Equal(t, status.CacheMissCount+2, status.FetchCount, "the limit of the process")

		v = openVolume(ComputeLimits(4 << 20))
		initial := readRandomBlocks(t, v, coldBlockCount, coldBlockCount)
		status = readRandomBlocks(t, v, 1000, coldBlockCount)
		require.Equal(t, status.CacheMissCount-initial.CacheMissCount, status.FetchCount-initial.FetchCount, "a full cache")
	})
}

func TestTakeoverFetchesRecentlyChangedBlocks(t *testing.T) {
	runWithColdVolumes(t, func(t *testing.T, openVolume func(Limits) *Volume) {
		const hotBlockCount = 300
		limits := ComputeLimits(DefaultMemoryBudget)
		limits.TransferBlockCount = 1 // No miss has neighbors.
		previous := openVolume(limits)
		for _, block := range listRandomBlocks(hotBlockCount, coldBlockCount) {
			commitBytes(t, previous, []byte("changed"), int64(block)*blockSize)
		}
		status := readRandomBlocks(t, openVolume(limits), 3, coldBlockCount)
		require.EqualValues(t, 3, status.FetchCount, "one query")

		status = readRandomBlocks(t, openVolume(limits), hotBlockCount, coldBlockCount)
		require.EqualValues(t, minNeighborMissCount, status.CacheMissCount)
		require.LessOrEqual(t, status.FetchCount, uint64(minNeighborMissCount+8), "two requests for each shard")

		v := openVolume(limits)
		v.manager.readAhead.NeighborLimiter = rate.NewLimiter(1, wire.MaxListedBlockCount*listedBlockCost)
		status = readRandomBlocks(t, v, minNeighborMissCount, coldBlockCount)
		require.EqualValues(t, minNeighborMissCount+wire.MaxListedBlockCount, status.FetchedBlockCount, "the limit of the process")
	})
}
