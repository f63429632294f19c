package commitlog

import (
	"cmp"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// MergeLocks returns the more recent of two members' locks. Of two owners that
// chose the same epoch only one can have won it, so an unreleased lock prevails.
func MergeLocks(left, right wire.Lock) wire.Lock {
	switch {
	case left.Epoch > right.Epoch:
		return left
	case left.Epoch < right.Epoch:
		return right
	case left.Owner.Token == right.Owner.Token:
		left.IsReleased = left.IsReleased || right.IsReleased
		if left.Owner.Host == "" {
			left.Owner = right.Owner
		}
		return left
	case left.IsReleased:
		return right
	}
	return left
}

// MergeStates returns the most recent lock, checkpoint and position of two members' states.
// Of two records at one LSN, it chooses the one that a takeover would.
func MergeStates(left, right wire.LockState) wire.LockState {
	left.Name = cmp.Or(left.Name, right.Name)
	left.Lock = MergeLocks(left.Lock, right.Lock)
	left.RemainingLease, left.AbsentLSN = max(left.RemainingLease, right.RemainingLease), max(left.AbsentLSN, right.AbsentLSN)
	left.ChunkLSN = max(left.ChunkLSN, right.ChunkLSN)
	left.MoveReservation, left.Evictions = MergeLocks(left.MoveReservation, right.MoveReservation), slices.Concat(left.Evictions, right.Evictions)
	if left.Lock.IsReleased {
		left.RemainingLease = 0
	}
	if right.Checkpoint.LSN > left.Checkpoint.LSN {
		left.Checkpoint = right.Checkpoint
	}
	if right.Last.LSN > left.Last.LSN || right.Last.LSN == left.Last.LSN && right.LastEpoch > left.LastEpoch {
		left.Last, left.LastEpoch = right.Last, right.LastEpoch
	}
	if left.RequiredLSN = max(left.RequiredLSN, right.RequiredLSN); left.RequiredLSN <= left.Checkpoint.LSN {
		left.RequiredLSN = 0
	}
	return left
}
