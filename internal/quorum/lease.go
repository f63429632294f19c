package quorum

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/fanout"
	"github.com/pumice-fleetworks/picket/internal/panics"
	"github.com/pumice-fleetworks/picket/internal/wire"
)

// leaseWaitTimeout bounds the wait for a lapsed lease to be regained.
const leaseWaitTimeout = 3 * time.Second

func (s *Session) hasValidLease() bool {
	return s.client.options.Clock() < time.Duration(s.leaseDeadline.Load())
}

// CheckLease returns nil while no other owner can have opened the database.
// After a lapse it waits up to leaseWaitTimeout for a renewal. If the grant of a
// contender that has not written prevents that, it waits up to one lease longer.
func (s *Session) CheckLease() error {
	if err := s.getFailure(); err != nil || s.hasValidLease() {
		return err
	}
	err := s.awaitLease(leaseWaitTimeout)
	if grantEnd := s.foreignGrantEnd.Load(); grantEnd != nil && errors.Is(err, ErrUnavailable) {
		if remaining := time.Until(*grantEnd) + leaseWaitTimeout; remaining > 0 {
			return s.awaitLease(min(remaining, s.client.view.Load().LeaseDuration))
		}
	}
	return err
}

func (s *Session) awaitLease(duration time.Duration) error {
	timeout := time.NewTimer(duration)
	defer timeout.Stop()
	s.requestRenewal()
	for {
		changed := s.watchLease()
		if err := s.getFailure(); err != nil || s.hasValidLease() {
			return err
		}
		select {
		case <-changed:
		case <-timeout.C:
			return fmt.Errorf("%w: the lease of %q has lapsed, and no majority of group %d renewed it within %v",
				ErrUnavailable, s.name, s.groupIndex, duration)
		}
	}
}

func (s *Session) watchLease() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.leaseChanged == nil {
		s.leaseChanged = make(chan struct{})
	}
	return s.leaseChanged
}

func (s *Session) announceLeaseChange() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.leaseChanged != nil {
		close(s.leaseChanged)
		s.leaseChanged = nil
	}
}

// extendLease records that a majority granted a request sent at sendTime.
func (s *Session) extendLease(sendTime, leaseDuration time.Duration) {
	s.leaseDeadline.Store(int64(sendTime + subtractDrift(leaseDuration)))
	s.needsRenewal.Store(false)
	s.announceLeaseChange()
}

func (s *Session) buildGuard(route wire.Route, epoch uint64, receiver *peer) wire.Guard {
	return wire.Guard{
		Claim:    wire.Claim{Route: route, Epoch: epoch, Token: s.owner.Token},
		Deadline: receiver.convertDeadline(time.Duration(s.leaseDeadline.Load())),
	}
}

// handleRefusal starts whatever makes a node accept the session's writes again.
func (s *Session) handleRefusal(err error) {
	if errors.Is(err, wire.StatusStaleEpoch) {
		s.startReacquisition()
	} else if errors.Is(err, wire.StatusLeaseExpired) {
		s.requestRenewal()
	}
}

// retryWithLease is retryOperation for an operation that needs the lease.
func (s *Session) retryWithLease(ctx context.Context, attempt func(context.Context, *clusterView) error) error {
	return s.client.retryOperation(ctx, func(ctx context.Context, view *clusterView) error {
		if err := s.CheckLease(); err != nil {
			return permanentError{err}
		}
		err := attempt(ctx, view)
		s.handleRefusal(err)
		return err
	})
}

// probeLock reads the members' states. A member that would refuse the session a
// new epoch counts as a failure, with its state in the reply.
func (s *Session) probeLock(view *clusterView) *fanout.Collector {
	collector := s.client.sendToMembers(view, s.name, func(route wire.Route, _ *peer) wire.Message {
		return &wire.Probe{Route: route}
	})
	collector.Check = func(response *fanout.Response) error {
		state, err := wire.GetBody[*wire.LockState](&response.Reply)
		if err == nil && state.RemainingLease > 0 && state.Lock.Owner.Token != s.owner.Token {
			return wire.StatusLeaseHeld
		}
		return err
	}
	return collector
}

