package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSpeculationBudgetBoundsTheRateAndTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds = 10
		countBlocks := func(blockCount, rangeCount int) (total int) {
			var budget SpeculationBudget
			for end := time.Now().Add(seconds * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
				for ; budget.TryStartRead(blockCount, rangeCount); total += blockCount {
					budget.FinishRead()
				}
			}
			return total / seconds
		}
		require.InEpsilon(t, 128<<20/4096, countBlocks(256, 1), 0.05, "blocks per second in extents")
		require.InEpsilon(t, 4096, countBlocks(64, 64), 0.05, "scattered blocks per second")

		var budget SpeculationBudget
		for range maxSpeculativeCount {
			require.True(t, budget.TryStartRead(1, 1))
		}
		require.False(t, budget.TryStartRead(1, 1))
		budget.FinishRead()
		require.True(t, budget.TryStartRead(1, 1))
	})
}
