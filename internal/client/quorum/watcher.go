package quorum

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// The counts are per lease duration.
const (
	// pollsPerLease is the rate to which one contender's polls slow down.
	pollsPerLease = 40
	// processPollsPerLease is shared by the contenders of a process, but each has at least renewalsPerLease.
	processPollsPerLease = 640
	// A renewal within one renewalDelaysPerLease-th of a lease after the first probe may have been
	// sent before it, by an owner that has died since: a member reads transport.LaneRenewal late.
	renewalDelaysPerLease = 25
)

// ownerObservation is what a contender has seen of the lease on one member.
type ownerObservation struct {
	bootID, token, renewalCount uint64
	hasRenewed                  bool
	// firstTime is the member's clock when it first reported this owner.
	firstTime time.Duration
}

func observeOwner(reply *wire.Reply, state *wire.LockState) ownerObservation {
	return ownerObservation{bootID: reply.Clock.BootID, token: state.Lock.Owner.Token, renewalCount: state.RenewalCount}
}

// ownerWatcher is one open's knowledge of the current owner. It tells a live owner from a dead one by its renewals.
type ownerWatcher struct {
	observations map[placement.NodeID]ownerObservation
	// responses has the states from the latest refused round of probes, and holders those
	// that reported a lease. holders is empty if the latest attempt failed for another reason.
	responses, holders []fanout.Response
	// expiry is when a majority of responses grants a new epoch, unless the owner renews.
	expiry time.Time
	// delay doubles with each pause.
	delay time.Duration
	// prefetchedLog is the log that awaitChange has read, or nil.
	prefetchedLog *Recovery
}

func newOwnerWatcher() *ownerWatcher {
	return &ownerWatcher{observations: map[placement.NodeID]ownerObservation{}, delay: firstRetryDelay}
}

// explainRefusal returns ErrLocked if a majority answered the probes, and otherwise cause.
func (w *ownerWatcher) explainRefusal(ctx context.Context, probes *fanout.Collector, majority int, leaseDuration time.Duration, cause error) error {
	for len(listStates(probes.Successes, probes.Failures)) < majority {
		if probes.CountPending() == 0 || probes.ReceiveResponse(ctx) != nil {
			return cause
		}
	}
	var holder wire.Lock
	var holders []fanout.Response
	var remainingLeases []time.Duration
	for _, response := range probes.Failures {
		state, isState := response.Reply.Body.(*wire.LockState)
		if !isState {
			continue
		}
		holder = commitlog.MergeLocks(holder, state.Lock)
		holders, remainingLeases = append(holders, response), append(remainingLeases, state.RemainingLease)
		observation := observeOwner(&response.Reply, state)
		observation.firstTime = response.Reply.Clock.Time
		if previous := w.observations[response.Node]; previous.bootID == observation.bootID && previous.token == observation.token {
			renewalTime := response.Reply.Clock.Time + state.RemainingLease - leaseDuration
			observation.firstTime = previous.firstTime
			observation.hasRenewed = previous.hasRenewed ||
				observation.renewalCount > previous.renewalCount && renewalTime > previous.firstTime+leaseDuration/renewalDelaysPerLease
		}
		w.observations[response.Node] = observation
	}
	if holder.Epoch == 0 {
		return cause
	}
	slices.Sort(remainingLeases)
	w.responses, w.holders = slices.Concat(probes.Successes, holders), holders
	w.expiry = time.Now().Add(remainingLeases[max(majority-len(probes.Successes), 1)-1])
	return permanentError{fmt.Errorf("%w: process %d on %q, epoch %d", ErrLocked, holder.Owner.ProcessID, holder.Owner.Host, holder.Epoch)}
}

func (w *ownerWatcher) countRenewed() (count int) {
	for _, observation := range w.observations {
		if observation.hasRenewed {
			count++
		}
	}
	return count
}

// getContenderSpacing returns the interval at which each waiting contender uses its share of the process's polls.
func (c *Client) getContenderSpacing() time.Duration {
	leaseDuration := c.view.Load().LeaseDuration
	return min(time.Duration(c.contenderCount.Load()-1)*leaseDuration/processPollsPerLease, leaseDuration/renewalsPerLease)
}

// getNextDelay returns the time until the next poll or attempt, and doubles it for the one after.
func (w *ownerWatcher) getNextDelay(c *Client) time.Duration {
	delay := w.delay
	w.delay = min(2*delay, c.view.Load().LeaseDuration/pollsPerLease)
	return c.addJitter(delay)
}

// awaitChange returns when the lease has expired, has been renewed or released, or deadline
// has passed. Meanwhile it polls one member at a time, and reads the log of a silent owner.
func (w *ownerWatcher) awaitChange(ctx context.Context, s *Session, deadline time.Time) error {
	c := s.client
	c.contenderCount.Add(1)
	defer c.contenderCount.Add(-1)
	waitCtx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	leaseCtx, cancelLease := context.WithDeadline(waitCtx, w.expiry)
	defer cancelLease()
	needsPrefetch := !deadline.Before(w.expiry)
	for index := 0; clock.Sleep(leaseCtx, max(w.getNextDelay(c), c.addJitter(c.getContenderSpacing()))) == nil; index++ {
		if !s.isLeaseUnchanged(leaseCtx, &w.holders[index%len(w.holders)]) {
			break
		}
		// An owner that has missed two renewals is probably dead.
		if leaseDuration := c.view.Load().LeaseDuration; needsPrefetch && time.Until(w.expiry) < leaseDuration-2*leaseDuration/renewalsPerLease {
			needsPrefetch = false
			w.prefetchedLog = s.prefetchLog(leaseCtx, w.responses)
		}
	}
	if leaseCtx.Err() != nil {
		// A dead process's leases expire at the same instant, and a burst of takeovers would delay other databases' commits.
		_ = clock.Sleep(waitCtx, c.drawDuration(c.getContenderSpacing()))
	}
	return ctx.Err()
}

// isLeaseUnchanged reports whether the member that sent previous confirms that lease, with no renewal since.
func (s *Session) isLeaseUnchanged(ctx context.Context, previous *fanout.Response) bool {
	ctx, cancel := context.WithTimeout(ctx, firstAttemptTimeout)
	defer cancel()
	view := s.client.view.Load()
	group := view.Groups[s.groupIndex]
	member, _ := group.FindMember(previous.Node) // A node that has left the group refuses the zero Member.
	poll := s.client.sendToNodes(view, []placement.NodeID{previous.Node}, &wire.Probe{Route: getHomeAddress(s.name).getRoute(group, member)})
	poll.Check = fanout.RequireBody[*wire.LockState]
	if poll.AwaitSuccesses(ctx, 1) != nil {
		return false
	}
	states := listStates(poll.Successes, []fanout.Response{*previous})
	return states[0].RemainingLease > 0 && observeOwner(&poll.Successes[0].Reply, states[0]) == observeOwner(&previous.Reply, states[1])
}
