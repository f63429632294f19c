package volume

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta/deltatest"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// These tests change content without a change of its checksum.

// shiftBytes changes content so that its delta has a copy.
func shiftBytes(content []byte) { copy(content[102:], content[100:][:500]) }

func TestTakeoverAppliesCopiesThatRestoreAChecksum(t *testing.T) {
	runWithVolume(t, Limits{}, func(t *testing.T, cluster *modelCluster, v *Volume) {
		original := generateBytes(1, blockSize)
		deltatest.SetCollidingFields(original[deltatest.FieldOffset:], 1)
		commitBytes(t, v, original, 0)
		require.NoError(t, v.checkpointer.runCheckpoint(t.Context()))
		shifted, expected := bytes.Clone(original), bytes.Clone(original)
		shiftBytes(shifted)
		deltatest.SetCollidingFields(expected[deltatest.FieldOffset:], 2)
		commitBytes(t, v, shifted, 0)
		commitBytes(t, v, expected, 0)

		successor := takeOverVolume(t, cluster)
		checkContent(t, successor, expected)
		closeVolume(t, successor)
		checkContent(t, takeOverVolume(t, cluster), expected)
	})
}

// buildHistory returns the changes between versions, whose indexes are their LSNs.
func buildHistory(t *testing.T, versions [][]byte) (changes history) {
	for lsn := len(versions) - 1; lsn > 0; lsn-- {
		block, _, err := delta.ParseBlock(delta.AppendDifferenceWithCopies(nil, 0, delta.ComputeChecksum(0, 0, versions[lsn]), versions[lsn-1], versions[lsn]))
		require.NoError(t, err)
		changes = append(changes, &change{Block: block, lsn: uint64(lsn)})
	}
	require.True(t, changes.hasCopies())
	return changes
}

func TestBlockIsBuiltOnEveryVersionOfAnUnfinishedBatch(t *testing.T) {
	versions := [][]byte{generateBytes(1, blockSize)}
	for step, value := range []uint16{1, 2, 1, 3, 3, 4, 5} {
		next := bytes.Clone(versions[step])
		if deltatest.SetCollidingFields(next[deltatest.FieldOffset:], value); step%4 == 0 {
			shiftBytes(next)
		}
		versions = append(versions, next)
	}
	changes, lastLSN := buildHistory(t, versions), uint64(len(versions)-1)
	for lsn, content := range versions {
		for _, bounds := range [][2]uint64{{uint64(lsn), uint64(lsn)}, {0, uint64(lsn)}, {0, lastLSN}} {
			result := make([]byte, blockSize)
			require.True(t, changes.buildBlock(result, replicaBlock{content, delta.ComputeChecksum(0, 0, content), bounds[0], bounds[1]}, 0), "LSN %d in %v", lsn, bounds)
			require.Equal(t, versions[lastLSN], result, "LSN %d in %v", lsn, bounds)
		}
	}
}

// The second commit undoes all of the first but its change of the fields, so the last version has the checksum of the first.
func TestBlockOfAnUnfinishedBatchIsIdentifiedByEarlierValues(t *testing.T) {
	original := generateBytes(1, blockSize)
	deltatest.SetCollidingFields(original[deltatest.FieldOffset:], 1)
	expected := bytes.Clone(original)
	deltatest.SetCollidingFields(expected[deltatest.FieldOffset:], 2)
	shifted := bytes.Clone(expected)
	shiftBytes(shifted)
	versions := [][]byte{original, shifted, expected}
	for lsn, content := range versions {
		result := make([]byte, blockSize)
		require.True(t, buildHistory(t, versions).buildBlock(result, replicaBlock{content, delta.ComputeChecksum(0, 0, content), 0, 2}, 0), "LSN %d", lsn)
		require.Equal(t, expected, result)
	}
}

const firstFieldValue, secondFieldValue = deltatest.FieldOffset + 4, deltatest.FieldOffset + deltatest.FieldSize - 4

// buildExchange returns a delta that exchanges two fields by copies, so a second application restores the checksum, but not the content.
// stored may be the block before or after it.
func buildExchange() (changes history, stored replicaBlock) {
	previous := generateBytes(1, blockSize)
	deltatest.SetCollidingFields(previous[deltatest.FieldOffset:], 1)
	checksum := delta.ComputeChecksum(0, 0, previous)
	ranges := []byte{0, 1}
	for _, field := range []uint64{firstFieldValue, 0, 4, secondFieldValue, secondFieldValue - firstFieldValue - 4, 0, 4, firstFieldValue} {
		ranges = binary.AppendUvarint(ranges, field)
	}
	return history{{Block: delta.Block{Checksum: checksum, Ranges: ranges}, lsn: 1}}, replicaBlock{previous, checksum, 0, 1}
}

