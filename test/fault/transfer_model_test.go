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

// modelState is one possible state of a name. An export takes no lease, so it leaves open an outcome that it does not see.
type modelState struct {
	content
	// pending differs from content while a failed operation's record can still become the last commit.
	pending content
}

func newDecidedState(decided content) modelState { return modelState{decided, decided} }

type operationKind string

const (
	kindImport    operationKind = "import"
	kindOverwrite operationKind = "overwrite"
	kindExport    operationKind = "export"
	kindDelete    operationKind = "delete"
	kindList      operationKind = "list"
	kindCommit    operationKind = "commit"
	// kindOpen takes the lease of an existing database, and changes nothing.
	kindOpen operationKind = "open"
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
	case o.Kind == kindExport && state == o.Content, o.Kind == kindOpen && state.Exists:
		return []content{state}
	}
	return nil
}

// listSuccessors returns the states that o, with the given outcome, can leave after one of states.
func (o *operation) listSuccessors(states []modelState, result outcome) (successors []modelState) {
	isUnknown := result == outcomeFailed || result == outcomeKilled
	mayLackLease := isUnknown || result == outcomeRefused
	for _, state := range addPendingContents(states) {
		isDecided := state.pending == state.content
		if mayLackLease || result == outcomeExists && isDecided && !state.isEmpty() || result == outcomeNotFound && !state.Exists && (isDecided || o.Kind == kindExport) {
			successors = append(successors, state)
		}
		if !isDecided && o.Kind != kindExport {
			continue // An open with the lease decides first.
		}
		opened := state.content
		if opened.Exists = opened.Exists || o.Kind == kindCommit; mayLackLease && isDecided { // SQLite's open creates the database.
			successors = append(successors, modelState{state.content, opened})
		}
		for _, effect := range o.listEffects(state.content) {
			switch isApplied := result == outcomeAcknowledged || result == outcomeUnconfirmed; {
			case isApplied && o.Kind == kindExport:
				successors = append(successors, state)
			case isApplied:
				successors = append(successors, newDecidedState(effect))
			case isUnknown:
				successors = append(successors, modelState{opened, effect})
			}
		}
	}
	return removeDuplicates(successors)
}

// addPendingContents adds the states in which a pending record has been committed.
func addPendingContents(states []modelState) (expanded []modelState) {
	for _, state := range states {
		expanded = append(expanded, state, newDecidedState(state.pending))
	}
	return expanded
}

func removeDuplicates(states []modelState) (distinctStates []modelState) {
	for _, state := range states {
		if !slices.Contains(distinctStates, state) {
			distinctStates = append(distinctStates, state)
		}
	}
	return distinctStates
}

// applyOperations returns the states that one operation, or two concurrent ones in an order
// that their times allow, can leave after one of states. If there is none, a promise is broken.
func applyOperations(states []modelState, operations []*operation) (successors []modelState) {
	first, last := operations[0], operations[len(operations)-1]
	switch {
	case last.Kind == kindList:
		// A list takes no lease, so it may show an undecided commit and decides nothing. Only the last operation may be one.
		visibleStates := states
		if first != last {
			visibleStates = first.listSuccessors(states, outcomeFailed)
			states = first.listSuccessors(states, first.Outcome)
		}
		if last.Outcome != outcomeAcknowledged || slices.ContainsFunc(addPendingContents(visibleStates), func(state modelState) bool {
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
		if first.Kind == kindExport && last.Kind == kindCommit && first.Start.Before(last.End) && last.Start.Before(first.End) {
			// The export can run between the creation of the database and its first commit.
			createdStates := last.listSuccessors(states, outcomeRefused)
			successors = append(successors, last.listSuccessors(first.listSuccessors(createdStates, first.Outcome), last.Outcome)...)
		}
		first, last = last, first
	}
	return removeDuplicates(successors)
}
