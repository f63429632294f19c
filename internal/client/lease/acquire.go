package lease

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// Grant is the answer of a majority of the home group.
type Grant struct {
	// Epoch is durable on the members that sent Responses. It is 0 if they have only answered a probe.
	Epoch uint64
	// Term precedes the request.
	Term      Term
	Responses []fanout.Response
}

// Acquire takes a new epoch. It wraps ErrLocked if another owner or contender has the lease, and tells watcher what it saw.
func (l *Lease) Acquire(ctx context.Context, creates bool, watcher *Watcher) (grant Grant, err error) {
	watcher.holders, l.handoverToken = nil, watcher.handover.token
	if watcher.RequestsHandover {
		l.handoverToken = cmp.Or(l.handoverToken, l.Owner.Token)
	}
	err = l.Client.RetryOperation(ctx, func(ctx context.Context, view *cluster.View) error {
		if err := l.manager.repeatRelease(ctx, view, l.Name); err != nil {
			return err
		}
		probes, err := watcher.probeOwner(ctx, l, view)
		if err != nil {
			return err
		}
		epoch := max(ChooseEpoch(probes), l.GetEpoch()+1, watcher.handover.epoch+1)
		if !creates && l.GetEpoch() == 0 && MergeStates(ListStates(probes.Successes, probes.Failures)).Lock.Epoch == 0 {
			return cluster.MarkPermanent(ErrNotFound)
		}
		l.lossBase.Store(view.Map)
		l.verifiedProcesses.Store(nil)
		l.updateState(func(s *state) { s.epoch, s.isAcquiring = epoch, true })
		if grant, err = l.ConfirmEpoch(ctx, view); errors.Is(err, wire.StatusLeaseHeld) {
			return cluster.MarkPermanent(fmt.Errorf("%w: %w", ErrLocked, err))
		}
		return err
	})
	if err != nil && l.updateState(func(s *state) { s.epoch = 0 }).epoch > 0 {
		l.ReleaseGrants(ctx)
	}
	return grant, err
}

// ConfirmEpoch asks the home group to grant the current epoch, and extends the lease if it does.
func (l *Lease) ConfirmEpoch(ctx context.Context, view *cluster.View) (Grant, error) {
	grant, err := l.requestEpoch(ctx, view, l.GetEpoch())
	if err == nil {
		l.updateState(func(s *state) { s.extendTerm(grant.Term) })
	}
	return grant, err
}

// FinishAcquisition allows reacquisitions. Until the end of the log is known, a refused epoch ends the takeover instead.
func (l *Lease) FinishAcquisition() {
	l.updateState(func(s *state) { s.isAcquiring, s.knowsLogEnd = false, true })
}

func (l *Lease) requestEpoch(ctx context.Context, view *cluster.View, epoch uint64) (grant Grant, err error) {
	grant = Grant{Epoch: epoch, Term: StartTerm(l.Client)}
	owner := l.Owner
	owner.Token = l.state.Load().getToken(epoch)
	collector := l.Client.SendToMembers(view, cluster.GetHomeAddress(l.Name), transport.ClassControl, func(route wire.Route, _ placement.NodeID) wire.Message {
		return &wire.Acquire{Route: route, Epoch: epoch, Owner: owner, HandoverToken: l.getHandoverToken(), WatchID: l.manager.watches.watchID, IsAdministrative: l.Client.IsAdministrative}
	})
	if grant.Responses, err = l.AwaitStates(ctx, view.Groups[l.HomeGroup], collector); err != nil {
		return grant, err
	}
	l.verifiedProcesses.CompareAndSwap(nil, grant.Term.listProcesses(grant.Responses...))
	return grant, l.verifyResponders(ctx, view, grant.Responses)
}

// AwaitStates returns the responses of collector once a majority of group has answered with a lock state.
func (l *Lease) AwaitStates(ctx context.Context, group *placement.Group, collector *fanout.Collector) ([]fanout.Response, error) {
	collector.Check = fanout.RequireBody[*wire.LockState]
	isReacquiring := l.isReacquiring.Load()
	if isReacquiring {
		l.excludeForeignBarriers(collector)
	}
	if l.awaitsAllStates {
		collector.AwaitAll(ctx)
	}
	if err := collector.AwaitSuccesses(ctx, group.CountMajority()); err != nil {
		if isReacquiring && l.checkNoSuccessor(ctx, collector, group.CountMajority()) != nil {
			return nil, cluster.MarkPermanent(l.GetFailure())
		}
		return nil, err
	}
	if l.awaitsAllStates {
		return collector.Successes, nil
	}
	return selectRecoverableMajority(ctx, collector, group.CountMajority()), nil
}
