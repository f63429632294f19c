// Package history checks what the clients of one database observed against promises P1 to P4.
//
// The model is a sequence of owners in epoch order. Each owner starts from the
// last state that its predecessor had acknowledged, or from the predecessor's
// final commit if the outcome of that is unknown.
package history

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
)

// Instant orders the events of a history. The first is 1.
type Instant uint64

// Interval is the span from a call to its return.
type Interval struct{ Start, End Instant }

// State identifies the content of a database. Each commit has a unique positive State.
type State int

// The states that no write produces.
const (
	// Empty is a database that was created and never written.
	Empty State = 0
	// Absent is a database that was never created, or was deleted.
	Absent State = -1
	// Unread is the Initial state of a session that failed before its first read.
	Unread State = -2
)

// Outcome is what the caller of a commit was told.
type Outcome int

// The outcomes.
const (
	// Unknown follows quorum.ErrFailed or quorum.ErrUnknownOutcome. It ends the session's writes, unless a settlement replaces it with one of the others.
	Unknown Outcome = iota
	// Acknowledged is success.
	Acknowledged
	// Rejected is an error that means "not committed".
	Rejected
)

// Commit is one attempt to commit or delete.
type Commit struct {
	Start   Instant
	State   State
	Outcome Outcome
}

// Open is one attempt to open.
type Open struct {
	Interval
	Client  string
	Creates bool
	// IsNotFound is set if the open reported that the database does not exist.
	IsNotFound bool

	// Epoch is 0 unless the open succeeded. The fields below describe the session.
	Epoch   uint64
	Initial State
	Commits []Commit
	// LastLeaseCheck is the start of the last lease check that succeeded, or 0.
	LastLeaseCheck Instant
}

// The violations.
var (
	ErrWrongState    = errors.New("open does not see exactly the acknowledged commits (P1, P3)")
	ErrEpochOrder    = errors.New("epochs contradict the order of opens (P2)")
	ErrFencedCommit  = errors.New("commit succeeded after the next owner's open (P2)")
	ErrSharedLease   = errors.New("lease was valid after the next owner's open (P2)")
	ErrIgnoredError  = errors.New("commit succeeded after one with an unknown outcome (P3)")
	ErrFalseNotFound = errors.New("open did not find an existing database (P1)")
)

// Check returns the first violation in opens, or nil. Leases exclude each other
// only if hasAccurateClocks; everything else holds under any clocks.
func Check(opens []*Open, hasAccurateClocks bool) error {
	sessions := slices.DeleteFunc(slices.Clone(opens), func(open *Open) bool { return open.Epoch == 0 })
	slices.SortStableFunc(sessions, func(a, b *Open) int { return cmp.Compare(a.Epoch, b.Epoch) })
	candidates, previousStart := []State{Absent}, Instant(0)
	for index, session := range sessions {
		successorEnd, err := checkSuccessors(session, sessions[index+1:])
		if err == nil && hasAccurateClocks && session.LastLeaseCheck > successorEnd {
			err = ErrSharedLease
		}
		if err == nil {
			candidates, err = applyOpen(candidates, session, session.Creates || hasFailedCreate(opens, previousStart, session.End))
		}
		if err == nil {
			candidates, err = applyCommits(candidates, session, successorEnd)
		}
		if err != nil {
			return fmt.Errorf("%w: session %+v", err, *session)
		}
		previousStart = session.Start
	}
	for _, open := range opens {
		if open.IsNotFound && (open.Creates || existsDuring(sessions, open.Interval)) {
			return fmt.Errorf("%w: open %+v", ErrFalseNotFound, *open)
		}
	}
	return nil
}

// checkSuccessors returns the first instant at which an open with a higher epoch had succeeded.
func checkSuccessors(session *Open, successors []*Open) (Instant, error) {
	firstEnd := Instant(math.MaxUint64)
	for _, successor := range successors {
		if successor.Epoch == session.Epoch || successor.End < session.Start {
			return 0, fmt.Errorf("%w: epoch %d was opened during %+v", ErrEpochOrder, successor.Epoch, successor.Interval)
		}
		firstEnd = min(firstEnd, successor.End)
	}
	return firstEnd, nil
}

// hasFailedCreate reports whether an open that failed may have created the database between start and end.
func hasFailedCreate(opens []*Open, start, end Instant) bool {
	return slices.ContainsFunc(opens, func(open *Open) bool {
		return open.Creates && open.Epoch == 0 && open.End > start && open.Start < end
	})
}

// applyOpen returns the candidates that remain once session has opened the database.
func applyOpen(candidates []State, session *Open, mayCreate bool) ([]State, error) {
	var remaining []State
	for _, state := range candidates {
		if state == Absent && mayCreate {
			state = Empty
		}
		if state != Absent && (session.Initial == Unread || session.Initial == state) {
			remaining = append(remaining, state)
		}
	}
	if len(remaining) == 0 {
		return nil, fmt.Errorf("%w: state is %d, expected one of %v", ErrWrongState, session.Initial, candidates)
	}
	return remaining, nil
}

// applyCommits returns the states that the owner after session may find.
func applyCommits(candidates []State, session *Open, successorEnd Instant) ([]State, error) {
	hasUnknownOutcome := false
	for _, commit := range session.Commits {
		switch {
		case commit.Outcome == Acknowledged && commit.Start > successorEnd:
			return nil, ErrFencedCommit
		case commit.Outcome == Acknowledged && hasUnknownOutcome:
			return nil, ErrIgnoredError
		case commit.Outcome == Acknowledged:
			candidates = []State{commit.State}
		case commit.Outcome == Unknown && !hasUnknownOutcome:
			hasUnknownOutcome = true
			if commit.Start < successorEnd {
				candidates = append(candidates, commit.State)
			}
		}
	}
	return candidates, nil
}

// existsDuring reports whether the database certainly existed throughout interval.
func existsDuring(sessions []*Open, interval Interval) bool {
	exists := false
	for _, session := range sessions {
		exists = exists || session.End < interval.Start
		for _, commit := range session.Commits {
			if commit.State == Absent && commit.Outcome != Rejected && commit.Start < interval.End {
				exists = false
			}
		}
	}
	return exists
}
