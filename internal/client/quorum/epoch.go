package quorum

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// lateProbeTimeout is the extra wait for the members outside the first majority.
const lateProbeTimeout = 50 * time.Millisecond

// probeLock reads the members' states. A member that would refuse the session a
// new epoch counts as a failure, with its state in the reply.
func (s *Session) probeLock(view *clusterView) *fanout.Collector {
	collector := s.client.probeMembers(view, getHomeAddress(s.name))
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

// acquireEpoch returns a reader with the responses of a majority that has made epoch durable.
func (s *Session) acquireEpoch(ctx context.Context, view *clusterView, epoch uint64) (*logReader, error) {
	reader := &logReader{session: s, term: s.client.startLeaseTerm(), sealEpoch: epoch}
	collector := s.client.sendToMembers(view, getHomeAddress(s.name), transport.LaneControl, func(route wire.Route, _ placement.NodeID) wire.Message {
		return &wire.Acquire{Route: route, Epoch: epoch, Owner: s.owner}
	})
	_, err := reader.addResponses(ctx, view, placement.HomeGroup, collector)
	return reader, err
}

// startReacquisition takes a higher epoch in the background, after a node refused the current one.
func (s *Session) startReacquisition() {
	if s.getFailure() != nil || !s.isReacquiring.CompareAndSwap(false, true) {
		return
	}
	s.client.startBackground(func() {
		defer panics.Recover(s.setFailure)
		err := s.client.retryOperation(s.client.ctx, s.reacquireEpoch)
		if s.isReacquiring.Store(false); err != nil {
			s.client.options.Logger.Warn("cannot regain the lease", "database", s.name, "error", err)
			return
		}
		s.writer.appendLateBarrier()
	})
}

// reacquireEpoch continues only if no other owner's open has succeeded.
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
	reader, err := s.acquireEpoch(ctx, view, max(chooseEpoch(probes), s.epoch.Load()+1))
	if errors.Is(err, wire.StatusLeaseHeld) {
		// A member that has merged an epoch that this session did not win assumes that the lease is another's.
		s.noteForeignGrants(probes.Successes)
	} else if err == nil {
		err = s.adoptEpoch(ctx, reader)
	}
	if s.getFailure() != nil {
		s.releaseGrants(ctx)
	}
	return err
}

// adoptEpoch switches to the epoch that reader has acquired, unless another owner's record follows the session's.
func (s *Session) adoptEpoch(ctx context.Context, reader *logReader) error {
	if err := s.sealLogEnd(ctx, reader); err != nil {
		return err
	}
	if failure := s.checkNoForeignRecord(reader.listStates()); failure != nil {
		return permanentError{failure}
	}
	s.epoch.Store(reader.sealEpoch)
	s.extendLease(reader.term)
	return nil
}

// sealLogEnd seals each group in which a record can follow the session's. Until one is sealed, commits
// under the previous epoch can continue, and move the log again.
func (s *Session) sealLogEnd(ctx context.Context, reader *logReader) error {
	for groupCount := 0; groupCount < len(reader.groups); {
		groupCount = len(reader.groups)
		committed, inFlight := s.getPositions()
		for _, group := range []placement.LogGroup{committed.Next, inFlight.Next} {
			if _, err := reader.fetchResponses(ctx, group); err != nil {
				return err
			}
		}
	}
	return nil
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
	committed, inFlight := s.getPositions()
	for _, state := range states {
		if state.Last.LSN > committed.LSN && state.Last != inFlight {
			return s.recordFailure(fmt.Errorf("another owner has taken over and written LSN %d under an epoch above %d",
				state.Last.LSN, s.epoch.Load()))
		}
	}
	return nil
}
