package lease

import (
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Invariant: no client uses the content of restarted nodes while an owner that they may have forgotten can still read.
// The nodes enforce that for a new owner. A reader, and an owner whose lock they have, use the functions of this file.

// GetRemainingUnknownLease returns how long such an owner can still read. states are from a majority of the home group.
func GetRemainingUnknownLease(states []*wire.LockState) (remaining time.Duration) {
	for _, state := range states {
		remaining = max(remaining, state.RemainingUnknownLease)
	}
	return remaining
}

// checkNoUnknownSuccessor fails while a later owner, whose grant a restore has lost, may still read.
// There is none if this owner's term has lasted until the members' processes started.
func (l *Lease) checkNoUnknownSuccessor(view *cluster.View, states []*wire.LockState) error {
	remaining := GetRemainingUnknownLease(states)
	restartTime := l.Client.Clock() - cluster.SubtractDrift(view.LeaseDuration-remaining)
	if remaining == 0 || restartTime < l.state.Load().grantedDeadline {
		return nil
	}
	l.updateState(func(s *state) { s.unknownLeaseEnd = time.Now().Add(remaining) })
	return fmt.Errorf("%w: group %d has restarted after the lease of %q had lapsed, and a later owner's lease can last another %v",
		cluster.ErrUnavailable, l.HomeGroup, l.Name, remaining)
}
