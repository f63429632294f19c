package eventloop

import (
	"slices"
	"syscall"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/blocking"
	"github.com/pumice-fleetworks/picket/internal/platform/channels"
)

const (
	// stallTimeout bounds the time for which a task that computes, or blocks its thread, delays the others.
	stallTimeout = 2 * time.Millisecond
	// The runtime takes the processor from a system call after 10 ms, and its monitor thread then polls every 20 us for a while.
	// So a runner sleeps in the kernel only after minShortWaitCount consecutive waits below maxSleepDuration.
	maxSleepDuration  = 8 * time.Millisecond
	minShortWaitCount = 16
	// A sleeping runner keeps its processor, which fewer than minSleepProcessorCount cannot spare.
	minSleepProcessorCount = 4
)

// runTasks is a runner, which runnerCount already includes.
func (l *Loop) runTasks() {
	for {
		next, isFound := l.takeTask()
		if !isFound {
			if l.spinForWork() || l.sleepOrEnd() {
				continue
			}
			return
		}
		isStopped := next.stopsLoop && l.tryStop()
		if !isStopped {
			l.resetWatchdog()
		}
		runWithoutWakeups(func() { channels.Notify(next.signal) })
		if isStopped {
			return
		}
		blocking.Yield()
	}
}

// takeTask also starts another runner if many tasks remain.
func (l *Loop) takeTask() (next task, isFound bool) {
	l.mutex.Lock()
	if isFound = len(l.tasks) > 0; isFound {
		next = l.tasks[0]
		l.tasks = slices.Delete(l.tasks, 0, 1)
		l.taskCount.Add(-1)
		l.taskRate.countTask()
	}
	needsRunner := len(l.tasks) >= l.taskRate.getPolicy().tasksPerRunner*l.runnerCount && l.runnerCount < l.processorCount
	if needsRunner {
		l.runnerCount++
	}
	l.mutex.Unlock()
	if needsRunner {
		go l.runTasks()
	}
	return next, isFound
}

// resetWatchdog skips most resets, because an earlier deadline of the runtime's timers costs a wake-up.
func (l *Loop) resetWatchdog() {
	if now, resetTime := readClock(), time.Duration(l.watchdogTime.Load()); resetTime == 0 || now-resetTime > stallTimeout/2 {
		l.watchdogTime.Store(int64(now))
		l.watchdog.Reset(stallTimeout)
	}
}

func (l *Loop) replaceStalledRunner() {
	l.mutex.Lock()
	isAwake := l.runnerCount > 0 && !l.isSleeping
	if isAwake {
		l.runnerCount++
	}
	l.mutex.Unlock()
	if isAwake {
		l.runTasks()
	}
}

// pollWork turns the present events and requests into tasks, and reports whether there was any work.
func (l *Loop) pollWork() bool {
	l.events.readEvents(0, l.Notify)
	if l.source.HasRequests() {
		l.source.StartRequests()
		return true
	}
	return l.taskCount.Load() > 0
}

// spinForWork polls for as long as work is likely to arrive, and reports whether it did.
func (l *Loop) spinForWork() (hasWork bool) {
	if hasWork = l.pollWork(); hasWork || l.processorCount == 1 {
		return hasWork
	}
	duration := l.source.GetSpinDuration()
	isGuess := duration == 0 && l.spinHistory.allowSpin()
	if isGuess {
		duration = l.taskRate.getPolicy().spinDuration
	}
	for endTime := readClock() + duration; !hasWork && readClock() < endTime; hasWork = l.pollWork() {
		blocking.Yield()
		_, _, _ = syscall.RawSyscall(syscall.SYS_SCHED_YIELD, 0, 0, 0) // It cannot fail.
	}
	if isGuess {
		l.spinHistory.recordSpin(hasWork)
	}
	return hasWork
}

// sleepOrEnd reports whether the runner continues. The last one sleeps or stops the loop, and any other just ends.
func (l *Loop) sleepOrEnd() (isContinued bool) {
	blocking.Yield() // A goroutine for which no thread was woken must not wait behind the sleep.
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.runnerCount > 1 && len(l.tasks) == 0 {
		l.runnerCount--
		l.resetWatchdog() // The remaining runners may be stalled.
		return false
	}
	if !l.beginWaitLocked() {
		return true
	}
	if l.shortWaitCount < minShortWaitCount || l.processorCount < minSleepProcessorCount {
		l.stopLocked()
		return false
	}
	l.isSleeping = true
	l.mutex.Unlock()
	signals := make([]chan struct{}, 0, maxEventCount)
	l.events.readEvents(maxSleepDuration, func(signal chan struct{}) { signals = append(signals, signal) })
	l.mutex.Lock()
	l.isSleeping = false
	l.endWaitLocked()
	for _, signal := range signals {
		l.addTaskLocked(task{signal: signal})
	}
	return true
}

func (l *Loop) tryStop() (isStopped bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isStopped = l.runnerCount == 1 && l.beginWaitLocked(); isStopped {
		l.stopLocked()
	}
	return isStopped
}

// beginWaitLocked returns false if there is work.
func (l *Loop) beginWaitLocked() bool {
	// A producer reads this flag after it has queued a request. So either it writes to the eventfd, or HasRequests is true.
	l.source.SetPolled(false)
	if len(l.tasks) > 0 || l.source.HasRequests() {
		l.source.SetPolled(true)
		return false
	}
	l.idleTime = readClock()
	return true
}

func (l *Loop) endWaitLocked() {
	l.source.SetPolled(true)
	if l.shortWaitCount++; readClock()-l.idleTime >= maxSleepDuration {
		l.shortWaitCount = 0
	}
}

func (l *Loop) stopLocked() {
	l.runnerCount = 0
	if l.watchdogTime.Swap(0) != 0 {
		l.watchdog.Stop()
	}
	l.events.setRelay(true)
}
