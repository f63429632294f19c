package catchup

import (
	"maps"
	"math"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Restored disks can lack writes that no node had reported. A holder of those that returns later has an ordinary history position.
//
// Invariant: a catch-up at a generation finds every commit of the earlier ones. A disk whose position precedes that
// generation has only such commits. If it proves one beyond the log that the catch-up has found, the group has lost it.
// Other members can copy that commit at any time, so a longer log alone does not show that the database has continued without it.

// InitialCommits has, by database, what a disk holds at the start of a process.
type InitialCommits map[string]initialLog

type initialLog struct {
	// committedLSN is the highest LSN that the disk proves to be committed.
	committedLSN uint64
	last         wire.Position
	lock         wire.Lock
}

// NewInitialCommits takes the disk's home states. A checkpoint proves a commit, and so does a record for its predecessor.
func NewInitialCommits(states []wire.LockState) InitialCommits {
	commits := make(InitialCommits, len(states))
	for _, state := range states {
		if state.Last.Exists && state.Last.LSN > 0 {
			commits[state.Name] = initialLog{max(state.Checkpoint.LSN, state.Last.LSN-1), state.Last, state.Lock}
		}
	}
	return commits
}

// LostCommit is a commit without which its database has continued.
type LostCommit struct {
	Name string
	LSN  uint64
}

// Headers is implemented by commitlog.Union.
type Headers interface {
	ProvesAncestor(ancestor, descendant wire.Position) bool
}

// HeaderReader reads the record headers of the database called name from the disk and from the members that it is compared with.
type HeaderReader func(name string) (Headers, error)

// ListLost compares the commits of a disk at diskTick with lists, and returns the lost ones in name order, with an error those found before it.
// It omits a database whose logs have no record since the loss, or agree with the disk's, because the disk then only brings its commits back.
func (c InitialCommits) ListLost(diskTick uint64, lists []*wire.LockList, readHeaders HeaderReader) (lost []LostCommit, err error) {
	if diskTick == 0 {
		return nil, nil
	}
	for _, name := range slices.Sorted(maps.Keys(c)) {
		initial := c[name]
		states := initial.listStatesAfterLoss(name, diskTick, lists)
		if len(states) == 0 {
			continue
		}
		headers, err := readHeaders(name)
		if err != nil {
			return lost, err
		}
		if slices.ContainsFunc(states, func(state wire.LockState) bool { return !initial.agreesWith(&state, headers) }) {
			lost = append(lost, LostCommit{name, initial.committedLSN})
		}
	}
	return lost, nil
}

// listStatesAfterLoss returns the states that differ from l and have grown since a catch-up has missed l.committedLSN.
func (l *initialLog) listStatesAfterLoss(name string, diskTick uint64, lists []*wire.LockList) (states []wire.LockState) {
	endLSN, generation := l.committedLSN, uint64(math.MaxUint64)
	for _, list := range lists {
		if list.StartGeneration <= diskTick {
			continue
		}
		if startLSN := list.FindState(name).StartLSN; startLSN != 0 {
			endLSN, generation = min(endLSN, startLSN), min(generation, list.StartGeneration)
		}
	}
	if endLSN == l.committedLSN {
		return nil
	}
	for _, list := range lists {
		// Such a disk is another holder of the earlier commits.
		precedesLoss := list.DiskTick != 0 && list.DiskTick < generation
		if state := list.FindState(name); !precedesLoss && state.Last.LSN > endLSN && state.Last != l.last {
			states = append(states, state)
		}
	}
	return states
}

// agreesWith reports whether headers prove that the log of state extends l, or is a part of l.
func (l *initialLog) agreesWith(state *wire.LockState, headers Headers) bool {
	// A restore reuses epochs, so another owner can write the same first records. Its next one would conflict with l.
	hasRivalOwner := !state.Lock.IsReleased && state.Lock.Epoch <= l.lock.Epoch && state.Lock.Owner.Token != l.lock.Owner.Token
	return headers.ProvesAncestor(l.last, state.Last) || !hasRivalOwner && headers.ProvesAncestor(state.Last, l.last)
}
