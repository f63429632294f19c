package quorum

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// leaseWaitTimeout bounds the wait for a lapsed lease to be regained.
const leaseWaitTimeout = 3 * time.Second

func (s *Session) hasValidLease() bool {
	return s.client.options.Clock() < s.term.Load().deadline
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

// leaseTerm is what the sender of a lease request gains if a majority of the home group grants it.
type leaseTerm struct {
	// sendTime and deadline are on the client's clock.
	sendTime, deadline time.Duration
	// readings are those of wire.Route.Reading.
	readings clockReadings
}

// startLeaseTerm must precede the request.
func (c *Client) startLeaseTerm() *leaseTerm {
	now := c.options.Clock()
	return &leaseTerm{now, now + subtractDrift(c.view.Load().LeaseDuration), c.copyClockReadings()}
}

// extendLease records that a majority has granted the request of term.
func (s *Session) extendLease(term *leaseTerm) {
	s.term.Store(term)
	s.needsRenewal.Store(false)
	s.announceLeaseChange()
}

// suspendLease ends the lease, because a member has refused the epoch in the request of refused. If this
// machine's clock has stood still, another owner may have opened the database. A majority's grant restores the lease.
func (s *Session) suspendLease(refused *leaseTerm) {
	if term := s.term.Load(); term.sendTime <= refused.sendTime {
		s.term.CompareAndSwap(term, &leaseTerm{term.sendTime, min(term.deadline, refused.sendTime), term.readings})
	}
}

func (s *Session) buildGuard(route wire.Route, epoch uint64, view *clusterView, receiver placement.NodeID) wire.Guard {
	term := s.term.Load()
	route.Reading = term.readings.getReading(receiver).node
	return wire.Guard{
		Claim:    wire.Claim{Route: route, Epoch: epoch, Token: s.owner.Token},
		Deadline: view.getPeer(receiver).convertDeadline(term.deadline),
	}
}

// handleRefusal starts whatever makes a node accept the session's writes again.
func (s *Session) handleRefusal(err error) {
	if errors.Is(err, wire.StatusStaleEpoch) {
		s.startReacquisition()
	} else if errors.Is(err, wire.StatusLeaseExpired) || errors.Is(err, wire.StatusStaleReading) {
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
