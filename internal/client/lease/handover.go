package lease

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// handoverRequest has the fields of an open's wire.Handover. It is zero until the first one is sent.
type handoverRequest struct {
	token, epoch uint64
	sender       wire.Owner
	// groups have the request, and start with the home group. It is empty after a withdrawal.
	groups []placement.LogGroup
}

func (r *handoverRequest) sendStep(client *cluster.Client, address cluster.LogAddress, step wire.HandoverStep) (replies *fanout.Collector, majority int) {
	view := client.GetView()
	return client.SendToMembers(view, address, transport.ClassControl, func(route wire.Route, _ placement.NodeID) wire.Message {
		return &wire.Handover{Route: route, Step: step, Epoch: r.epoch, Token: r.token, Sender: r.sender}
	}), view.GetLogGroup(address).CountMajority()
}

// RequestHandover asks the owner of the database of l for its lease. It returns when that is released
// or has expired, when the request needs repeating, or at deadline. It requires HasSeenOwner.
func (w *Watcher) RequestHandover(ctx context.Context, l *Lease, deadline time.Time, prefetch PrefetchFunc) error {
	if !w.isOwnerKnown {
		return w.AwaitChange(ctx, l, deadline, prefetch)
	}
	if w.handover.token == 0 {
		w.handover.token = l.Client.GenerateToken()
		// The owner still commits during this read, and the takeover then needs only the later records.
		prefetchCtx, cancel := context.WithTimeout(ctx, min(time.Until(deadline)/2, timing.HandoverPrefetchTimeout))
		prefetch(prefetchCtx, w.responses, time.Now())
		cancel()
	}
	waitCtx, cancel := context.WithTimeout(ctx, min(time.Until(deadline), time.Until(w.expiry), wire.HandoverWaitTimeout))
	defer cancel()
	request, home := &w.handover, MergeStates(ListStates(w.responses))
	request.epoch, request.sender, request.groups = home.Lock.Epoch, l.Owner, nil
	// The home group tells the owner in its next renewal, and the group at the end of the log in its next commit.
	for group, last := placement.HomeGroup, home.Last; !slices.Contains(request.groups, group); group = last.Next {
		request.groups = append(request.groups, group)
		replies, majority := request.sendStep(l.Client, cluster.LogAddress{Name: l.Name, Group: group}, wire.HandoverRequest)
		_ = replies.AwaitSuccesses(waitCtx, majority) // The next call repeats the request.
		last = MergeStates(append(ListStates(replies.Successes), &wire.LockState{Last: last})).Last
	}
	replies, majority := request.sendStep(l.Client, cluster.GetHomeAddress(l.Name), wire.HandoverAwait)
	if replies.AwaitSuccesses(waitCtx, majority) != nil {
		_ = clock.Sleep(waitCtx, w.GetNextDelay()) // Only the end of ctx is an error.
	}
	return ctx.Err()
}

// WithdrawHandover ends the request for the database called name, if there is one. After an
// error the owner may have accepted it, and then releases the lease within timing.AcceptedHandoverTimeout.
func (w *Watcher) WithdrawHandover(ctx context.Context, name string) (err error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timing.ReleaseTimeout)
	defer cancel()
	for _, group := range w.handover.groups {
		replies, majority := w.handover.sendStep(w.manager.client, cluster.LogAddress{Name: name, Group: group}, wire.HandoverWithdraw)
		if group == placement.HomeGroup {
			err = replies.AwaitSuccesses(ctx, majority)
		}
	}
	w.handover.groups = nil
	return err
}

// getHandoverToken returns wire.Acquire.HandoverToken. Reservations refuse only plain opens, and no owner that regains its lease.
func (l *Lease) getHandoverToken() uint64 {
	if l.state.Load().knowsLogEnd {
		return l.Owner.Token
	}
	return l.handoverToken
}

// AcceptHandover returns nil if another open still waits for the lease, which is then reserved for it.
// The owner should call HandOver at once. After an error it continues.
func (l *Lease) AcceptHandover(ctx context.Context) error {
	if !l.IsValid() {
		return fmt.Errorf("%w: the lease of %q is not valid", cluster.ErrUnavailable, l.Name)
	}
	ctx, cancel := context.WithTimeout(ctx, timing.OperationTimeout)
	defer cancel()
	l.nextToken.Store(l.Client.GenerateToken())
	replies, majority := l.sendOwnerStep(wire.HandoverAccept)
	err := replies.AwaitSuccesses(ctx, majority)
	if err != nil {
		l.cancelReservation()
	}
	return err
}

func (l *Lease) sendOwnerStep(step wire.HandoverStep) (replies *fanout.Collector, majority int) {
	request := handoverRequest{token: l.nextToken.Load(), epoch: l.GetEpoch(), sender: l.Owner}
	return request.sendStep(l.Client, cluster.GetHomeAddress(l.Name), step)
}

// cancelReservation follows an acceptance after which the owner keeps its lease. If it is lost, the reservation expires.
func (l *Lease) cancelReservation() {
	l.manager.sendRelease(l.Client.GetView(), wire.Release{Claim: wire.Claim{Route: wire.Route{Name: l.Name}, Token: l.nextToken.Load()}})
}

// HandOver releases the lease, and reports whether it has failed within timing.HandoverGracePeriod, as it does when another open succeeds.
// Otherwise the owner regains it as after a lapse, so a requester that dies ends no ownership. It follows AcceptHandover, and no commit may be running.
func (l *Lease) HandOver(ctx context.Context) (hasFailed bool) {
	previous := l.updateState(func(s *state) {
		if !s.isAcquiring {
			s.releasedEpoch, s.releasedToken, s.token = s.epoch, s.getToken(s.epoch), l.nextToken.Load()
			s.term.deadline, s.grantedDeadline = 0, 0
			s.foreignGrantEnd, s.isAcquiring = time.Now().Add(timing.HandoverGracePeriod), true
		}
	})
	if previous.isAcquiring {
		l.cancelReservation()
		return false // The requester repeats its request.
	}
	defer l.startReacquisition()
	defer l.FinishAcquisition()
	ctx, cancel := context.WithTimeout(ctx, timing.HandoverGracePeriod)
	defer cancel()
	l.sendOwnerStep(wire.HandoverReserve) // The members that have missed the request have refused the acceptance.
	release := wire.Release{Claim: l.BuildClaim(wire.Route{Name: l.Name}, previous.epoch)}
	// A lease that is not released expires.
	_ = l.Client.RetryOperation(ctx, func(ctx context.Context, view *cluster.View) error { return l.manager.releaseClaim(ctx, view, release) })
	for delay := timing.FirstRetryDelay; l.GetFailure() == nil && clock.Sleep(ctx, delay) == nil; delay = min(2*delay, timing.SuccessorPollInterval) {
		// Both record the failure.
		view := l.Client.GetView()
		_, _ = l.probeHistory(ctx, view, placement.HomeGroup, true)
		_ = l.checkMovedLog(ctx, view)
	}
	return l.GetFailure() != nil
}