// listStates returns the lock states that responses carry.
func listStates(responses ...[]fanout.Response) []*wire.LockState {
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

// chooseEpoch returns an epoch above every one that probes has seen.
func chooseEpoch(probes *fanout.Collector) uint64 {
	var highestEpoch uint64
	for _, state := range listStates(probes.Successes, probes.Failures) {
		highestEpoch = max(highestEpoch, state.Lock.Epoch)
	}
	return highestEpoch + 1
}

// acquireEpoch returns the responses of a majority that has made epoch durable.
func (s *Session) acquireEpoch(ctx context.Context, view *clusterView, epoch uint64) ([]fanout.Response, error) {
	collector := s.client.sendToMembers(view, s.name, func(route wire.Route, _ *peer) wire.Message {
		return &wire.Acquire{Route: route, Epoch: epoch, Owner: s.owner}
	})
	collector.Check = fanout.RequireBody[*wire.LockState]
	if s.awaitsAllGrants {
		collector.AwaitAll(ctx)
	}
	err := collector.AwaitSuccesses(ctx, view.Groups[s.groupIndex].CountMajority())
	return collector.Successes, err
}

// startReacquisition takes a higher epoch in the background, after a node refused the current one.
func (s *Session) startReacquisition() {
	if s.getFailure() != nil || !s.isReacquiring.CompareAndSwap(false, true) {
		return
	}
	s.client.startBackground(func() {
		defer s.isReacquiring.Store(false)
		defer panics.Recover(s.setFailure)
		if err := s.client.retryOperation(s.client.ctx, s.reacquireEpoch); err != nil {
			s.client.options.Logger.Warn("cannot regain the lease", "database", s.name, "error", err)
		}
	})
}

// reacquireEpoch needs no barrier: it continues only if no other owner's open
// succeeded, so no earlier owner can have a commit of unknown outcome.
func (s *Session) reacquireEpoch(ctx context.Context, view *clusterView) error {
	if s.getFailure() != nil {
		return nil
	}
	probes := s.probeLock(view)
	err := probes.AwaitSuccesses(ctx, view.Groups[s.groupIndex].CountMajority())
	if failure := s.checkNoForeignRecord(listStates(probes.Successes, probes.Failures)); failure != nil {
		return permanentError{failure}
	}
	if err != nil {
		for _, state := range listStates(probes.Failures) {
			s.foreignGrantEnd.Store(new(time.Now().Add(state.RemainingLease)))
		}
		return err
	}
	// A member that refused the current epoch may not be among the first to answer.
	stragglerCtx, cancel := context.WithTimeout(ctx, stragglerTimeout)
	probes.AwaitAll(stragglerCtx)
	cancel()
	epoch, sendTime := max(chooseEpoch(probes), s.epoch.Load()+1), s.client.options.Clock()
	grants, err := s.acquireEpoch(ctx, view, epoch)
	if err == nil {
		if failure := s.checkNoForeignRecord(listStates(grants)); failure != nil {
			err = permanentError{failure}
		} else {
			s.epoch.Store(epoch)
			s.extendLease(sendTime, view.LeaseDuration)
		}
	}
	if s.getFailure() != nil {
		s.releaseGrants(ctx)
	}
	return err
}

// stragglerTimeout is the extra wait for the members outside the first majority.
const stragglerTimeout = 50 * time.Millisecond

// checkNoForeignRecord fails the session if another owner has appended to the log.
func (s *Session) checkNoForeignRecord(states []*wire.LockState) error {
	s.mutex.Lock()
	committed, inFlight := s.committed, s.inFlight
	s.mutex.Unlock()
	for _, state := range states {
		if state.Last.LSN > committed.LSN && state.Last != inFlight {
			return s.recordFailure(fmt.Errorf("another owner has taken over and written LSN %d under an epoch above %d",
				state.Last.LSN, s.epoch.Load()))
		}
	}
	return nil
}
