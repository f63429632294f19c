package lease

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// startReacquisition takes a higher epoch in the background, after a node refused the current one.
func (l *Lease) startReacquisition() {
	if s := l.state.Load(); s.getError() != nil || s.isAcquiring {
		return
	}
	if previous := l.updateState(func(s *state) { s.isAcquiring = true }); previous.isAcquiring {
		return
	}
	l.Client.StartBackground(func() {
		defer panics.Recover(l.setFailure)
		err := l.regainLease(l.Client.GetContext())
		if l.FinishAcquisition(); err != nil {
			l.Client.Logger.Warn("cannot regain the lease", "database", l.Name, "error", err)
			return
		}
		l.log.AppendLateBarrier()
	})
}

// regainLease repeats reacquireEpoch.
func (l *Lease) regainLease(ctx context.Context) error {
	err := l.Client.RetryOperation(ctx, func(attemptCtx context.Context, view *cluster.View) error {
		if s := l.state.Load(); s.failure != nil || s.suspension != nil && !s.isResuming {
			return cluster.MarkPermanent(s.getError())
		}
		return l.reacquireEpoch(attemptCtx, view)
	})
	return cmp.Or(l.GetFailure(), err)
}

// reacquireEpoch continues only if no other owner's open has succeeded.
func (l *Lease) reacquireEpoch(ctx context.Context, view *cluster.View) error {
	if err := l.reacquisitionLock.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("wait for an earlier attempt to regain the lease: %w", err)
	}
	defer l.reacquisitionLock.Release(1)
	if failure := l.checkNoLoss(view); failure != nil {
		return cluster.MarkPermanent(failure)
	}
	l.isReacquiring.Store(true)
	defer l.isReacquiring.Store(false)
	probes, majority := l.ProbeLock(view), view.Groups[l.HomeGroup].CountMajority()
	l.excludeForeignBarriers(probes)
	err := probes.AwaitSuccesses(ctx, majority)
	if failure := l.checkNoSuccessor(ctx, probes, majority); failure != nil {
		return cluster.MarkPermanent(failure)
	}
	if err != nil {
		l.noteForeignGrants(probes.Failures)
		if probes.HasFailure(wire.StatusLeaseHeld) {
			return cmp.Or(l.checkMovedLog(ctx, view), err)
		}
		return err
	}
	// A member that refused the current epoch may not be among the first to answer.
	lateProbeCtx, cancel := context.WithTimeout(ctx, timing.LateProbeTimeout)
	probes.AwaitAll(lateProbeCtx)
	cancel()
	if err := l.verifyResponders(ctx, view, probes.Successes); err != nil {
		return err
	}
	grant, err := l.requestEpoch(ctx, view, max(ChooseEpoch(probes), l.GetEpoch()+1))
	if errors.Is(err, wire.StatusLeaseHeld) {
		// A member that has copied an epoch that this owner did not win assumes that the lease is another's.
		l.noteForeignGrants(probes.Successes)
	} else if err == nil {
		err = l.adoptEpoch(ctx, grant)
	}
	if l.GetFailure() != nil {
		l.ReleaseGrants(ctx)
	}
	return err
}

// adoptEpoch switches to the epoch of grant, unless another owner's record follows the owner's.
func (l *Lease) adoptEpoch(ctx context.Context, grant Grant) error {
	// The grant fences the previous epoch in the home group, so no record has got its quorum there since.
	committed, _ := l.log.GetPositions()
	if failure := l.checkNotPurged(grant, committed); failure != nil {
		return cluster.MarkPermanent(failure)
	}
	states, err := l.log.SealEnd(ctx, grant)
	if err != nil {
		return err
	}
	if failure := l.checkNoForeignRecord(states); failure != nil {
		return cluster.MarkPermanent(failure)
	}
	return l.log.SettleEnd(ctx, grant, states, func() { l.adoptGrant(grant) })
}

func (l *Lease) adoptGrant(grant Grant) {
	l.updateState(func(s *state) {
		s.epoch = grant.Epoch
		s.extendTerm(grant.Term)
	})
}

// checkMovedLog is checkNoSuccessor for a log outside the home group, which alone has the barrier of an idle successor.
func (l *Lease) checkMovedLog(ctx context.Context, view *cluster.View) error {
	committed, _ := l.log.GetPositions()
	if committed.Next == placement.HomeGroup {
		return nil
	}
	address := cluster.LogAddress{Name: l.Name, Group: committed.Next}
	probes, majority := l.Client.ProbeMembers(view, address), view.GetLogGroup(address).CountMajority()
	l.excludeForeignBarriers(probes)
	_ = probes.AwaitSuccesses(ctx, majority) // A minority can show the record too.
	return l.checkNoSuccessor(ctx, probes, majority)
}

// noteForeignGrants makes CheckLease wait for the longest lease in probes.
func (l *Lease) noteForeignGrants(probes []fanout.Response) {
	var remaining time.Duration
	for _, state := range ListStates(probes) {
		remaining = max(remaining, state.RemainingLease)
	}
	if remaining > 0 {
		l.updateState(func(s *state) { s.foreignGrantEnd = time.Now().Add(remaining) })
	}
}

// checkNoForeignRecord fails the lease if another owner has appended to the log.
func (l *Lease) checkNoForeignRecord(states []*wire.LockState) error {
	for _, state := range states {
		if err := l.CheckNotForeign(state.Last); err != nil {
			return err
		}
	}
	return nil
}

// CheckNotForeign fails the lease if Log.IsForeign reports position.
func (l *Lease) CheckNotForeign(position wire.Position) error {
	if !l.log.IsForeign(position) {
		return nil
	}
	if l.state.Load().isReleased() {
		return l.RecordFailure(ErrHandedOver)
	}
	return l.RecordFailure(fmt.Errorf("%w and written LSN %d under an epoch above %d", ErrTakenOver, position.LSN, l.GetEpoch()))
}
