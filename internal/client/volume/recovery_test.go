package volume

import (
	"testing"
	"testing/synctest"
)

func TestCheckpointResolvesRecoveredCopiesInFewReads(t *testing.T) {
	const blockCount = 200
	runWithVolume(t, Limits{}, func(t *testing.T, cluster *modelCluster, v *Volume) {
		content := generateBytes(1, blockCount*blockSize)
		commitBytes(t, v, content, 0)
		checkError(t, v.checkpointer.runCheckpoint(t.Context()), nil)
		for offset := 0; offset < len(content); offset += blockSize {
			copy(content[offset+102:], content[offset+100:][:500])
			commitBytes(t, v, content[offset:][:blockSize], int64(offset))
		}
		closeVolume(t, takeOverVolume(t, cluster))
		if readCount := cluster.takeCallCounts()["ReadBlocks"]; readCount == 0 || readCount > blockCount/20 {
			t.Errorf("the checkpoint took %d reads, expected 1 to %d", readCount, blockCount/20)
		}
		checkContent(t, takeOverVolume(t, cluster), content)
	})
}

func TestRecoveredMemtableOfUsualSizeStartsNoCheckpoint(t *testing.T) {
	limits := ComputeLimits(DefaultMemoryBudget)
	recoveredSize := limits.CheckpointSize * 4 / 3
	limits.CheckpointSize *= 3
	runWithVolume(t, limits, func(t *testing.T, cluster *modelCluster, v *Volume) {
		for seed := uint64(0); v.GetStatus().MemtableSize < recoveredSize; seed++ {
			commitBytes(t, v, generateBytes(seed, 8*blockSize), 0)
		}
		for range 4 {
			v = cluster.openVolume(startManager(t, ComputeLimits(DefaultMemoryBudget)))
			defer v.Close(t.Context()) //nolint:errcheck // The next open fences it.
			synctest.Wait()
			if count := v.GetStatus().CheckpointCount; count != 0 {
				t.Fatalf("%d checkpoints followed the open, expected 0", count)
			}
		}
	})
}