func TestBlockOfAnUncertainVersionIsRefused(t *testing.T) {
	changes, stored := buildExchange()
	result := make([]byte, blockSize)
	require.False(t, changes.buildBlock(result, stored, 0))
	stored.maxLSN = 0
	require.True(t, changes.buildBlock(result, stored, 0))
	require.Equal(t, stored.content[secondFieldValue:][:4], result[firstFieldValue:][:4])
}

func TestKnownBugChosenRowsMakeABlockUnreadable(t *testing.T) {
	var err error
	if changes, stored := buildExchange(); !changes.buildBlock(make([]byte, blockSize), stored, 0) {
		err = ErrCorrupt
	}
	knownbug.ExpectFailure(t, "a read cannot tell which version an unfinished batch has left in a block", err)
}

// collidingOffset is that of the fields of generateCollidingBlocks.
const collidingOffset = blockSize + deltatest.FieldOffset

// generateCollidingBlocks returns size bytes on whose value neither the checksum of block 1 nor that of their whole deltas depends.
// A run of zeros shortens the delta of block 0, so that the payload has the content of block 1 at a multiple of 1,024, the period of XXH3.
func generateCollidingBlocks(size int, value uint16) []byte {
	content := generateBytes(1, size)
	deltatest.SetCollidingFields(content[collidingOffset:], value)
	for zeroCount := 100; ; zeroCount++ {
		clear(content[:zeroCount])
		payload := delta.AppendWholeBlock([]byte{byte(wire.RecordDeltas)}, 0, 0, content[:blockSize])
		if len(delta.AppendWholeBlock(payload, 1, 0, content[blockSize:][:blockSize]))%1024 == 0 {
			return content
		}
	}
}

func TestCommitReplacesAnEarlyChunkWithTheSameChecksum(t *testing.T) {
	runWithVolume(t, getPreuploadLimits(), func(t *testing.T, cluster *modelCluster, v *Volume) {
		cluster.update(func() { cluster.checkPart = func([]byte) error { return wire.StatusOverloaded } })
		transaction, _ := beginLargeTransaction(t, cluster, v, generateCollidingBlocks(largeTransactionSize, 1))
		expected := generateCollidingBlocks(largeTransactionSize, 2)
		_, err := transaction.WriteAt(expected[collidingOffset:][:deltatest.FieldSize], collidingOffset)
		require.NoError(t, err)
		require.NoError(t, transaction.Commit())
		checkContent(t, takeOverVolume(t, cluster), expected)
	})
}

// The spill file keeps the block that the transaction has since changed in memory.
func TestCheckpointIgnoresAnOlderSpilledBlockWithTheSameChecksum(t *testing.T) {
	runWithVolume(t, getPreuploadLimits(), func(t *testing.T, cluster *modelCluster, v *Volume) {
		expected := generateCollidingBlocks(largeTransactionSize, 2)
		transaction, _ := beginLargeTransaction(t, cluster, v, expected)
		_, err := v.committer.dirtyBlocks.spill.file.WriteAt(generateCollidingBlocks(2*blockSize, 1), 0)
		require.NoError(t, err)
		require.NoError(t, transaction.Commit())
		closeVolume(t, v)
		checkContent(t, takeOverVolume(t, cluster), expected)
	})
}

// After a restore of all disks, two owners can have the same epoch, and commit at the same LSN after the same checksum.
func TestFirstPayloadsOfTwoOwnersHaveDifferentChecksums(t *testing.T) {
	var checksums [2]uint64
	for index := range checksums {
		runWithVolume(t, Limits{}, func(t *testing.T, cluster *modelCluster, v *Volume) {
			cluster.update(func() { cluster.nonceCount = uint64(index) << 32 })
			commitBytes(t, v, generateCollidingBlocks(3*blockSize, uint16(index)), 0)
			cluster.update(func() { checksums[index] = wire.ComputeChunkChecksum(cluster.records[len(cluster.records)-1].Payload) })
		})
	}
	require.NotEqual(t, checksums[0], checksums[1])
}
