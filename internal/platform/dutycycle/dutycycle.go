// Package dutycycle limits the share of the time in which background requests are in flight.
package dutycycle

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pumice-fleetworks/picket/internal/platform/channels"
)

// MaxDelay bounds the wait for a request in flight, and again the pause after it. A request
// to a silent server therefore does not block those to other servers until its timeout.
const MaxDelay = 500 * time.Millisecond

// Limiter admits one request at a time, and pauses after each for a multiple of its latency.
// The rate so follows the speed and the load of the machines and the network.
type Limiter struct {
	pauseFactor time.Duration
	// startLock is held by the caller of WaitForStart that starts next. finished wakes it.
	startLock *semaphore.Weighted
	finished  chan struct{}

	mutex     sync.Mutex
	readyTime time.Time
}

// NewLimiter returns a limiter whose pauses are pauseFactor times as long as its requests.
func NewLimiter(pauseFactor int) *Limiter {
	return &Limiter{pauseFactor: time.Duration(pauseFactor), startLock: semaphore.NewWeighted(1), finished: make(chan struct{}, 1)}
}

// TryStart calls admitRequest if a request is due. After a result of true, the caller must call FinishRequest.
func (l *Limiter) TryStart(admitRequest func() bool) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	if now.Before(l.readyTime) || !admitRequest() {
		return false
	}
	l.readyTime = now.Add(MaxDelay)
	return true
}

// WaitForStart admits its callers in order. Unless it fails, the caller must call FinishRequest.
func (l *Limiter) WaitForStart(ctx context.Context) error {
	if l.startLock.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	defer l.startLock.Release(1)
	for !l.TryStart(func() bool { return true }) {
		select {
		case <-time.After(l.getDelay()):
		case <-l.finished:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

func (l *Limiter) getDelay() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return time.Until(l.readyTime)
}

// FinishRequest starts the pause after a request that began at startTime.
func (l *Limiter) FinishRequest(startTime time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.readyTime = time.Now().Add(min(l.pauseFactor*time.Since(startTime), MaxDelay))
	channels.TrySend(l.finished, struct{}{})
}
