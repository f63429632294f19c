package quorum

import (
	"context"
	"errors"
	"fmt"
	"time"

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

// suspendLease ends the lease, because a member has refused the epoch of a renewal sent at sendTime. If this
// machine's clock has stood still, another owner may have opened the database. A majority's grant restores the lease.
func (s *Session) suspendLease(sendTime, leaseDuration time.Duration) {
	if deadline := s.leaseDeadline.Load(); time.Duration(deadline) <= sendTime+subtractDrift(leaseDuration) {
		s.leaseDeadline.CompareAndSwap(deadline, min(deadline, int64(sendTime)))
	}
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
