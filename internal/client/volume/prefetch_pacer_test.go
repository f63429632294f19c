package volume

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLargePrefetchIsPacedBesideCommits(t *testing.T) {
	runWithColdVolumes(t, func(t *testing.T, openVolume func(Limits) *Volume) {
		const replyLatency, measuredRoundTripCount = 10 * time.Millisecond, 200
		// countPrefetches returns the speculative requests in measuredRoundTripCount round trips from the first one.
		countPrefetches := func(extentCount int, commitsPerMiss int64) uint64 {
			limits := ComputeLimits(DefaultMemoryBudget)
			limits.TransferBlockCount = coldBlockCount / extentCount
			v := openVolume(limits)
			v.session.(*modelSession).replyLatency = replyLatency
			var commitCount int64
			v.manager.readAhead.GetCommitCount = func() int64 {
				commitCount += commitsPerMiss
				return commitCount
			}
			var prefetchCount uint64
			startTime := time.Now()
			for _, block := range listRandomBlocks(coldBlockCount, coldBlockCount) {
				_, err := v.ReadAt(make([]byte, blockSize), int64(block)*blockSize)
				require.NoError(t, err)
				status := v.GetStatus()
				if prefetchCount = status.FetchCount - status.CacheMissCount; prefetchCount == 0 {
					startTime = time.Now()
				} else if time.Since(startTime) >= measuredRoundTripCount*replyLatency {
					break
				}
			}
			closeVolume(t, v)
			return prefetchCount
		}
		require.InDelta(t, measuredRoundTripCount/(1+prefetchPauseFactor), countPrefetches(128, 200), 5, "200 commits per miss")
		require.InDelta(t, 128, countPrefetches(128, 2), 5, "2 commits per miss")
		require.InDelta(t, maxAwaitedExtentCount, countPrefetches(maxAwaitedExtentCount, 200), 5, "a small working set")
	})
}
