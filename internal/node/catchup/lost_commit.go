package catchup

import (
	"maps"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Restored disks can lack writes that no node had reported. A holder of those that returns later has an ordinary history position.
//
// Invariant: a catch-up at a generation finds every commit of the earlier ones. A disk whose position precedes that
// generation has only such commits. If it proves one beyond the log that the catch-up has found, the group has lost it.

// LogEnds is what a catch-up has found.
type LogEnds struct {
	Generation uint64
	// LSNs has the last record of each database that exists, and whose log ends in its home group.
	LSNs map[string]uint64
}

// NewLogEnds takes the merged home states of sources that intersect every quorum before generation.
func NewLogEnds(generation uint64, states []wire.LockState) LogEnds {
	ends := LogEnds{generation, make(map[string]uint64, len(states))}
	for _, state := range states {
		// The log of a name without a database can skip LSNs.
		if state.Last.Exists && state.Last.Next == placement.HomeGroup {
			ends.LSNs[state.Name] = state.Last.LSN
		}
	}
	return ends
}

// InitialCommits has, by database, the highest LSN that a disk proves to be committed at the start of a process.
type InitialCommits map[string]uint64

// NewInitialCommits takes the disk's home states. A checkpoint proves a commit, and so does a record for its predecessor.
func NewInitialCommits(states []wire.LockState) InitialCommits {
	commits := make(InitialCommits, len(states))
	for _, state := range states {
		if state.Last.Exists && state.Last.LSN > 0 {
			commits[state.Name] = max(state.Checkpoint.LSN, state.Last.LSN-1)
		}
	}
	return commits
}

// LostCommit is a commit without which its database has continued.
type LostCommit struct {
	Name string
	LSN  uint64
}

// ListLost compares the commits of a disk at position with lists, and returns the lost ones in name order.
// It omits a log that has no record since the loss, because the disk then only brings its commits back.
func (c InitialCommits) ListLost(position placement.HistoryPosition, lists []*wire.LockList) (lost []LostCommit) {
	// A disk on timeline 0 can have writes beyond its position.
	if position.TimelineID == 0 {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(c)) {
		endLSN, lastLSN := c[name], uint64(0)
		for _, list := range lists {
			state := list.FindState(name)
			if list.StartGeneration > position.Tick && state.StartLSN != 0 {
				endLSN = min(endLSN, state.StartLSN)
			}
			lastLSN = max(lastLSN, state.Last.LSN)
		}
		if endLSN < c[name] && endLSN < lastLSN {
			lost = append(lost, LostCommit{name, c[name]})
		}
	}
	return lost
}
