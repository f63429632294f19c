package volume

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestOnlyDefaultCacheGrowsWithOpenVolumes(t *testing.T) {
	const volumeCount = 80
	for budget, expectedFactor := range map[int64]int{0: 2, DefaultMemoryBudget: 1} {
		synctest.Test(t, func(t *testing.T) {
			manager := NewManager(nil, Options{MemoryBudget: budget})
			t.Cleanup(manager.Close)
			cache, err := manager.getCache()
			require.NoError(t, err)
			initialCount := cache.CountUnprotectedBlocks()
			for range volumeCount {
				require.NoError(t, newModelCluster(t, 0, testLayout).openVolume(manager).Close(t.Context()))
			}
			require.Equal(t, initialCount, cache.CountUnprotectedBlocks(), "closed volumes do not count")
			for range volumeCount {
				openTestVolume(t, newModelCluster(t, 0, testLayout), manager)
			}
			require.Equal(t, expectedFactor*initialCount, cache.CountUnprotectedBlocks())
		})
	}
}
