package lease

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// startReacquisition takes a higher epoch in the background, after a node refused the current one.
func (l *Lease) startReacquisition() {
	if l.GetFailure() != nil || l.state.Load().isAcquiring {
		return
	}
	if previous := l.updateState(func(s *state) { s.isAcquiring = true }); previous.isAcquiring {
		return
	}
	l.Client.StartBackground(func() {
		defer panics.Recover(l.setFailure)
		err := l.Client.RetryOperation(l.Client.GetContext(), l.reacquireEpoch)
		if l.FinishAcquisition(); err != nil {
			l.Client.Logger.Warn("cannot regain the lease", "database", l.Name, "error", err)
			return
		}
		l.log.AppendLateBarrier()
	})
}

// reacquireEpoch continues only if no other owner's open has succeeded.
func (l *Lease) reacquireEpoch(ctx context.Context, view *cluster.View) error {
	if l.GetFailure() != nil {
		return nil
	}
	probes := l.ProbeLock(view)
	err := probes.AwaitSuccesses(ctx, view.Groups[l.HomeGroup].CountMajority())
	if failure := l.checkNoForeignRecord(ListStates(probes.Successes, probes.Failures)); failure != nil {
		return cluster.MarkPermanent(failure)
	}
	if err != nil {
		l.noteForeignGrants(probes.Failures)
		return err
	}
	// A member that refused the current epoch may not be among the first to answer.
	lateProbeCtx, cancel := context.WithTimeout(ctx, timing.LateProbeTimeout)
	probes.AwaitAll(lateProbeCtx)
	cancel()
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
	if failure := l.checkNotPurged(grant); failure != nil {
		return cluster.MarkPermanent(failure)
	}
	states, err := l.log.SealEnd(ctx, grant)
	if err != nil {
		return err
	}
	if failure := l.checkNoForeignRecord(states); failure != nil {
		return cluster.MarkPermanent(failure)
	}
	l.updateState(func(s *state) {
		s.epoch = grant.Epoch
		s.extendTerm(grant.Term)
	})
	return nil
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
	committed, inFlight := l.log.GetPositions()
	for _, state := range states {
		if state.Last.LSN > committed.LSN && state.Last != inFlight {
			return l.RecordFailure(fmt.Errorf("another owner has taken over and written LSN %d under an epoch above %d",
				state.Last.LSN, l.GetEpoch()))
		}
	}
	return nil
}
