package shardstore

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRunFilterSelectsEveryRunWithADelta(t *testing.T) {
	const slotCount, deltaCount, queryCount = 32768, 190, 200
	random := rand.New(rand.NewPCG(1, 2))
	var filter runFilter
	var runs []*run
	for len(runs) < 3*runsPerFilterPage+1 {
		added := &run{}
		for _, index := range slices.Sorted(slices.Values(random.Perm(slotCount)[:deltaCount])) {
			added.index = append(added.index, runElement{slot: slot(index)})
		}
		runs = append(runs, added)
		filter.addRuns(runs)
		for size := range slot(MaxPointReadBlockCount + 1) {
			first := runs[random.IntN(len(runs))].index[random.IntN(deltaCount)].slot
			blocks := span{first - min(first, size), first + 1}
			require.Equal(t, newOverlay(runs, blocks), newOverlay(filter.selectRuns(runs, blocks), blocks), "%d runs, slots %v", len(runs), blocks)
		}
	}
	selectedCount := 0
	for index := range slot(queryCount) {
		selectedCount += len(filter.selectRuns(runs, span{index, index + 1}))
	}
	require.Less(t, selectedCount, queryCount*len(runs)/25)
}
