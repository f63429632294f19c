package lease

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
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

// Watcher is one open's knowledge of the current owner. It tells a live owner from a dead one by its renewals.
type Watcher struct {
	// RequestsHandover lets the open take a lease that its owner has released for another requester.
	RequestsHandover bool
	// SelectOwner is set for EvictOwner.
	SelectOwner func(wire.Owner) bool

	manager      *Manager
	observations map[placement.NodeID]ownerObservation
	// responses has the states from the latest refused round of probes, and holders those
	// that reported a lease. holders is empty if the latest attempt failed for another reason.
	responses, holders []fanout.Response
	// isOwnerKnown is false if holders only assume a lease that they may have forgotten.
	isOwnerKnown bool
	// expiry is when a majority of responses grants a new epoch, unless the owner renews.
	expiry time.Time
	// delay doubles with each pause.
	delay    time.Duration
	handover handoverRequest
	// lastState merges the latest probes that a majority has answered.
	lastState wire.LockState
	// evictionTimes has, by token, the time from which EvictOwner evicts each owner that it has selected.
	evictionTimes map[uint64]time.Time
}

// PrefetchFunc reads the log of an owner that is probably dead, or about to hand over. responses holds the states of a home majority.
// It spreads its reads over the time until endTime.
type PrefetchFunc func(ctx context.Context, responses []fanout.Response, endTime time.Time)

// NewWatcher returns the watcher for all attempts of one open.
func (m *Manager) NewWatcher() *Watcher {
	return &Watcher{manager: m, observations: map[placement.NodeID]ownerObservation{}, delay: timing.FirstRetryDelay, evictionTimes: map[uint64]time.Time{}}
}

// probeOwner succeeds if a majority would grant l a new epoch.
func (w *Watcher) probeOwner(ctx context.Context, l *Lease, view *cluster.View) (*fanout.Collector, error) {
	majority, probes := view.Groups[l.HomeGroup].CountMajority(), l.ProbeLock(view)
	err := probes.AwaitSuccesses(ctx, majority)
	if err != nil {
		err = w.explainRefusal(ctx, probes, majority, view.LeaseDuration, err)
	}
	// Only a majority is sure to have the end of a suspension.
	if states := ListStates(probes.Successes, probes.Failures); len(states) >= majority {
		w.lastState = MergeStates(states)
		if refusal := l.CheckNotSuspended(w.lastState.Last); refusal != nil {
			return nil, cluster.MarkPermanent(refusal)
		}
	}
	return probes, err
}

// explainRefusal returns ErrLocked if a majority answered the probes, and otherwise cause.
func (w *Watcher) explainRefusal(ctx context.Context, probes *fanout.Collector, majority int, leaseDuration time.Duration, cause error) error {
	if !probes.AwaitCondition(ctx, func() bool { return len(ListStates(probes.Successes, probes.Failures)) >= majority }) {
		return cause
	}
	var holder, reservation wire.Lock
	var holders []fanout.Response
	var remainingLeases []time.Duration
	for _, response := range probes.Failures {
		state, isState := response.Reply.Body.(*wire.LockState)
		if !isState {
			continue
		}
		if state.RemainingLease > 0 {
			holder = commitlog.MergeLocks(holder, state.Lock)
		} else {
			reservation = commitlog.MergeLocks(reservation, commitlog.MergeLocks(state.MoveReservation, state.Reservation))
		}
		holders, remainingLeases = append(holders, response), append(remainingLeases, max(state.RemainingLease, state.RemainingUnknownLease))
		observation := observeOwner(&response.Reply, state)
		observation.firstTime = response.Reply.Clock.Time
		if previous := w.observations[response.Node]; previous.bootID == observation.bootID && previous.token == observation.token {
			renewalTime := response.Reply.Clock.Time + state.RemainingLease - leaseDuration
			observation.firstTime = previous.firstTime
			observation.hasRenewed = previous.hasRenewed ||
				observation.renewalCount > previous.renewalCount && renewalTime > previous.firstTime+leaseDuration/timing.RenewalDelaysPerLease
		}
		w.observations[response.Node] = observation
	}
	if reservation.Epoch > 0 {
		// No expiry predicts the end of a handover, so the open repeats its probes.
		// The error names the latest epoch: a member that has missed the successor's grant keeps a reservation with the old one.
		return cluster.MarkPermanent(&LockedError{commitlog.MergeLocks(reservation, holder)})
	}
	if !probes.HasFailure(wire.StatusLeaseHeld) {
		return cause
	}
	slices.Sort(remainingLeases)
	w.responses, w.holders = slices.Concat(probes.Successes, holders), holders
	w.expiry = time.Now().Add(remainingLeases[max(majority-len(probes.Successes), 1)-1])
	if w.isOwnerKnown = holder.Epoch > 0; !w.isOwnerKnown {
		return cluster.MarkPermanent(fmt.Errorf("%w for another %v", errUnknownLease, time.Until(w.expiry).Round(time.Millisecond)))
	}
	return cluster.MarkPermanent(&LockedError{holder})
}

