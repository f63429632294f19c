package repair

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
)

const (
	// These bound the share of the time in which a node that serves commits stores pages, for its processor
	// and for its disk. A machine that is small, busy or slow so lowers the rate; see journal/repair-rates.md.
	dutyCyclePerCore = 1.0 / 16
	maxDutyCycle     = 1.0
	// A page waits for storeFlushCount flushes, of its file and of the shard log. That takes no processor
	// time, so it counts only towards diskDutyCycle, which leaves the other half of the disk's time to commits.
	storeFlushCount = 2
	diskDutyCycle   = 0.5
	// meanFetchCount bounds the pages that queue in front of commits on a slow network or source.
	meanFetchCount = 2
	// partSize bounds one write and flush beside commits, whose flushes queue behind it. It is the
	// least that bypasses the shard log. Smaller pages share their flushes, so their store time counts in part.
	partSize = 256 << 10
	// From wholePageCoreCount cores on, whole pages keep the p99 within its target, and parts would halve the rate.
	wholePageCoreCount = 16
	// minRate is the bytes per second that repair keeps if the disk can do that.
	minRate = 4 << 20
	// timerSlack is the delay of a wake-up that later pages make up for.
	timerSlack = 2 * time.Millisecond
)

// throttle spaces the pages of all workers evenly. Pages that start together would occupy every core of a small machine.
type throttle struct {
	bytesPerSecond   int
	dutyCycle        float64
	isServingCommits func() bool
	getFlushLatency  func() time.Duration
	// firstPass, unless it is nil, shares bytesPerSecond with this throttle, and gets what this one leaves.
	firstPass *throttle
	// startLock is held by the worker that starts the next page.
	startLock *semaphore.Weighted

	mutex     sync.Mutex
	readyTime time.Time
	// lastInterval is that of the latest page, and the estimate for the next.
	lastInterval time.Duration
}

func newThrottle(options *Options, dutyCycle float64) *throttle {
	return &throttle{
		bytesPerSecond: options.RepairRate, dutyCycle: dutyCycle,
		isServingCommits: options.IsServingCommits, getFlushLatency: options.GetFlushLatency, startLock: semaphore.NewWeighted(1),
	}
}

// reservePage waits until a page may start, and returns the interval that it has reserved for it.
func (t *throttle) reservePage(ctx context.Context) (reserved time.Duration, err error) {
	if err := t.startLock.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer t.startLock.Release(1)
	for {
		t.mutex.Lock()
		now := time.Now()
		delay := t.readyTime.Sub(now)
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

// finishPage replaces the reserved interval with that of a page of size bytes that took storeTime to store,
// and fetchTime to read from a source that serves commits.
func (t *throttle) finishPage(reserved time.Duration, size int, fetchTime, storeTime time.Duration) {
	interval := time.Duration(size) * time.Second / time.Duration(t.bytesPerSecond)
	if t.firstPass != nil && interval > 0 {
		t.firstPass.delayNextPage(interval)
	}
	cycleTime := float64(fetchTime) / meanFetchCount
	if t.isServingCommits() {
		processingTime := storeTime - storeFlushCount*t.getFlushLatency()
		cycleTime = max(cycleTime, float64(processingTime)/t.dutyCycle, float64(storeTime)/max(t.dutyCycle, diskDutyCycle))
	}
	interval = max(interval, min(time.Duration(cycleTime*min(float64(size)/partSize, 1)), time.Duration(max(size, partSize))*time.Second/minRate))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.readyTime, t.lastInterval = t.readyTime.Add(interval-reserved), interval
}

func (t *throttle) delayNextPage(delay time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	t.readyTime = now.Add(max(t.readyTime.Sub(now), 0) + delay)
}
