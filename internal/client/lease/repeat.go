package lease

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// A member that restarts assumes that a stored lock has another owner's lease. No such lease exists if the lock directly
// follows a released one and the same members have it as a majority: each lower epoch has ended, and only one token can win this one.

// firstRequest is an open's request for the epoch that directly follows a released lock, or none.
type firstRequest struct {
	epoch   uint64
	members []placement.Member
	last    wire.Position
}

// newFirstRequest returns nil unless a request for epoch may be repeated. states are those of a majority of group before it.
func newFirstRequest(epoch uint64, group *placement.Group, states []*wire.LockState) *firstRequest {
	home := MergeStates(states)
	if epoch != home.Lock.Epoch+1 || home.Lock.Epoch > 0 && !home.Lock.IsReleased {
		return nil
	}
	return &firstRequest{epoch, group.Members, home.Last}
}

// canRepeat reports whether states show no change since r, other than the locks of token. r may be nil.
func (r *firstRequest) canRepeat(token uint64, group *placement.Group, states []*wire.LockState) bool {
	isSameMember := func(a, b placement.Member) bool { return a.Node == b.Node && a.Joined == b.Joined }
	isOvertaken := func(state *wire.LockState) bool {
		return state.Floors.Epoch >= r.epoch || state.Lock.Epoch >= r.epoch && state.Lock.Owner.Token != token
	}
	return r != nil && slices.EqualFunc(r.members, group.Members, isSameMember) && placement.GetLossRank(group.LossCount) < r.epoch &&
		MergeStates(states).Last == r.last && !slices.ContainsFunc(states, isOvertaken)
}
