package acceptor

import (
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// CheckFloor refuses an epoch that an owner of a purged database can have had. It applies to a name without a database.
func CheckFloor(name string, floors wire.Floors, epoch uint64) error {
	if epoch <= floors.Epoch {
		return fmt.Errorf("%w: epoch %d of %q; a new database needs an epoch above %d", wire.StatusStaleEpoch, epoch, name, floors.Epoch)
	}
	return nil
}

// IsGranted reports whether the holder of the lease is known. The lock then has an epoch, and CheckFloor does not apply to a claim.
func (l *Lease) IsGranted() bool { return l.holderToken != 0 }

// RaiseFloors returns the floors of a member whose highest tombstone has rank. others has those of all other members.
func RaiseFloors(own wire.Floors, others []wire.Floors, rank uint64) wire.Floors {
	own.Epoch = max(own.Epoch, rank)
	for _, other := range others {
		own.Epoch = max(own.Epoch, other.Epoch)
	}
	lowestEpoch := own.Epoch
	for _, other := range others {
		lowestEpoch = min(lowestEpoch, other.Epoch)
	}
	own.Purged = max(own.Purged, lowestEpoch)
	return own
}

// CanPurge reports whether a member may drop the tombstone own. others has the durable states of all other members.
// Each must have the same tombstone or have purged it, and refuse every epoch that the name has had.
func CanPurge(own wire.LockState, others []wire.LockState) bool {
	return !slices.ContainsFunc(append([]wire.LockState{own}, others...), func(state wire.LockState) bool {
		if state.GetRank() == 0 {
			return !state.DeniesRank(own.GetRank())
		}
		return !state.IsTombstone() || state.Last != own.Last || state.RemainingLease > 0 || state.GetRank() > own.Floors.Purged
	})
}
