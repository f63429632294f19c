package lease

import (
	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// ProbeLock reads the members' states. A member that would refuse the owner a
// new epoch counts as a failure, with its state in the reply.
func (l *Lease) ProbeLock(view *cluster.View) *fanout.Collector {
	collector := l.Client.ProbeMembers(view, cluster.GetHomeAddress(l.Name))
	collector.Check = func(response *fanout.Response) error {
		state, err := wire.GetBody[*wire.LockState](&response.Reply)
		if err != nil {
			return err
		}
		isReserved := state.Reservation.Epoch > 0 && l.getHandoverToken() == 0
		mayHaveOwner := state.RemainingUnknownLease > 0 && !l.state.Load().knowsLogEnd
		if isReserved || l.isReservedForOther(state) || mayHaveOwner || state.RemainingLease > 0 && state.Lock.Owner.Token != l.state.Load().token {
			return wire.StatusLeaseHeld
		}
		return nil
	}
	return collector
}

func (l *Lease) isReservedForOther(state *wire.LockState) bool {
	return state.MoveReservation.Epoch > 0 && state.MoveReservation.Owner.Address != l.Owner.Address && !l.Client.IsAdministrative
}

// ListStates returns the lock states that responses carry.
func ListStates(responses ...[]fanout.Response) []*wire.LockState {
	var states []*wire.LockState
	for _, list := range responses {
		for _, response := range list {
			if state, isState := response.Reply.Body.(*wire.LockState); isState {
				states = append(states, state)
			}
		}
	}
	return states
}

// ChooseEpoch returns an epoch above every one that probes has seen, and above the floors.
func ChooseEpoch(probes *fanout.Collector) uint64 {
	var highestEpoch uint64
	for _, state := range ListStates(probes.Successes, probes.Failures) {
		highestEpoch = max(highestEpoch, state.Lock.Epoch, state.Floors.Epoch)
	}
	return highestEpoch + 1
}

// MergeStates returns the most recent of each part of states.
func MergeStates(states []*wire.LockState) (merged wire.LockState) {
	for _, state := range states {
		merged = commitlog.MergeStates(merged, *state)
	}
	return merged
}
