package quorum

import (
	"context"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/commitlog"
	"github.com/pumice-fleetworks/picket/internal/fanout"
	"github.com/pumice-fleetworks/picket/internal/placement"
	"github.com/pumice-fleetworks/picket/internal/wire"
)

// ownerObservation is what a contender has seen of the lease on one member.
type ownerObservation struct {
	bootID, token, renewalCount uint64
	hasRenewed                  bool
}

// ownerWatcher tells a live owner from a dead one by its renewals.
type ownerWatcher map[placement.NodeID]ownerObservation

// explainRefusal returns ErrLocked if a majority answered the probes, and otherwise cause.
func (w ownerWatcher) explainRefusal(ctx context.Context, probes *fanout.Collector, majority int, cause error) error {
	for len(listStates(probes.Successes, probes.Failures)) < majority {
		if probes.CountPending() == 0 || probes.ReceiveResponse(ctx) != nil {
			return cause
		}
	}
	var holder wire.Lock
	for _, response := range probes.Failures {
		state, isState := response.Reply.Body.(*wire.LockState)
		if !isState {
			continue
		}
		holder = commitlog.MergeLocks(holder, state.Lock)
		observation := ownerObservation{response.Reply.Clock.BootID, state.Lock.Owner.Token, state.RenewalCount, false}
		if previous := w[response.Node]; previous.bootID == observation.bootID && previous.token == observation.token {
			observation.hasRenewed = previous.hasRenewed || observation.renewalCount > previous.renewalCount
		}
		w[response.Node] = observation
	}
	if holder.Epoch == 0 {
		return cause
	}
	return permanentError{fmt.Errorf("%w: process %d on %q, epoch %d", ErrLocked, holder.Owner.ProcessID, holder.Owner.Host, holder.Epoch)}
}

func (w ownerWatcher) countRenewed() (count int) {
	for _, observation := range w {
		if observation.hasRenewed {
			count++
		}
	}
	return count
}
