package volume

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Each small commit gives the next transaction a new LSN. No timer fires.
func TestCommitsBetweenRollbacksFreeDiscardedChunks(t *testing.T) {
	runWithVolume(t, getPreuploadLimits(), func(t *testing.T, cluster *modelCluster, v *Volume) {
		for seed := range uint64(3) {
			transaction, chunkCount := beginLargeTransaction(t, cluster, v, generateBytes(seed, largeTransactionSize))
			if chunkCount == 0 {
				t.Fatalf("transaction %d uploaded no chunk", seed)
			}
			transaction.Rollback()
			commitBytes(t, v, []byte{byte(seed + 1)}, 0)
			synctest.Wait()
			if count := len(cluster.chunks); count > 0 {
				t.Fatalf("%d chunks remain after commit %d, expected 0", count, seed)
			}
		}
	})
}

// ROLLBACK TO ends in this way.
func TestSmallCommitFreesTheChunksOfItsTransaction(t *testing.T) {
	runWithVolume(t, getPreuploadLimits(), func(t *testing.T, cluster *modelCluster, v *Volume) {
		transaction, chunkCount := beginLargeTransaction(t, cluster, v, generateBytes(1, largeTransactionSize))
		if err := errors.Join(transaction.Truncate(blockSize), transaction.Commit()); err != nil || chunkCount == 0 {
			t.Fatalf("the transaction uploaded %d chunks and ended with %v, expected some and no error", chunkCount, err)
		}
		synctest.Wait()
		if count := len(cluster.chunks); count > 0 {
			t.Fatalf("%d chunks remain after the commit, expected 0", count)
		}
	})
}

func TestDiscardedChunksDelayEarlyUploadsUntilCheckpoint(t *testing.T) {
	runWithVolume(t, getPreuploadLimits(), func(t *testing.T, cluster *modelCluster, v *Volume) {
		cluster.update(func() { cluster.checkPart = func([]byte) error { return wire.StatusOverloaded } })
		for seed := range uint64(3) {
			transaction, chunkCount := beginLargeTransaction(t, cluster, v, generateBytes(seed, largeTransactionSize))
			if (chunkCount > 0) != (seed == 0) {
				t.Errorf("transaction %d uploaded %d chunks, expected chunks only from the first", seed, chunkCount)
			}
			transaction.Rollback()
			commitBytes(t, v, []byte{byte(seed + 1)}, 0)
		}
	})
}
