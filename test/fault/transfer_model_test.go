package fault

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// content identifies what a name holds. The zero value is a name without a database.
type content struct {
	Exists bool
	// RowHash covers the rows that the source file had.
	RowHash uint64
	// CommitIDs lists the SQLite commits since the import.
	CommitIDs string
	// FileHash and FileSize describe the bytes, and are 0 after a SQLite commit.
	FileHash uint64
	FileSize int64
}

func (c content) isEmpty() bool { return c.FileSize == 0 && c.CommitIDs == "" }

type operationKind string

const (
	kindImport    operationKind = "import"
	kindOverwrite operationKind = "overwrite"
	kindExport    operationKind = "export"
	kindDelete    operationKind = "delete"
	kindList      operationKind = "list"
	kindCommit    operationKind = "commit"
)

type outcome string

const (
	outcomeAcknowledged outcome = "acknowledged"
	// outcomeUnconfirmed is a failure that is known to have taken effect.
	outcomeUnconfirmed outcome = "unconfirmed"
	outcomeExists      outcome = "exists"
	outcomeNotFound    outcome = "not-found"
	// outcomeRefused is a failure to open, which must have no effect.
	outcomeRefused outcome = "refused"
	// After outcomeFailed and outcomeKilled the operation is wholly present or wholly absent.
	outcomeFailed outcome = "failed"
	outcomeKilled outcome = "killed"
)

// operation records what one process was given and what it answered.
type operation struct {
	ID   int64
	Kind operationKind
	Name string
	// Content is the source of an import, or the result of an export or a list.
	Content content
	// Signal is the fault that the process received, if any.
	Signal     processFault
	Outcome    outcome
	Message    string
	Start, End time.Time
}

func (o *operation) String() string {
	return fmt.Sprintf("%s to %s: #%d %s %q %+v signal=%q: %s %s", o.Start.Format(time.StampMilli), o.End.Format(time.StampMilli),
		o.ID, o.Kind, o.Name, o.Content, o.Signal, o.Outcome, strings.TrimSpace(o.Message))
}

// listEffects returns the result of o's success on state, or nothing if o must not succeed there.
func (o *operation) listEffects(state content) []content {
	switch {
	case o.Kind == kindOverwrite, o.Kind == kindImport && state.isEmpty():
		return []content{o.Content}
	case o.Kind == kindDelete:
		return []content{{}}
	case o.Kind == kindCommit:
		return []content{{Exists: true, RowHash: state.RowHash, CommitIDs: fmt.Sprintf("%s%d,", state.CommitIDs, o.ID)}}
	case o.Kind == kindExport && state == o.Content:
		return []content{state}
	}
	return nil
}

// listSuccessors returns the states that o, with the given outcome, can leave after one of states.
func (o *operation) listSuccessors(states []content, result outcome) (successors []content) {
	for _, state := range states {
		isUnknown := result == outcomeFailed || result == outcomeKilled
		if isUnknown || result == outcomeAcknowledged || result == outcomeUnconfirmed {
			successors = append(successors, o.listEffects(state)...)
		}
		if isUnknown || result == outcomeRefused || result == outcomeExists && !state.isEmpty() || result == outcomeNotFound && !state.Exists {
			successors = append(successors, state)
			if o.Kind == kindCommit {
				state.Exists = true // SQLite's open creates the database.
				successors = append(successors, state)
			}
		}
	}
	return removeDuplicates(successors)
}

func removeDuplicates(states []content) (distinctStates []content) {
	for _, state := range states {
		if !slices.Contains(distinctStates, state) {
			distinctStates = append(distinctStates, state)
		}
	}
	return distinctStates
}

// applyOperations returns the states that one operation, or two concurrent ones in an order
// that their times allow, can leave after one of states. If there is none, a promise is broken.
func applyOperations(states []content, operations []*operation) (successors []content) {
	first, last := operations[0], operations[len(operations)-1]
	switch {
	case last.Kind == kindList:
		// A list takes no lease, so it may show an undecided commit and decides nothing. Only the last operation may be one.
		visibleStates := states
		if first != last {
			visibleStates = first.listSuccessors(states, outcomeFailed)
			states = first.listSuccessors(states, first.Outcome)
		}
		if last.Outcome != outcomeAcknowledged || slices.ContainsFunc(visibleStates, func(state content) bool {
			return state.Exists == last.Content.Exists && (state.FileSize == last.Content.FileSize || state.CommitIDs != "")
		}) {
			return states
		}
		return nil
	case first == last:
		return first.listSuccessors(states, first.Outcome)
	}
	for range 2 {
		if !last.End.Before(first.Start) {
			successors = append(successors, last.listSuccessors(first.listSuccessors(states, first.Outcome), last.Outcome)...)
		}
		first, last = last, first
	}
	return removeDuplicates(successors)
}
