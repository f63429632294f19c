// Package eventloop runs many short steps of goroutines on few threads.
//
// The Go scheduler wakes an idle thread whenever a goroutine becomes runnable. In a virtual machine that costs
// 30 us, and a step of a commit takes 10. A Loop queues such wake-ups as tasks. A runner, which is a goroutine, takes one task
// after another and yields its thread to each. More runners start only when tasks accumulate.
//
// The tasks are ordinary goroutines, so any of them may block. See journal/event-loop.md.
package eventloop

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/channels"
)

// Source is a queue of requests from threads outside the Go runtime. Several runners may call its methods at once.
type Source interface {
	// HasRequests must not call the Loop.
	HasRequests() bool
	// StartRequests empties the queue. It must not block.
	StartRequests()
	// SetPolled tells the producers whether they may omit the write to the Source's eventfd. It must not call the Loop.
	SetPolled(isPolled bool)
	// GetSpinDuration returns the time within which the next request is expected, or 0.
	GetSpinDuration() time.Duration
}

// Loop watches a Source and further descriptors. It is always in one of three states:
//   - stopped: it has no runner and no task, and an event starts a runner through the Go runtime's poller;
//   - sleeping: its only runner waits in the kernel, and it has no task;
//   - awake: a runner will look at the tasks and the Source before it sleeps or stops.
type Loop struct {
	source         Source
	events         *eventSet
	processorCount int
	// watchdog adds a runner when the others are stalled. watchdogTime is when it was last reset, or 0 if it is stopped.
	watchdog     *time.Timer
	watchdogTime atomic.Int64
	spinHistory  spinHistory
	taskRate     taskRate
	// taskCount is the length of tasks, for a runner that spins.
	taskCount atomic.Int32

	mutex       sync.Mutex
	tasks       []task
	runnerCount int
	isSleeping  bool
	// idleWorkers is a stack, whose top is the likeliest to be in the processor's cache.
	idleWorkers []*worker
	// idleTime is when the loop last stopped or slept. shortWaitCount counts the consecutive such waits below maxSleepDuration.
	idleTime       time.Duration
	shortWaitCount int
}

// task is a goroutine that waits for a channel of capacity 1.
type task struct {
	signal chan struct{}
	// stopsLoop makes the runner stop the loop, unless that has other work.
	stopsLoop bool
}

var (
	processLoop atomic.Pointer[Loop]
	startTime   = time.Now()
)

func readClock() time.Duration { return time.Since(startTime) }

// GetProcessLoop returns the loop whose Run was called last, or nil.
func GetProcessLoop() *Loop { return processLoop.Load() }

// Open returns a loop for source, whose producers write to the eventfd notificationDescriptor.
func Open(source Source, notificationDescriptor int) (*Loop, error) {
	events, err := openEventSet(notificationDescriptor)
	if err != nil {
		return nil, err
	}
	l := &Loop{source: source, events: events, processorCount: runtime.GOMAXPROCS(0)}
	l.watchdog = time.AfterFunc(stallTimeout, l.replaceStalledRunner)
	return l, nil
}

// Run makes l the loop of the process, and starts a runner for each event that finds l stopped. It returns only after an error.
func (l *Loop) Run() error {
	processLoop.Store(l)
	defer processLoop.CompareAndSwap(l, nil)
	return l.events.followRelay(l.Resume)
}

// Resume starts a runner if the loop is stopped. The caller must wait or end next, and leaves its thread to that runner.
func (l *Loop) Resume() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.runnerCount == 0 {
		l.runnerCount = 1
		l.events.setRelay(false)
		l.endWaitLocked()
		runWithoutWakeups(func() { go l.runTasks() })
	}
}

// IsStopped reports whether a goroutine can block its thread without delaying a runner.
func (l *Loop) IsStopped() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.runnerCount == 0
}

// Notify is channels.Notify, but while the loop is awake a runner does it, after the earlier tasks.
func (l *Loop) Notify(signal chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.addTaskLocked(task{signal: signal})
}

func (l *Loop) addTaskLocked(t task) {
	if l.runnerCount == 0 || l.isSleeping {
		channels.Notify(t.signal)
		return
	}
	l.tasks = append(l.tasks, t)
	l.taskCount.Add(1)
}
