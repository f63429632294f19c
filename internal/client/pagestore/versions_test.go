package pagestore

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func (a *slotArray) countUsedSlots() int {
	return int(a.slotCount) - len(a.freeMemorySlots) - len(a.freeSpillSlots)
}

// The model keeps a whole copy of the database for each snapshot.
func TestSnapshotsMatchCopies(t *testing.T) {
	const blockCount, maxSnapshotCount = 12, 6
	random := rand.New(rand.NewPCG(1, 0))
	versions, latest, latestNumber := NewVersions(t.TempDir), make([]byte, blockCount*blockSize), uint64(0)
	defer versions.DropUnusedVersions(nil)
	copies, committed := map[uint64][]byte{}, slices.Clone(latest)
	changeSnapshots := func() {
		if numbers := slices.Sorted(maps.Keys(copies)); len(numbers) > random.IntN(2*maxSnapshotCount) {
			delete(copies, numbers[random.IntN(len(numbers))])
		} else if random.IntN(3) == 0 {
			copies[latestNumber] = committed
		}
		versions.DropUnusedVersions(append(slices.Collect(maps.Keys(copies)), latestNumber))
		for number, expected := range copies {
			start := random.IntN(len(latest))
			data := slices.Clone(latest[start:])
			_, err := versions.RevertBytes(number, data, int64(start))
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected[start:], data), "snapshot %d differs after commit %d", number, latestNumber)
		}
	}
	for range 2000 {
		changedBlocks := random.Perm(blockCount)[:random.IntN(4)]
		for _, blockIndex := range slices.Repeat(changedBlocks, 2) {
			require.NoError(t, versions.SaveBlock(latestNumber+1, uint32(blockIndex), latest[blockIndex*blockSize:][:blockSize]))
		}
		changeSnapshots()
		if random.IntN(10) == 0 {
			versions.DropFailedCommit(latestNumber + 1)
		} else {
			for _, blockIndex := range changedBlocks {
				copy(latest[blockIndex*blockSize:], bytes.Repeat([]byte{byte(random.Uint32())}, blockSize))
			}
			changeSnapshots()
			latestNumber, committed = latestNumber+1, slices.Clone(latest)
		}
		changeSnapshots()
		require.LessOrEqual(t, versions.slots.countUsedSlots(), len(copies)*blockCount)
	}
}

func TestOverlappingSnapshotsDoNotKeepSpillFile(t *testing.T) {
	versions, content := NewVersions(t.TempDir), make([]byte, blockSize)
	defer versions.DropUnusedVersions(nil)
	for blockIndex := range uint32(2 * maxBufferChunkCount * chunkSize / blockSize) {
		require.NoError(t, versions.SaveBlock(1, blockIndex, content))
	}
	require.NotNil(t, versions.slots.buffer.spill)
	for number := uint64(2); number < 4; number++ {
		require.NoError(t, versions.SaveBlock(number, 0, content))
		versions.DropUnusedVersions([]uint64{number - 1, number})
		require.Equal(t, 1, versions.slots.countUsedSlots())
	}
	require.Nil(t, versions.slots.buffer.spill)
}
