package cluster

import (
	"context"
	"sync"
	"time"
)

// lazyTimeout is context.WithTimeout without a timer until one is needed. Starting a timer
// can wake another thread, and a read that is answered before its hedge delay needs none.
type lazyTimeout struct {
	parent   context.Context
	deadline time.Time

	mutex      sync.Mutex
	started    context.Context
	cancel     context.CancelFunc
	isCanceled bool
}

// WithLazyTimeout is context.WithTimeout with a lazyTimeout.
func WithLazyTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	t := &lazyTimeout{parent: parent, deadline: time.Now().Add(timeout)}
	return t, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.isCanceled = true; t.started != nil {
			t.cancel()
		}
	}
}

func (t *lazyTimeout) startTimer() context.Context {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.started == nil {
		if t.started, t.cancel = context.WithDeadline(t.parent, t.deadline); t.isCanceled {
			t.cancel()
		}
	}
	return t.started
}

func (t *lazyTimeout) Deadline() (time.Time, bool) { return t.startTimer().Deadline() }
func (t *lazyTimeout) Done() <-chan struct{}       { return t.startTimer().Done() }
func (t *lazyTimeout) Value(key any) any           { return t.startTimer().Value(key) }

func (t *lazyTimeout) Err() error {
	t.mutex.Lock()
	isPending := t.started == nil && !t.isCanceled
	t.mutex.Unlock()
	if isPending && time.Until(t.deadline) > 0 && t.parent.Err() == nil {
		return nil
	}
	return t.startTimer().Err()
}
