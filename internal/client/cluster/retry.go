package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// The factor between two pauses grows by one for each retriesPerGrowthStep operations of the process that pause.
const retriesPerGrowthStep = 16

// permanentError ends RetryOperation with the wrapped error.
type permanentError struct{ error }

// ErrUnavailable reports that there is no reachable majority or no valid lease.
var ErrUnavailable = errors.New("cluster is unavailable")

// MarkPermanent wraps the error of an attempt, so that RetryOperation returns err at once.
func MarkPermanent(err error) error { return permanentError{err} }

// IsRejected reports whether err would recur on every attempt.
func IsRejected(err error) bool {
	return errors.Is(err, transport.ErrUntrusted) || errors.Is(err, wire.StatusDenied) || errors.Is(err, wire.StatusInvalid) ||
		errors.Is(err, wire.StatusConflict)
}

// RetryOperation calls attempt with the current view until it succeeds or timing.OperationTimeout passes.
func (c *Client) RetryOperation(ctx context.Context, attempt func(context.Context, *View) error) error {
	ctx, cancel := WithLazyTimeout(ctx, timing.OperationTimeout)
	defer cancel()
	attemptTimeout := timing.FirstAttemptTimeout
	for delay := timing.FirstRetryDelay; ; delay = c.increaseRetryDelay(delay) {
		view := c.view.Load()
		attemptCtx, cancelAttempt := WithLazyTimeout(ctx, attemptTimeout)
		err := attempt(attemptCtx, view)
		if attemptCtx.Err() != nil {
			attemptTimeout *= 2
		}
		cancelAttempt()
		if permanent, isPermanent := errors.AsType[permanentError](err); isPermanent {
			return permanent.error
		}
		if err == nil || IsRejected(err) {
			return err
		}
		if delay > timing.FirstRetryDelay {
			c.RequestMapFromAnyNode()
		}
		if !c.waitForRetry(ctx, view, delay) {
			return fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
	}
}

// PauseBeforeRetry is the pause of RetryOperation for a caller with its own loop. It increases delay, which starts at 0.
func (c *Client) PauseBeforeRetry(ctx context.Context, delay *time.Duration) error {
	*delay = max(c.increaseRetryDelay(*delay), timing.FirstRetryDelay)
	c.waitForRetry(ctx, c.view.Load(), *delay)
	return cmp.Or(ctx.Err(), c.ctx.Err())
}

// increaseRetryDelay keeps the retries of many databases from overloading the nodes that return from an outage.
func (c *Client) increaseRetryDelay(delay time.Duration) time.Duration {
	count := time.Duration(c.retryCount.Load())
	return min((2+count/retriesPerGrowthStep)*delay, max(count*timing.RetrySpacing, timing.MaxRetryDelay), timing.MaxSpacedRetryDelay)
}

// waitForRetry waits for about delay or for a view newer than view. It returns false if ctx or the client ends.
func (c *Client) waitForRetry(ctx context.Context, view *View, delay time.Duration) bool {
	c.retryCount.Add(1)
	defer c.retryCount.Add(-1)
	timer := time.NewTimer(c.AddJitter(delay))
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-view.superseded:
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
