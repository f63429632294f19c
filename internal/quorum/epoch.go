package quorum

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/fanout"
	"github.com/pumice-fleetworks/picket/internal/panics"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/wire"
)

// lateProbeTimeout is the extra wait for the members outside the first majority.
const lateProbeTimeout = 50 * time.Millisecond

// probeLock reads the members' states. A member that would refuse the session a
// new epoch counts as a failure, with its state in the reply.
func (s *Session) probeLock(view *clusterView) *fanout.Collector {
	collector := s.client.sendToMembers(view, s.name, transport.LaneControl, func(route wire.Route, _ *peer) wire.Message {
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
	collector := s.client.sendToMembers(view, s.name, transport.LaneControl, func(route wire.Route, _ *peer) wire.Message {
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
		s.noteForeignGrants(probes.Failures)
		return err
	}
	// A member that refused the current epoch may not be among the first to answer.
	lateProbeCtx, cancel := context.WithTimeout(ctx, lateProbeTimeout)
	probes.AwaitAll(lateProbeCtx)
	cancel()
	epoch, sendTime := max(chooseEpoch(probes), s.epoch.Load()+1), s.client.options.Clock()
	grants, err := s.acquireEpoch(ctx, view, epoch)
	if errors.Is(err, wire.StatusLeaseHeld) {
		// A member that has merged an epoch that this session did not win assumes that the lease is another's.
		s.noteForeignGrants(probes.Successes)
	} else if err == nil {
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

// noteForeignGrants makes CheckLease wait for the longest lease in probes.
func (s *Session) noteForeignGrants(probes []fanout.Response) {
	var remaining time.Duration
	for _, state := range listStates(probes) {
		remaining = max(remaining, state.RemainingLease)
	}
	if remaining > 0 {
		s.foreignGrantEnd.Store(new(time.Now().Add(remaining)))
	}
}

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
