package repair

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
)

const (
	// minBulkSize is the smallest page that bypasses the shard log.
	minBulkSize = 256 << 10
	// minRate is the bytes per second that repair keeps if the disk can do that.
	minRate = 4 << 20
	// timerSlack is the delay of a wake-up that later pages make up for.
	timerSlack = 2 * time.Millisecond
)

// throttle spaces the pages of all workers evenly. Pages that start together would occupy every core of a small machine.
type throttle struct {
	feedback       *feedback
	bytesPerSecond int
	// minShare raises the share of feedback.
	minShare float64
	// firstPass, unless it is nil, shares bytesPerSecond with this throttle, and gets what this one leaves.
	firstPass *throttle
	// startLock is held by the worker that starts the next page.
	startLock *semaphore.Weighted

	mutex     sync.Mutex
	readyTime time.Time
	// lastInterval is that of the latest page, and the estimate for the next.
	lastInterval time.Duration
}

func newThrottle(feedback *feedback, bytesPerSecond int) *throttle {
	return &throttle{feedback: feedback, bytesPerSecond: bytesPerSecond, startLock: semaphore.NewWeighted(1)}
}

// reservePage waits until a page may start, and returns the interval that it has reserved for it.
func (t *throttle) reservePage(ctx context.Context) (reserved time.Duration, err error) {
	if err := t.startLock.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer t.startLock.Release(1)
	for {
		pauseEnd := t.feedback.requestPage()
		t.mutex.Lock()
		now := time.Now()
		delay := max(t.readyTime.Sub(now), pauseEnd.Sub(now))
		if delay <= 0 {
			defer t.mutex.Unlock()
			t.readyTime = now.Add(max(delay, -timerSlack) + t.lastInterval)
			return t.lastInterval, nil
		}
		t.mutex.Unlock()
		if err := clock.Sleep(ctx, delay); err != nil {
			return 0, err
		}
	}
}

// finishPage replaces the reserved interval with that of a page of size bytes, on which the node has worked for workTime.
// The share delays no page beyond its time at minRate, less the pauses. A page without bytes counts as one of minBulkSize.
func (t *throttle) finishPage(reserved time.Duration, size int, workTime time.Duration) {
	interval := time.Duration(size) * time.Second / time.Duration(t.bytesPerSecond)
	if t.firstPass != nil && interval > 0 {
		t.firstPass.delayNextPage(interval)
	}
	t.feedback.workTime.Add(int64(workTime))
	if share, isLimited := t.feedback.getShare(); isLimited {
		maxSeconds := float64(cmp.Or(size, minBulkSize)) / minRate * activeFraction
		interval = max(interval, time.Duration(min(float64(workTime)/max(share, t.minShare), maxSeconds*float64(time.Second))))
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.readyTime, t.lastInterval = t.readyTime.Add(interval-reserved), interval
}

// runPage calls work between reservePage and finishPage.
func (t *throttle) runPage(ctx context.Context, work func() (size int, err error)) error {
	reserved, err := t.reservePage(ctx)
	if err != nil {
		return err
	}
	start := time.Now()
	size, err := work()
	t.finishPage(reserved, size, time.Since(start))
	return err
}

func (t *throttle) delayNextPage(delay time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	t.readyTime = now.Add(max(t.readyTime.Sub(now), 0) + delay)
}
