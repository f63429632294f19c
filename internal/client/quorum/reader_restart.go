package quorum

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
)

// unknownLeaseError has a result of lease.GetRemainingUnknownLease that is not 0. An owner that
// restored nodes have forgotten may read later commits than a reader until then.
type unknownLeaseError struct{ remaining time.Duration }

func (e unknownLeaseError) Error() string {
	return fmt.Sprintf("its nodes have restarted, and an owner from before that can read for another %v", e.remaining.Round(time.Millisecond))
}

func (unknownLeaseError) Unwrap() error { return cluster.ErrUnavailable }

// retryAfterUnknownLease is RetryOperation, which it repeats once after the wait that an unknownLeaseError asks for.
func (r *Reader) retryAfterUnknownLease(ctx context.Context, attempt func(context.Context, *cluster.View) error) error {
	err := r.client.RetryOperation(ctx, attempt)
	refusal, isRefusal := errors.AsType[unknownLeaseError](err)
	if !isRefusal {
		return err
	}
	if sleepErr := clock.Sleep(ctx, refusal.remaining); sleepErr != nil {
		return errors.Join(err, sleepErr)
	}
	return r.client.RetryOperation(ctx, func(ctx context.Context, view *cluster.View) error {
		err := attempt(ctx, view)
		// A member of another majority can have started later.
		if refusal, isRefusal := errors.AsType[unknownLeaseError](err); isRefusal {
			return refusal
		}
		return err
	})
}
