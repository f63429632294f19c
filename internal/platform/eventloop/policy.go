package eventloop

import (
	"sync/atomic"
	"time"
)

// policy trades the CPU time of a Loop against its latency. journal/event-loop.md has the measurements.
type policy struct {
	// Another runner starts when tasksPerRunner tasks are queued for each.
	tasksPerRunner int
	// spinDuration is the time for which a runner without work polls.
	spinDuration time.Duration
}

var (
	// quietPolicy spins for about the CPU time of a sleep, and lets tasks queue for about the latency of a wake-up.
	quietPolicy = policy{4, 30 * time.Microsecond}
	// busyPolicy keeps the runners from one burst of tasks to the next. It is for a load that needs more than one thread.
	busyPolicy = policy{2, 100 * time.Microsecond}
)

// taskRate selects busyPolicy while the mean interval between tasks is below maxBusyInterval.
type taskRate struct {
	isBusy atomic.Bool
	// The mutex of the Loop guards the remaining fields.
	taskCount   int
	windowStart time.Duration
}

func (r *taskRate) countTask() {
	const windowTaskCount, maxBusyInterval = 1024, 16 * time.Microsecond
	if r.taskCount++; r.taskCount == windowTaskCount {
		now := readClock()
		r.isBusy.Store(now-r.windowStart < windowTaskCount*maxBusyInterval)
		r.taskCount, r.windowStart = 0, now
	}
}

func (r *taskRate) getPolicy() policy {
	if r.isBusy.Load() {
		return busyPolicy
	}
	return quietPolicy
}

// spinHistory permits spinning while most spins find work. Otherwise it permits every probeInterval-th, to notice a change.
type spinHistory struct {
	// balance is the number of successes less that of failures, within maxBalance of 0.
	balance, skipCount atomic.Int32
}

func (h *spinHistory) allowSpin() bool {
	const probeInterval = 16
	return h.balance.Load() > 0 || h.skipCount.Add(1)%probeInterval == 0
}

func (h *spinHistory) recordSpin(hasWork bool) {
	const maxBalance = 8
	if balance := h.balance.Load(); hasWork {
		h.balance.Store(min(balance+1, maxBalance))
	} else {
		h.balance.Store(max(balance-1, -maxBalance))
	}
}
