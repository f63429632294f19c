package repair

import (
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
)

const (
	// minBulkSize is the smallest page that bypasses the shard log.
	minBulkSize = 256 << 10
	// defaultGuaranteedRate copies a group of 260 GB in 29 minutes.
	defaultGuaranteedRate = 150_000_000
	// guaranteedShare is half of the pages that an idle node has in progress, and so gives at least half of its rate.
	guaranteedShare = maxShare / 2
	// timerSlack is the delay of a wake-up that later pages make up for.
	timerSlack = 2 * time.Millisecond
	// guaranteedSlack replaces it for the guaranteed rate, which must hold although a busy node wakes its workers late.
	guaranteedSlack = 20 * time.Millisecond
)

// pacer spaces pages evenly. Pages that start together would occupy every core of a small machine.
type pacer struct {
	slack     time.Duration
	readyTime time.Time
	// lastInterval is that of the latest page, and the estimate for the next.
	lastInterval time.Duration
}

// pacerReservation is the estimated interval of a page in progress.
type pacerReservation struct {
	pacer    *pacer
	interval time.Duration
}

func (p *pacer) reserveInterval(now time.Time) pacerReservation {
	p.readyTime = now.Add(max(p.readyTime.Sub(now), -p.slack) + p.lastInterval)
	return pacerReservation{p, p.lastInterval}
}

func (r pacerReservation) replaceInterval(interval time.Duration) {
	r.pacer.readyTime, r.pacer.lastInterval = r.pacer.readyTime.Add(interval-r.interval), interval
}

// reservation permits one page: within the configured limit, and from either the guaranteed rate or the feedback's share.
type reservation struct{ limit, budget pacerReservation }

// throttle decides when the pages of all workers start.
//
// Invariant: while isGuaranteed holds, pages start at guaranteedRate, or with guaranteedShare of them in progress if that is
// slower, whatever the latency is. The feedback adds pages, and its pauses stop only those. Only maxRate lowers the sum.
type throttle struct {
	feedback *feedback
	// maxRate and guaranteedRate are in bytes per second.
	maxRate, guaranteedRate int
	isGuaranteed            func() bool
	// firstPass, unless it is nil, shares maxRate with this throttle, and gets what this one leaves.
	firstPass *throttle
	// startLock is held by the worker that starts the next page.
	startLock *semaphore.Weighted

	mutex                       sync.Mutex
	limit, guaranteed, adaptive pacer
}

// newThrottle returns a throttle without a guaranteed rate.
func newThrottle(feedback *feedback, maxRate int) *throttle {
	return newGuaranteedThrottle(feedback, maxRate, math.MaxInt, func() bool { return false })
}

func newGuaranteedThrottle(feedback *feedback, maxRate, guaranteedRate int, isGuaranteed func() bool) *throttle {
	return &throttle{
		feedback: feedback, maxRate: maxRate, guaranteedRate: guaranteedRate, isGuaranteed: isGuaranteed, startLock: semaphore.NewWeighted(1),
		// Without an estimate, all workers would start their first pages at once, and exceed a low maxRate for a long time.
		limit:      pacer{slack: timerSlack, lastInterval: computeTransferTime(maxPageSize, maxRate)},
		guaranteed: pacer{slack: guaranteedSlack}, adaptive: pacer{slack: timerSlack},
	}
}

// reservePage waits until a page may start. The caller passes the result to finishPage.
func (t *throttle) reservePage(ctx context.Context) (reservation, error) {
	if err := t.startLock.Acquire(ctx, 1); err != nil {
		return reservation{}, err
	}
	defer t.startLock.Release(1)
	for {
		reserved, delay := t.tryReservePage(t.feedback.requestPage(), t.isGuaranteed())
		if delay <= 0 {
			return reserved, nil
		}
		// During a long interval, a guarantee can begin, or a page can end sooner than estimated.
		if err := clock.Sleep(ctx, min(delay, feedbackPeriod)); err != nil {
			return reservation{}, err
		}
	}
}

// tryReservePage reserves nothing if delay is positive.
func (t *throttle) tryReservePage(pauseEnd time.Time, isGuaranteed bool) (reserved reservation, delay time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	budget, delay := &t.adaptive, max(t.adaptive.readyTime.Sub(now), pauseEnd.Sub(now))
	if guaranteedDelay := t.guaranteed.readyTime.Sub(now); isGuaranteed && guaranteedDelay <= max(delay, 0) {
		budget, delay = &t.guaranteed, guaranteedDelay
	}
	if delay = max(delay, t.limit.readyTime.Sub(now)); delay > 0 {
		return reservation{}, delay
	}
	return reservation{t.limit.reserveInterval(now), budget.reserveInterval(now)}, 0
}

func computeTransferTime(size, bytesPerSecond int) time.Duration {
	return time.Duration(size) * time.Second / time.Duration(bytesPerSecond)
}

// finishPage replaces the reserved intervals with those of a page of size bytes, on which the node has worked for workTime.
func (t *throttle) finishPage(reserved reservation, size int, workTime time.Duration) {
	limitInterval, interval := computeTransferTime(size, t.maxRate), time.Duration(0)
	if t.firstPass != nil && limitInterval > 0 {
		t.firstPass.delayNextPage(limitInterval)
	}
	if reserved.budget.pacer == &t.guaranteed {
		interval = max(computeTransferTime(size, t.guaranteedRate), workTime/guaranteedShare)
	} else {
		interval = t.feedback.chargePage(workTime)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	reserved.limit.replaceInterval(limitInterval)
	reserved.budget.replaceInterval(interval)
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
	t.limit.readyTime = now.Add(max(t.limit.readyTime.Sub(now), 0) + delay)
}
