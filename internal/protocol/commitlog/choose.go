package commitlog

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// chooseEntries returns one entry for each LSN of copies, which are in order of LSN and then of descending epoch.
//
// Records under one epoch differ only if the owner's process was cloned. At most one of them had a
// quorum: the one that has a successor, or at the end of the log the one with the most copies.
func chooseEntries(copies []wire.LogEntry) (chosen []wire.LogEntry, rivalCopyCount int) {
	for len(copies) > 0 {
		firstIndex, _ := findEntry(copies, copies[len(copies)-1].Record.LSN)
		highestEpoch := copies[firstIndex].Epoch
		candidates := slices.DeleteFunc(copies[firstIndex:], func(entry wire.LogEntry) bool { return entry.Epoch < highestEpoch })
		getScore := func(entry wire.LogEntry) int {
			if len(chosen) > 0 && chosen[len(chosen)-1].Record.PreviousChecksum == entry.Record.Checksum {
				return len(candidates)
			}
			return countCopies(candidates, entry)
		}
		best := slices.MaxFunc(candidates, func(left, right wire.LogEntry) int { return getScore(left) - getScore(right) })
		if len(chosen) == 0 {
			rivalCopyCount = len(candidates) - countCopies(candidates, best)
		}
		chosen, copies = append(chosen, best), copies[:firstIndex]
	}
	slices.Reverse(chosen)
	return chosen, rivalCopyCount
}

func countCopies(entries []wire.LogEntry, target wire.LogEntry) (count int) {
	for index := range entries {
		if entries[index].Record.Checksum == target.Record.Checksum {
			count++
		}
	}
	return count
}
