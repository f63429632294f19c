package commitlog

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// chooseEntries returns one entry for each LSN of logs, from those with the highest epoch.
//
// Of different records under one epoch it chooses the one that has a successor. Without such a record the
// LSN is in disputes, and its entry is the one with the most copies, which is only a proposal.
func chooseEntries(logs []wire.LogPage) (chosen []wire.LogEntry, disputes []Dispute) {
	remaining, maxCount := make([][]wire.LogEntry, len(logs)), 0
	for index := range logs {
		remaining[index], maxCount = logs[index].Entries, max(maxCount, len(logs[index].Entries))
	}
	chosen = make([]wire.LogEntry, 0, maxCount)
	for candidates := takeCandidates(remaining, nil); len(candidates) > 0; candidates = takeCandidates(remaining, candidates) {
		best := candidates[0]
		if countCopies(candidates, best) < len(candidates) || isMarker(best) {
			hasSuccessor := func(entry wire.LogEntry) bool {
				return len(chosen) > 0 && chosen[len(chosen)-1].Record.PreviousChecksum == entry.Record.Checksum
			}
			if index := slices.IndexFunc(candidates, hasSuccessor); index >= 0 {
				best = candidates[index]
			} else {
				dispute := Dispute{candidates: slices.Clone(candidates)}
				best, disputes = dispute.proposeEntry(), append(disputes, dispute)
			}
		}
		chosen = append(chosen, best)
	}
	slices.Reverse(chosen)
	return chosen, disputes
}

// takeCandidates removes the entries with the highest LSN from logs, and returns those with the highest epoch in the memory of buffer.
func takeCandidates(logs [][]wire.LogEntry, buffer []wire.LogEntry) []wire.LogEntry {
	var lsn uint64
	for _, entries := range logs {
		if len(entries) > 0 {
			lsn = max(lsn, entries[len(entries)-1].Record.LSN)
		}
	}
	candidates := buffer[:0]
	for index, entries := range logs {
		if len(entries) == 0 || entries[len(entries)-1].Record.LSN != lsn {
			continue
		}
		last := &entries[len(entries)-1]
		if logs[index] = entries[:len(entries)-1]; len(candidates) == 0 || last.Epoch > candidates[0].Epoch {
			candidates = append(candidates[:0], *last)
		} else if last.Epoch == candidates[0].Epoch {
			candidates = append(candidates, *last)
		}
	}
	return candidates
}

func countCopies(entries []wire.LogEntry, target wire.LogEntry) (count int) {
	for index := range entries {
		if entries[index].Record.Checksum == target.Record.Checksum {
			count++
		}
	}
	return count
}
