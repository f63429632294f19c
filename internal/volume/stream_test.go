package volume

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/quorum"
)

// writeExclusively changes one byte in each block of content, in a transaction that stays open.
func writeExclusively(t *testing.T, v *Volume, content []byte) (transaction *Transaction, changed []byte) {
	changed = slices.Clone(content)
	for block := range slices.Chunk(changed, blockSize) {
		block[100]++
	}
	transaction = v.BeginExclusive()
	_, err := transaction.WriteAt(changed, 0)
	require.NoError(t, err)
	return transaction, changed
}

func TestRollbackRevertsCachedBlocks(t *testing.T) {
	runWithVolume(t, Limits{}, func(t *testing.T, cluster *modelCluster, v *Volume) {
		content := generateBytes(1, 3*blockSize)
		commitBytes(t, v, content, 0)
		cluster.takeCallCounts()
		transaction, _ := writeExclusively(t, v, content)
		transaction.Rollback()
		checkContent(t, v, content)
		checkCalls(t, cluster, map[string]int{})
	})
}

func TestReopenIgnoresCacheOfOpenTransaction(t *testing.T) {
	runWithVolume(t, Limits{}, func(t *testing.T, cluster *modelCluster, v *Volume) {
		content := generateBytes(1, 3*blockSize)
		commitBytes(t, v, content, 0)
		writeExclusively(t, v, content)
		closeVolume(t, v)
		checkContent(t, openTestVolume(t, cluster, v.manager), content)
	})
}

func TestSlowReadDoesNotReplaceUpdatedBlock(t *testing.T) {
	runWithVolume(t, Limits{}, func(t *testing.T, cluster *modelCluster, v *Volume) {
		content := generateBytes(1, blockSize)
		commitBytes(t, v, content, 0)
		closeVolume(t, v)
		v = takeOverVolume(t, cluster)
		cluster.replyLatency = time.Minute
		var reader sync.WaitGroup
		reader.Go(func() { checkContent(t, v, content) })
		synctest.Wait()
		cluster.update(func() { cluster.replyLatency = 0 })
		checkContent(t, v, content)
		transaction, changed := writeExclusively(t, v, content)
		reader.Wait()
		require.NoError(t, transaction.Commit())
		checkContent(t, v, changed)
	})
}

func TestStreamSurvivesEvictionAndFailedFetch(t *testing.T) {
	runWithVolume(t, Limits{}, func(t *testing.T, cluster *modelCluster, v *Volume) {
		content := generateBytes(1, 3*blockSize)
		commitBytes(t, v, content, 0)
		require.NoError(t, v.checkpointer.runCheckpoint(t.Context()))
		transaction, changed := writeExclusively(t, v, content)
		v.cache.Remove(v.getKey(1))
		actual := make([]byte, len(content))
		cluster.update(func() { cluster.failureRate = 1 })
		_, err := transaction.ReadAt(actual, 0)
		checkError(t, err, quorum.ErrUnavailable)
		cluster.update(func() { cluster.failureRate = 0 })
		_, err = transaction.ReadAt(actual, 0)
		require.NoError(t, err)
		require.Equal(t, changed, actual)
		require.NoError(t, transaction.Commit())
		checkContent(t, v, changed)
		checkContent(t, takeOverVolume(t, cluster), changed)
	})
}

func TestLargeCommitIsCachedWhileNoBlockIsProtected(t *testing.T) {
	runWithVolume(t, ComputeLimits(16<<20), func(t *testing.T, _ *modelCluster, v *Volume) {
		content := generateBytes(1, 2*v.cache.GetProbationBlockCount()*blockSize)
		commitBytes(t, v, content, 0)
		checkContent(t, v, content)
		require.Zero(t, v.counters.cacheMisses.Load())
	})
}
