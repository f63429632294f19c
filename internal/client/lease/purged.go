package lease

import (
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// checkNotPurged fails the lease if the home members of grant may have purged the name, and with it the records of any later owner.
// committed must have had its quorum before those members answered. They cannot show a later record.
func (l *Lease) checkNotPurged(grant Grant, committed wire.Position) error {
	blankStates := slices.DeleteFunc(ListStates(grant.Responses), func(state *wire.LockState) bool { return state.HasHistory() || state.Last == committed })
	// The owner's own tombstone must still be on a majority, because its next record builds on it.
	lacksTombstone := !committed.Exists && slices.ContainsFunc(blankStates, func(state *wire.LockState) bool { return state.Floors.Purged >= committed.LSN })
	if len(blankStates) < len(grant.Responses) && !lacksTombstone {
		return nil
	}
	return l.RecordFailure(fmt.Errorf("%w, or this owner has deleted the database: its name was purged at or after LSN %d", ErrTakenOver, committed.LSN))
}
