package quorum

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
)

// Cached blocks need no server, so the client itself ends their use when its certificate is revoked.

// accessPeriod has a context that the next revocation cancels. The zero value is ready for use.
type accessPeriod struct {
	mutex  sync.Mutex
	ctx    context.Context
	cancel context.CancelCauseFunc
}

func (p *accessPeriod) getContext() context.Context {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.ctx == nil || p.ctx.Err() != nil {
		p.ctx, p.cancel = context.WithCancelCause(context.Background())
	}
	return p.ctx
}

func (p *accessPeriod) endPeriod(cause error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.cancel != nil {
		p.cancel(cause)
	}
}

// handleRevocation ends the terms of all leases, and the running read transactions. Both work again with a new certificate.
func (c *Client) handleRevocation(cause error) {
	c.leases.EndTerms()
	c.access.endPeriod(fmt.Errorf("%w: %w", ErrUnavailable, cause))
}

// readAccess ties the transactions of a Reader to the access period in which they have begun.
type readAccess struct {
	period *accessPeriod
	// ctx and stopWatching are nil outside a transaction.
	ctx          atomic.Pointer[context.Context]
	stopWatching func() bool
}

// startWatching calls handleEnd when ctx, a result of accessPeriod.getContext, ends before endWatching.
func (a *readAccess) startWatching(ctx context.Context, handleEnd func()) {
	a.endWatching()
	a.ctx.Store(&ctx)
	a.stopWatching = context.AfterFunc(ctx, handleEnd)
}

func (a *readAccess) endWatching() {
	if a.ctx.Store(nil); a.stopWatching != nil {
		a.stopWatching()
		a.stopWatching = nil
	}
}

// CheckAccess returns an error if the certificate has been revoked during the running transaction.
func (r *Reader) CheckAccess() error {
	if ctx := r.access.ctx.Load(); ctx != nil {
		return context.Cause(*ctx)
	}
	return nil
}
