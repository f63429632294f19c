package volume

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/pumice-fleetworks/picket/test/knownbug"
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
		}
		var violation error
		if count := len(cluster.chunks); count > 0 {
			violation = fmt.Errorf("%d chunks remain, expected 0", count)
		}
		knownbug.ExpectFailure(t, "discarded chunks start no checkpoint", violation)
	})
}
