package catchup

import (
	"maps"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Restored disks can lack writes that no node had reported. A holder of those that returns later has an ordinary history position.
//
// Invariant: a catch-up at a generation finds every commit of the earlier ones. A disk whose position precedes that
// generation has only such commits. If it proves one beyond the log that the catch-up has found, the group has lost it.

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

// ListLost compares the commits of a disk at diskTick with lists, and returns the lost ones in name order.
// It omits a log that has no record since the loss, because the disk then only brings its commits back.
func (c InitialCommits) ListLost(diskTick uint64, lists []*wire.LockList) (lost []LostCommit) {
	if diskTick == 0 {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(c)) {
		endLSN, lastLSN := c[name], uint64(0)
		for _, list := range lists {
			state := list.FindState(name)
			if list.StartGeneration > diskTick && state.StartLSN != 0 {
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
