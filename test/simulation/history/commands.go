package history

import (
	"errors"
	"fmt"
	"slices"
)

// CommandKind is the effect of an operator's command.
type CommandKind int

// The kinds. Evict stands for each command that must end every earlier ownership, and Suspend includes it.
const (
	Evict CommandKind = iota
	Suspend
	Resume
)

// Command is one call by an operator. Calls do not overlap, but one that has failed can take effect later.
type Command struct {
	Interval
	Kind         CommandKind
	IsSuccessful bool
}

// Access is an application's open, or the start of its read transaction, that has succeeded or has been refused as suspended.
type Access struct {
	Interval
	IsRefused bool
}

// The violations of CheckCommands.
var (
	ErrEvictedOwner    = errors.New("owner continued after its eviction")
	ErrSuspendedAccess = errors.New("application used a suspended database")
	ErrFalseSuspension = errors.New("application was refused without a suspension")
)

// CheckCommands returns the first violation by the successful opens or by accesses, or nil. commands is in the order of time.
func CheckCommands(commands []Command, opens []*Open, accesses []Access, hasAccurateClocks bool) error {
	for _, command := range commands {
		for _, open := range opens {
			isEvicted := command.IsSuccessful && command.Kind != Resume && open.Epoch != 0 && open.End < command.Start
			isLateCommit := func(commit Commit) bool { return commit.Outcome == Acknowledged && commit.Start > command.End }
			if isEvicted && (slices.ContainsFunc(open.Commits, isLateCommit) || hasAccurateClocks && open.LastLeaseCheck > command.End) {
				return fmt.Errorf("%w: command %+v, session %+v", ErrEvictedOwner, command, *open)
			}
		}
	}
	for _, access := range accesses {
		mayBeSuspended, mayBeResumed := findSuspension(commands, access.Interval)
		if access.IsRefused && !mayBeSuspended {
			return fmt.Errorf("%w: %+v", ErrFalseSuspension, access)
		}
		if !access.IsRefused && !mayBeResumed {
			return fmt.Errorf("%w: %+v", ErrSuspendedAccess, access)
		}
	}
	return nil
}

// findSuspension returns the states that the database can have had during interval.
func findSuspension(commands []Command, interval Interval) (mayBeSuspended, mayBeResumed bool) {
	mayBeResumed = true
	for _, command := range commands {
		switch isSuspend := command.Kind == Suspend; {
		case command.Kind == Evict || command.Start > interval.End:
		case command.IsSuccessful && command.End < interval.Start:
			mayBeSuspended, mayBeResumed = isSuspend, !isSuspend
		default:
			mayBeSuspended, mayBeResumed = mayBeSuspended || isSuspend, mayBeResumed || !isSuspend
		}
	}
	return mayBeSuspended, mayBeResumed
}
