package lease

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/platform/observable"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// state is everything about a lease that changes. A published state is immutable.
type state struct {
	epoch uint64
	term  Term
	// grantedDeadline is the deadline of term before any suspendTerm.
	grantedDeadline time.Duration
	// releasedEpoch is the last epoch that HandOver has released, or 0. The members refuse its token for good, and a
	// late release must not end a later lease. So releasedToken belongs to the epochs up to that one, and token to the others.
	releasedEpoch, releasedToken, token uint64
	// nextAddress is wire.Release.NextAddress.
	nextAddress string
	// failure wraps ErrFailed once the lease has ended, and never changes after that.
	failure error
	// suspension is the error of every use of the lease between Suspend and a successful Resume.
	suspension error
	// resumed is nil unless Resume follows Suspend at once. It is closed when that call has its result.
	resumed chan struct{}
	// isResuming is set during Resume. A suspended lease is renewed only then.
	isResuming bool
	// isAcquiring is set during a takeover or a reacquisition, and keeps another one from starting.
	isAcquiring bool
	// knowsLogEnd is set once the takeover has finished.
	knowsLogEnd bool
	// needsRenewal asks for a renewal ahead of the schedule.
	needsRenewal bool
	// foreignGrantEnd is when the contender's grant that last prevented a reacquisition expires, or zero.
	foreignGrantEnd time.Time
	// restartWaitEnd is until when operations wait for the restarted members that have ended the term, or zero.
	restartWaitEnd time.Time
	// unknownLeaseEnd is until when checkNoUnknownSuccessor has last failed, or zero.
	unknownLeaseEnd time.Time
}

// Term is what the sender of a lease request gains if a majority of the home group grants it.
type Term struct {
	// sendTime and deadline are on the client's clock.
	sendTime, deadline time.Duration
	// Readings are those of wire.Route.Reading.
	Readings cluster.ClockReadings
	// clusterMap is the client's map at sendTime.
	clusterMap *placement.Map
}

// StartTerm must precede the request.
func StartTerm(client *cluster.Client) Term {
	now, view := client.Clock(), client.GetView()
	return Term{now, now + cluster.SubtractDrift(view.LeaseDuration), client.CopyClockReadings(), view.Map}
}

func (s *state) getError() error {
	if s.failure != nil {
		return s.failure
	}
	return s.suspension
}

// isReleased is true from HandOver until the owner has regained the lease.
func (s *state) isReleased() bool { return s.releasedEpoch > 0 && s.epoch == s.releasedEpoch }

func (s *state) getToken(epoch uint64) uint64 {
	if s.releasedEpoch > 0 && epoch <= s.releasedEpoch {
		return s.releasedToken
	}
	return s.token
}

// extendTerm records that a majority has granted the request of term.
func (s *state) extendTerm(term Term) {
	if !s.isReleased() {
		s.term, s.grantedDeadline, s.needsRenewal = term, term.deadline, false
		s.restartWaitEnd, s.unknownLeaseEnd = time.Time{}, time.Time{}
	}
}

// suspendTerm ends the term, because of an answer to the request of refused. If this machine's clock has
// stood still or all servers have been restored, another owner may have opened the database. A majority's grant restores the lease.
func (s *state) suspendTerm(refused Term) {
	if s.term.sendTime <= refused.sendTime {
		s.term.deadline = min(s.term.deadline, refused.sendTime)
	}
}

// updateState publishes a copy of the state with change applied, and returns the state that it replaced.
func (l *Lease) updateState(change func(*state)) (previous *state) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previous = l.state.Load()
	next := *previous
	change(&next)
	if next.getError() == nil {
		l.readDeadline.Store(int64(next.term.deadline))
	} else {
		l.readDeadline.Store(0)
	}
	l.state.Store(&next)
	if l.changed != nil && (next.getError() != nil || next.term.deadline > previous.term.deadline) {
		close(l.changed)
		l.changed = nil
	}
	return previous
}

func (l *Lease) watchState() <-chan struct{} {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.changed == nil {
		l.changed = make(chan struct{})
	}
	return l.changed
}

// GetEpoch returns the epoch under which the owner writes now.
func (l *Lease) GetEpoch() uint64 { return l.state.Load().epoch }

// GetTerm returns the latest term, which the caller must not modify.
func (l *Lease) GetTerm() *Term { return &l.state.Load().term }

// GetFailure returns the error that has ended the lease, or nil.
func (l *Lease) GetFailure() error { return l.state.Load().failure }

// IsValid reports whether the lease has not failed, lapsed or been suspended.
func (l *Lease) IsValid() bool { return l.state.Load().getError() == nil && l.hasValidTerm() }

// GetReadDeadline returns the word that holds the time, on the client's clock, until which IsValid is true.
func (l *Lease) GetReadDeadline() *observable.Integer[int64] { return &l.readDeadline }

func (l *Lease) hasValidTerm() bool { return l.Client.Clock() < l.GetTerm().deadline }

// RecordFailure ends the lease and its renewals. It returns the error of the first failure.
func (l *Lease) RecordFailure(cause error) error {
	err := fmt.Errorf("%w: %q: %w", ErrFailed, l.Name, cause)
	if previous := l.updateState(func(s *state) { s.failure = cmp.Or(s.failure, err) }); previous.failure != nil {
		return previous.failure
	}
	if l.manager.removeLease(l); l.NotifyFailure != nil {
		l.NotifyFailure(err)
	}
	return err
}

// setFailure is RecordFailure for a cause that only later calls report.
func (l *Lease) setFailure(cause error) { _ = l.RecordFailure(cause) }

// Close ends the lease and its renewals. It releases no grant.
func (l *Lease) Close() { l.setFailure(errors.New("the session is closed")) }
