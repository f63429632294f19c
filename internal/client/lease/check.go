package lease

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// RetryTransfer is RetryWithLease for an attempt that moves size bytes to or from nodes.
func (l *Lease) RetryTransfer(ctx context.Context, nodes []placement.NodeID, size int, attempt func(context.Context, *cluster.View) error) error {
	return l.Client.StripeTransfers.RunTransfer(ctx, nodes, size, func() error {
		return l.RetryWithLease(ctx, func(_ context.Context, view *cluster.View) error {
			attemptCtx, cancel := cluster.WithLazyTimeout(ctx, timing.TransferResendTimeout)
			defer cancel()
			return attempt(attemptCtx, view)
		})
	})
}

// CheckLease returns nil while no other owner can have opened the database.
// After a lapse it waits up to timing.LeaseWaitTimeout for a renewal. If the grant of a
// contender that has not written, or of an owner that restarted members may have forgotten, prevents that, it waits up to one lease longer.
// If restarted members have ended the term early, it waits for their votes until timing.OperationTimeout after that.
func (l *Lease) CheckLease() error {
	if err := l.getSettledError(); err != nil || l.hasValidTerm() {
		return err
	}
	err := l.awaitLease(max(timing.LeaseWaitTimeout, time.Until(l.state.Load().restartWaitEnd).Round(time.Millisecond)))
	if s := l.state.Load(); errors.Is(err, cluster.ErrUnavailable) {
		if remaining := max(time.Until(s.foreignGrantEnd), time.Until(s.unknownLeaseEnd)) + timing.LeaseWaitTimeout; remaining > 0 {
			return l.awaitLease(min(remaining, l.Client.GetView().LeaseDuration))
		}
	}
	return err
}

// AllowsAttempt reports whether RetryWithLease would make an attempt with view at once. It does not block.
func (l *Lease) AllowsAttempt(view *cluster.View) bool {
	return l.state.Load().getError() == nil && l.hasValidTerm() && l.checkNoLoss(view) == nil
}

func (l *Lease) awaitLease(duration time.Duration) error {
	timeout := time.NewTimer(duration)
	defer timeout.Stop()
	l.RequestRenewal()
	for {
		changed := l.watchState()
		if err := l.getSettledError(); err != nil || l.hasValidTerm() {
			return err
		}
		select {
		case <-changed:
		case <-timeout.C:
			return fmt.Errorf("%w: the lease of %q has lapsed, and no majority of group %d renewed it within %v",
				cluster.ErrUnavailable, l.Name, l.HomeGroup, duration)
		}
	}
}

// HandleRefusal starts whatever makes a node accept the owner's writes again.
func (l *Lease) HandleRefusal(err error) {
	if errors.Is(err, wire.StatusStaleEpoch) {
		l.startReacquisition()
	} else if errors.Is(err, wire.StatusLeaseExpired) || errors.Is(err, wire.StatusStaleReading) {
		l.RequestRenewal()
	}
}

// RetryWithLease is RetryOperation for an operation that needs the lease.
func (l *Lease) RetryWithLease(ctx context.Context, attempt func(context.Context, *cluster.View) error) error {
	return l.Client.RetryOperation(ctx, func(ctx context.Context, view *cluster.View) error {
		if err := l.CheckLease(); err != nil {
			return cluster.MarkPermanent(err)
		}
		// The term can outlast a restore or a recovery, and a shard of the new history can have a version that a read accepts.
		if err := l.checkNoLoss(view); err != nil {
			return cluster.MarkPermanent(err)
		}
		err := attempt(ctx, view)
		l.HandleRefusal(err)
		return err
	})
}
