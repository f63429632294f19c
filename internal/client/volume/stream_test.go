package volume

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
)

func TestStreamSurvivesEvictionAndFailedFetch(t *testing.T) {
	runWithVolume(t, Limits{}, func(t *testing.T, cluster *modelCluster, v *Volume) {
		content := generateBytes(1, 3*blockSize)
		commitBytes(t, v, content, 0)
		require.NoError(t, v.checkpointer.runCheckpoint(t.Context()))
		changed := slices.Clone(content)
		for block := range slices.Chunk(changed, blockSize) {
			block[100]++
		}
		transaction := v.Begin()
		_, err := transaction.WriteAt(changed, 0)
		require.NoError(t, err)
		v.state.cache.Remove(v.state.getKey(1))
		actual := make([]byte, len(content))
		cluster.update(func() { cluster.failureRate = 1 })
		_, err = transaction.ReadAt(actual, 0)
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
		content := generateBytes(1, 2*v.state.cache.GetProbationBlockCount()*blockSize)
		commitBytes(t, v, content, 0)
		checkContent(t, v, content)
		require.Zero(t, v.counters.cacheMisses.Load())
	})
}

func TestDecodedChangesRetainNoPayload(t *testing.T) {
	runWithVolume(t, ComputeLimits(DefaultMemoryBudget), func(t *testing.T, _ *modelCluster, v *Volume) {
		content := generateBytes(1, (maxRetainedChangeCount+1)*blockSize)
		commitBytes(t, v, content, 0)
		for _, blockCount := range []int{3, maxRetainedChangeCount + 1} {
			for block := range slices.Chunk(content[:blockCount*blockSize], blockSize) {
				block[0]++
			}
			commitBytes(t, v, content, 0)
			require.Equal(t, make([]change, cap(v.committer.decodedChanges)), v.committer.decodedChanges[:cap(v.committer.decodedChanges)])
		}
		checkContent(t, v, content)
	})
}
