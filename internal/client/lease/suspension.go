package lease

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// FencedCommitError is the error of a commit with an unknown outcome whose lease has failed.
type FencedCommitError struct {
	error
	// LSN is that of the commit's record. The volume's own LSN is no substitute: it omits the writer's empty records.
	LSN uint64
}

func (e *FencedCommitError) Unwrap() error { return e.error }

// Suspend follows the commit at lsn, which has failed with cause but may be stored. It returns that commit's error, which always wraps ErrUnknownOutcome.
// Until Resume, the lease is neither valid nor renewed, so an owner that has become idle keeps no other from opening the database.
// After wire.StatusSizeLimit, the caller must call Resume at once.
func (l *Lease) Suspend(lsn uint64, cause error) error {
	wrapUnknownOutcome := func(cause error) error { return fmt.Errorf("%w: LSN %d: %w", ErrUnknownOutcome, lsn, cause) }
	if errors.Is(cause, wire.StatusConflict) || l.GetFailure() != nil {
		return &FencedCommitError{wrapUnknownOutcome(l.RecordFailure(cause)), lsn} // RecordFailure can return an earlier failure.
	}
	err := wrapUnknownOutcome(cause)
	// The operations that get this error have committed nothing, so it must not wrap ErrUnknownOutcome.
	suspension := fmt.Errorf("%w: %q awaits its next transaction, because %s", cluster.ErrUnavailable, l.Name, err.Error())
	l.updateState(func(s *state) {
		if s.suspension = suspension; errors.Is(cause, wire.StatusSizeLimit) {
			s.resumed = make(chan struct{})
		}
	})
	return err
}

// getSettledError is the error of the state. It first waits for the settlement of a refused commit, which must fail no read.
func (l *Lease) getSettledError() error {
	s := l.state.Load()
	for ; s.suspension != nil && s.resumed != nil; s = l.state.Load() {
		select {
		case <-s.resumed:
		case <-time.After(timing.LeaseWaitTimeout):
			return l.state.Load().getError()
		}
	}
	return s.getError()
}

// Resume takes a higher epoch, which settles the end of the log, and calls applyOutcome before the lease is valid again.
// After an error the lease stays suspended, unless it has failed. Calls must not overlap.
func (l *Lease) Resume(ctx context.Context, applyOutcome func() error) error {
	l.updateState(func(s *state) { s.isResuming = true })
	defer l.updateState(func(s *state) {
		if s.resumed != nil {
			close(s.resumed)
		}
		s.isResuming, s.resumed = false, nil
	})
	// A member that has restarted takes the lease for another owner's until it sees a renewal.
	l.RequestRenewal()
	if err := l.regainLease(ctx); err != nil {
		return err
	}
	if err := applyOutcome(); err != nil {
		return l.RecordFailure(err)
	}
	l.updateState(func(s *state) { s.suspension = nil })
	l.log.AppendLateBarrier()
	return nil
}