// HasSeenOwner reports whether another owner's lease has refused the latest attempt.
func (w *Watcher) HasSeenOwner() bool { return len(w.holders) > 0 }

// CountRenewed returns the number of members on which the owner has renewed since the first attempt.
func (w *Watcher) CountRenewed() (count int) {
	for _, observation := range w.observations {
		if observation.hasRenewed {
			count++
		}
	}
	return count
}

// getContenderSpacing returns the interval at which each waiting contender uses its share of the process's polls.
func (m *Manager) getContenderSpacing() time.Duration {
	leaseDuration := m.client.GetView().LeaseDuration
	return min(time.Duration(m.contenderCount.Load()-1)*leaseDuration/timing.ProcessPollsPerLease, leaseDuration/timing.RenewalsPerLease)
}

// GetNextDelay returns the time until the next poll or attempt, and doubles it for the one after.
func (w *Watcher) GetNextDelay() time.Duration {
	c, delay := w.manager.client, w.delay
	w.delay = min(2*delay, c.GetView().LeaseDuration/timing.PollsPerLease)
	return c.AddJitter(delay)
}

// AwaitChange returns when the lease has expired, has been renewed or released, or deadline
// has passed. Meanwhile it polls one member at a time, and calls prefetch for a silent owner. It requires HasSeenOwner.
func (w *Watcher) AwaitChange(ctx context.Context, l *Lease, deadline time.Time, prefetch PrefetchFunc) (err error) {
	c := l.Client
	w.manager.contenderCount.Add(1)
	defer w.manager.contenderCount.Add(-1)
	waitCtx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	leaseCtx, cancelLease := context.WithDeadline(waitCtx, w.expiry)
	var prefetcher errgroup.Group
	defer func() {
		cancelLease()
		err = cmp.Or(prefetcher.Wait(), err)
	}()
	needsPrefetch := !deadline.Before(w.expiry)
	for index := 0; clock.Sleep(leaseCtx, max(w.GetNextDelay(), c.AddJitter(w.manager.getContenderSpacing()))) == nil; index++ {
		if !l.isLeaseUnchanged(leaseCtx, &w.holders[index%len(w.holders)]) {
			break
		}
		// An owner that has missed two renewals is probably dead.
		if leaseDuration := c.GetView().LeaseDuration; needsPrefetch && time.Until(w.expiry) < leaseDuration-2*leaseDuration/timing.RenewalsPerLease {
			needsPrefetch = false
			prefetcher.Go(func() (err error) {
				defer panics.Capture(&err)
				prefetch(leaseCtx, w.responses, w.expiry.Add(-leaseDuration/timing.PrefetchMarginsPerLease))
				return nil
			})
		}
	}
	if leaseCtx.Err() != nil {
		// A dead process's leases expire at the same instant, and a burst of takeovers would delay other databases' commits.
		_ = clock.Sleep(waitCtx, c.DrawDuration(w.manager.getContenderSpacing()/3))
	}
	return ctx.Err()
}

// isLeaseUnchanged reports whether the member that sent previous confirms that lease, with no renewal since.
func (l *Lease) isLeaseUnchanged(ctx context.Context, previous *fanout.Response) bool {
	ctx, cancel := context.WithTimeout(ctx, timing.FirstAttemptTimeout)
	defer cancel()
	view := l.Client.GetView()
	group := view.Groups[l.HomeGroup]
	member, _ := group.FindMember(previous.Node) // A node that has left the group refuses the zero Member.
	poll := l.Client.SendToNodes(view, []placement.NodeID{previous.Node}, &wire.Probe{Route: cluster.GetHomeAddress(l.Name).GetRoute(group, member)})
	poll.Check = fanout.RequireBody[*wire.LockState]
	if poll.AwaitSuccesses(ctx, 1) != nil {
		return false
	}
	states := ListStates(poll.Successes, []fanout.Response{*previous})
	return max(states[0].RemainingLease, states[0].RemainingUnknownLease) > 0 && observeOwner(&poll.Successes[0].Reply, states[0]) == observeOwner(&previous.Reply, states[1])
}
