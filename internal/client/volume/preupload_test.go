package volume

import (
	"testing"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const largeTransactionSize = 40 * stripeSize

func getPreuploadLimits() Limits {
	limits := ComputeLimits(1 << 20)
	limits.TransferBlockCount = 8
	return limits
}

// beginLargeTransaction returns an open transaction with content, and the number of chunks that it has uploaded.
func beginLargeTransaction(t *testing.T, cluster *modelCluster, v *Volume, content []byte) (transaction *Transaction, chunkCount int) {
	t.Helper()
	transaction = v.Begin()
	t.Cleanup(transaction.Rollback)
	if _, err := transaction.WriteAt(content, 0); err != nil {
		t.Fatal(err)
	}
	v.committer.dirtyBlocks.preuploader.uploads.Wait()
	return transaction, cluster.takeCallCounts()["WriteChunk"]
}

func TestCommitReplacesOnlyOutdatedEarlyChunks(t *testing.T) {
	runWithVolume(t, getPreuploadLimits(), func(t *testing.T, cluster *modelCluster, v *Volume) {
		cluster.update(func() { cluster.checkPart = func([]byte) error { return wire.StatusOverloaded } })
		content := generateBytes(1, largeTransactionSize)
		transaction, earlyCount := beginLargeTransaction(t, cluster, v, content)
		const truncatedSize = largeTransactionSize - 10*stripeSize - 3*blockSize
		content[stripeSize]++
		if _, err := transaction.WriteAt(content[stripeSize:][:1], stripeSize); err != nil {
			t.Fatal(err)
		}
		v.committer.dirtyBlocks.preuploader.uploads.Wait() // The write may have spilled more blocks.
		cluster.takeCallCounts()
		if err := transaction.Truncate(truncatedSize); err != nil {
			t.Fatal(err)
		}
		if err := transaction.Commit(); err != nil {
			t.Fatal(err)
		}
		if lateCount := cluster.takeCallCounts()["WriteChunk"]; earlyCount == 0 || lateCount != 2 {
			t.Errorf("%d chunks precede the commit and %d are part of it, expected some and 2", earlyCount, lateCount)
		}
		checkContent(t, takeOverVolume(t, cluster), content[:truncatedSize])
	})
}

func TestRepeatedRollbacksLeaveTheChunksOfOneTransaction(t *testing.T) {
	runWithVolume(t, getPreuploadLimits(), func(t *testing.T, cluster *modelCluster, v *Volume) {
		for seed := range uint64(3) {
			transaction, chunkCount := beginLargeTransaction(t, cluster, v, generateBytes(seed, largeTransactionSize))
			if (chunkCount > 0) != (seed == 0) {
				t.Errorf("transaction %d uploaded %d chunks, expected chunks only from the first", seed, chunkCount)
			}
			transaction.Rollback()
		}
		commitBytes(t, v, []byte{1}, 0)
		closeVolume(t, v)
		if count := len(cluster.chunks); count > 0 {
			t.Errorf("%d chunks remain after a checkpoint", count)
		}
	})
}

func TestCheckpointDownloadsOnlyChunksThatDifferFromTheSpillFile(t *testing.T) {
	runWithVolume(t, getPreuploadLimits(), func(t *testing.T, cluster *modelCluster, v *Volume) {
		content := generateBytes(1, largeTransactionSize)
		transaction, _ := beginLargeTransaction(t, cluster, v, content)
		if _, err := v.committer.dirtyBlocks.spill.file.WriteAt([]byte{^content[0]}, 0); err != nil {
			t.Fatal(err)
		}
		expectedCount := 1 + len(v.committer.dirtyBlocks.buffered)/v.manager.limits.TransferBlockCount
		if err := transaction.Commit(); err != nil {
			t.Fatal(err)
		}
		closeVolume(t, v)
		if count := cluster.takeCallCounts()["ReadChunk"]; count != expectedCount {
			t.Errorf("the checkpoint downloaded %d chunks, expected %d", count, expectedCount)
		}
		checkContent(t, takeOverVolume(t, cluster), content)
	})
}

func TestDropCacheMakesReadsFetchAgain(t *testing.T) {
	runWithVolume(t, Limits{}, func(t *testing.T, cluster *modelCluster, v *Volume) {
		content := generateBytes(1, headBlockCount*blockSize)
		commitBytes(t, v, content, 0)
		if err := v.checkpointer.runCheckpoint(t.Context()); err != nil {
			t.Fatal(err)
		}
		cluster.takeCallCounts()
		v.DropCache()
		checkContent(t, v, content)
		checkCalls(t, cluster, map[string]int{"ReadBlocks": 1})
	})
}
