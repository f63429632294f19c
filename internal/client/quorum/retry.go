package quorum

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const (
	// operationTimeout bounds every operation that needs a majority.
	operationTimeout = 10 * time.Second
	// firstAttemptTimeout doubles with each attempt that reaches it.
	firstAttemptTimeout = time.Second
	firstRetryDelay     = time.Millisecond
	maxRetryDelay       = 250 * time.Millisecond
)

// permanentError ends retryOperation with the wrapped error.
type permanentError struct{ error }

// isRejected reports whether err would recur on every attempt.
func isRejected(err error) bool {
	return errors.Is(err, transport.ErrUntrusted) || errors.Is(err, wire.StatusDenied) || errors.Is(err, wire.StatusInvalid) ||
		errors.Is(err, wire.StatusConflict)
}

// retryOperation calls attempt with the current view until it succeeds or operationTimeout passes.
func (c *Client) retryOperation(ctx context.Context, attempt func(context.Context, *clusterView) error) error {
	ctx, cancel := withLazyTimeout(ctx, operationTimeout)
	defer cancel()
	attemptTimeout := firstAttemptTimeout
	for delay := firstRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		view := c.view.Load()
		attemptCtx, cancelAttempt := withLazyTimeout(ctx, attemptTimeout)
		err := attempt(attemptCtx, view)
		if attemptCtx.Err() != nil {
			attemptTimeout *= 2
		}
		cancelAttempt()
		if permanent, isPermanent := errors.AsType[permanentError](err); isPermanent {
			return permanent.error
		}
		if err == nil || isRejected(err) {
			return err
		}
		if delay > firstRetryDelay {
			c.requestMapFromAnyNode()
		}
		if !c.waitForRetry(ctx, view, delay) {
			return fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
	}
}

// waitForRetry waits for about delay or for a view newer than view. It returns false if ctx or the client ends.
func (c *Client) waitForRetry(ctx context.Context, view *clusterView, delay time.Duration) bool {
	timer := time.NewTimer(c.addJitter(delay))
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-view.superseded:
	case <-ctx.Done():
	case <-c.ctx.Done():
	}
	return ctx.Err() == nil && c.ctx.Err() == nil
}
