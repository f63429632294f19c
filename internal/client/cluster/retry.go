package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// The factor between two pauses grows by one for each retriesPerGrowthStep operations of the process that pause.
const retriesPerGrowthStep = 16

// permanentError ends RetryOperation with the wrapped error.
type permanentError struct{ error }

func (e permanentError) Unwrap() error { return e.error }

// ErrUnavailable reports that there is no reachable majority or no valid lease.
var ErrUnavailable = errors.New("cluster is unavailable")

// MarkPermanent wraps the error of an attempt, so that RetryOperation returns err at once.
func MarkPermanent(err error) error { return permanentError{err} }

// IsRejected reports whether err would recur on every attempt. One member's conflict proves that the owner has a clone.
func IsRejected(err error) bool {
	return fanout.IsRejection(err) || errors.Is(err, wire.StatusConflict)
}

// RetryOperation calls attempt with the current view until it succeeds or timing.OperationTimeout passes.
func (c *Client) RetryOperation(ctx context.Context, attempt func(context.Context, *View) error) error {
	ctx, cancel := WithLazyTimeout(ctx, timing.OperationTimeout)
	defer cancel()
	attemptTimeout := timing.FirstAttemptTimeout
	for delay := timing.FirstRetryDelay; ; delay = c.increaseRetryDelay(delay) {
		view := c.view.Load()
		attemptCtx, cancelAttempt := WithLazyTimeout(ctx, attemptTimeout)
		var err error
		if attemptTimeout == timing.FirstAttemptTimeout {
			err = attempt(attemptCtx, view)
		} else {
			err = c.runUntilNodeIsDown(attemptCtx, view, attempt)
		}
		if attemptCtx.Err() != nil {
			attemptTimeout *= 2
		}
		cancelAttempt()
		if permanent, isPermanent := errors.AsType[permanentError](err); isPermanent {
			return permanent.error
		}
		if errors.Is(err, transport.ErrUntrusted) && c.tryReplaceView(ctx, view) {
			continue // Other nodes may have taken over the addresses in view.
		}
		if err == nil || IsRejected(err) {
			return err
		}
		if delay > timing.FirstRetryDelay {
			c.RequestMapFromAnyNode()
		}
		if !c.waitForRetry(ctx, view, delay, err) {
			return fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
	}
}

// PauseBeforeRetry is the pause of RetryOperation after the error cause, for a caller with its own loop. It increases delay, which starts at 0.
func (c *Client) PauseBeforeRetry(ctx context.Context, delay *time.Duration, cause error) error {
	*delay = max(c.increaseRetryDelay(*delay), timing.FirstRetryDelay)
	c.waitForRetry(ctx, c.view.Load(), *delay, cause)
	return cmp.Or(ctx.Err(), c.ctx.Err())
}

// increaseRetryDelay keeps the retries of many databases from overloading the nodes that return from an outage.
func (c *Client) increaseRetryDelay(delay time.Duration) time.Duration {
	count := time.Duration(c.retryCount.Load())
	return min((2+count/retriesPerGrowthStep)*delay, max(count*timing.RetrySpacing, timing.MaxRetryDelay), timing.MaxSpacedRetryDelay)
}

// isCatchingUp reports whether every member that has refused the attempt with the error err does not vote yet.
func isCatchingUp(err error) bool {
	shortfall, isShortfall := errors.AsType[*fanout.ShortfallError](err)
	return isShortfall && len(shortfall.Failures) > 0 &&
		!slices.ContainsFunc(shortfall.Failures, func(failure fanout.Response) bool { return !errors.Is(failure.Err, wire.StatusNotReady) })
}

// waitForRetry waits for about delay or for a view newer than view. It returns false if ctx or the client ends.
func (c *Client) waitForRetry(ctx context.Context, view *View, delay time.Duration, cause error) bool {
	count, superseded := c.retryCount.Add(1), view.superseded
	defer c.retryCount.Add(-1)
	if count >= retriesPerGrowthStep && isCatchingUp(cause) {
		// Early retries of that many operations take more of the nodes' time than the catch-up does, and no map ends it.
		delay, superseded = max(delay, min(time.Duration(count)*timing.RetrySpacing, timing.MaxSpacedRetryDelay)), nil
	}
	timer := time.NewTimer(c.AddJitter(delay))
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-superseded:
	case <-ctx.Done():
	case <-c.ctx.Done():
	}
	return ctx.Err() == nil && c.ctx.Err() == nil
}

// RetryTransfer is RetryOperation for an attempt that moves size bytes to or from nodes.
func (c *Client) RetryTransfer(ctx context.Context, nodes []placement.NodeID, size int, attempt func(context.Context, *View) error) error {
	return c.StripeTransfers.RunTransfer(ctx, nodes, size, func() error {
		return c.RetryOperation(ctx, func(_ context.Context, view *View) error {
			attemptCtx, cancel := WithLazyTimeout(ctx, timing.TransferResendTimeout)
			defer cancel()
			return attempt(attemptCtx, view)
		})
	})
}
