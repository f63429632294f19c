// Package eventloop is a prototype.
package eventloop

import (
	"github.com/pumice-fleetworks/picket/internal/platform/xtrace"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/platform/blocking"
	"github.com/pumice-fleetworks/picket/internal/platform/channels"
)

func maxSpinF() time.Duration { return time.Duration(xtrace.V.Spin) * time.Microsecond }

var Default *Loop

type Source interface {
	Poll() bool
	SetPolled(bool)
	GetSpinDuration() time.Duration
}

type Loop struct {
	source         Source
	descriptor     int
	relay          int
	relayFile      *os.File
	maxRunnerCount int
	watchdog       *time.Timer
	watchdogTime   atomic.Int64
	taskCount      atomic.Int32
	watchers       sync.Map
	lastSource     atomic.Int32

	mutex                  sync.Mutex
	tasks                  []chan struct{}
	head                   int
	runnerCount, idleCount int
	isSleeping             bool
	idleWorkers            []*worker
	shortWaitCount         int
	idleTime               time.Duration
	// spinScores
	scores [2]int
}

var startTime = time.Now()

func now() time.Duration { return time.Since(startTime) }

func Open(source Source, eventfd int) *Loop {
	l := &Loop{source: source, maxRunnerCount: max(runtime.GOMAXPROCS(0)/2, 1)}
	l.descriptor, _ = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	l.relay, _ = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	unix.SetNonblock(l.relay, true)
	l.relayFile = os.NewFile(uintptr(l.relay), "relay")
	unix.EpollCtl(l.descriptor, unix.EPOLL_CTL_ADD, eventfd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: -1})
	unix.EpollCtl(l.relay, unix.EPOLL_CTL_ADD, l.descriptor, &unix.EpollEvent{Events: unix.EPOLLIN})
	l.watchdog = time.AfterFunc(time.Hour, l.rescue)
	return l
}

func (l *Loop) rescue() {
	l.mutex.Lock()
	if l.runnerCount == 0 || l.isSleeping {
		l.mutex.Unlock()
		return
	}
	l.runnerCount++
	l.idleCount++
	l.mutex.Unlock()
	l.runTasks()
}

func (l *Loop) Run() {
	c, _ := l.relayFile.SyscallConn()
	c.Read(func(uintptr) bool {
		l.mutex.Lock()
		if l.runnerCount == 0 {
			l.runnerCount, l.idleCount = 1, 1
			l.source.SetPolled(true)
			unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(l.relay), unix.EPOLL_CTL_MOD, uintptr(l.descriptor), uintptr(unsafe.Pointer(&unix.EpollEvent{})), 0, 0)
			l.recordWaitLocked()
			blocking.RunWithoutWakeups(func() { go l.runTasks() })
		}
		l.mutex.Unlock()
		return false
	})
}

func (l *Loop) recordWaitLocked() {
	if l.shortWaitCount++; now()-l.idleTime > 8*time.Millisecond {
		l.shortWaitCount = 0
	}
}

type Watcher struct {
	l  *Loop
	fd int
	c  chan struct{}
}

func (l *Loop) Watch(fd int) *Watcher {
	w := &Watcher{l, fd, make(chan struct{}, 1)}
	l.watchers.Store(int32(fd), w)
	unix.EpollCtl(l.descriptor, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(fd)})
	return w
}

func (w *Watcher) Read(try func(uintptr) bool) error {
	for !try(uintptr(w.fd)) {
		<-w.c
	}
	return nil
}

func (l *Loop) Notify(c chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.notifyLocked(c)
}

func (l *Loop) notifyLocked(c chan struct{}) {
	if l.runnerCount == 0 || l.isSleeping {
		channels.Notify(c)
		return
	}
	l.tasks = append(l.tasks, c)
	l.taskCount.Add(1)
}

type Job interface{ Run() }
type worker struct {
	c   chan struct{}
	job Job
}

func (l *Loop) Start(job Job) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	last := len(l.idleWorkers) - 1
	if last < 0 {
		go l.runWorker(&worker{make(chan struct{}, 1), job})
		return
	}
	w := l.idleWorkers[last]
	l.idleWorkers, w.job = l.idleWorkers[:last], job
	l.notifyLocked(w.c)
}

func (l *Loop) runWorker(w *worker) {
	for {
		w.job.Run()
		l.mutex.Lock()
		l.idleWorkers = append(l.idleWorkers, w)
		l.mutex.Unlock()
		<-w.c
	}
}

func (l *Loop) takeTask(wasIdle bool) (c chan struct{}) {
	l.mutex.Lock()
	if l.head == len(l.tasks) {
		if !wasIdle {
			l.idleCount++
		}
		l.mutex.Unlock()
		return nil
	}
	if wasIdle {
		l.idleCount--
	}
	c = l.tasks[l.head]
	if l.head++; l.head*2 >= len(l.tasks) {
		l.tasks, l.head = l.tasks[:copy(l.tasks, l.tasks[l.head:])], 0
	}
	adds := int(l.taskCount.Add(-1)) >= xtrace.V.K*l.runnerCount && l.runnerCount < l.maxRunnerCount
	if adds {
		l.runnerCount++
		l.idleCount++
	}
	l.mutex.Unlock()
	if adds {
		go l.runTasks()
	}
	return c
}

func (l *Loop) runTasks() {
	for isIdle := true; ; {
		if xtrace.V.Prio == 1 && !isIdle && l.taskCount.Load() > 0 {
			l.poll()
		}
		c := l.takeTask(isIdle)
		if isIdle = c == nil; isIdle {
			if !l.awaitTasks() {
				return
			}
			continue
		}
		if t := now(); t-time.Duration(l.watchdogTime.Load()) > (time.Duration(xtrace.V.Stall)*time.Microsecond)/2 {
			l.watchdogTime.Store(int64(t))
			l.watchdog.Reset((time.Duration(xtrace.V.Stall) * time.Microsecond))
		}
		if xtrace.V.Quiet == 1 {
			blocking.RunWithoutWakeups(func() { channels.Notify(c) })
		} else {
			channels.Notify(c)
		}
		blocking.Yield()
	}
}

func (l *Loop) poll() bool {
	var events [16]unix.EpollEvent
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(l.descriptor), uintptr(unsafe.Pointer(&events)), 16, 0, 0, 0)
	if errno == 0 {
		l.dispatch(events[:n])
	}
	return l.source.Poll() || l.taskCount.Load() > 0
}

func (l *Loop) dispatch(events []unix.EpollEvent) {
	for _, e := range events {
		if w, ok := l.watchers.Load(e.Fd); ok {
			l.NotifyFirst(w.(*Watcher).c)
		}
	}
}

var score atomic.Int32

func record(isShort bool) {
	s := score.Load()
	if s -= s / 16; isShort {
		s += 1000 / 16
	}
	score.Store(s)
}

func (l *Loop) awaitTasks() bool {
	if l.poll() {
		return true
	}
	start := now()
	spin := l.source.GetSpinDuration()
	if score.Load() >= int32(xtrace.V.Score) {
		spin = max(spin, maxSpinF())
	}
	for now()-start < spin {
		blocking.Yield()
		if xtrace.V.Yield == 1 {
			syscall.RawSyscall(syscall.SYS_SCHED_YIELD, 0, 0, 0)
		}
		if l.poll() {
			record(now()-start < maxSpinF())
			return true
		}
	}
	l.mutex.Lock()
	if l.head < len(l.tasks) {
		l.mutex.Unlock()
		return true
	}
	if l.runnerCount > 1 {
		l.runnerCount--
		l.idleCount--
		l.mutex.Unlock()
		return false
	}
	l.source.SetPolled(false)
	if l.source.(interface{ HasRequests() bool }).HasRequests() {
		l.source.SetPolled(true)
		l.mutex.Unlock()
		return true
	}
	l.idleTime = start
	if l.shortWaitCount < 16 {
		l.runnerCount--
		l.idleCount--
		l.watchdog.Stop()
		l.watchdogTime.Store(0)
		unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(l.relay), unix.EPOLL_CTL_MOD, uintptr(l.descriptor), uintptr(unsafe.Pointer(&unix.EpollEvent{Events: unix.EPOLLIN})), 0, 0)
		l.mutex.Unlock()
		return false
	}
	l.isSleeping = true
	l.mutex.Unlock()
	var events [16]unix.EpollEvent
	n, _ := unix.EpollWait(l.descriptor, events[:], 9)
	record(now()-start < 2*maxSpinF())
	l.mutex.Lock()
	l.isSleeping = false
	l.source.SetPolled(true)
	l.recordWaitLocked()
	l.mutex.Unlock()
	l.dispatch(events[:max(n, 0)])
	return true
}

func (l *Loop) NotifyFirst(c chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	n := len(l.tasks)
	if l.notifyLocked(c); xtrace.V.Prio == 1 && len(l.tasks) > n {
		copy(l.tasks[l.head+1:], l.tasks[l.head:])
		l.tasks[l.head] = c
	}
}
func (l *Loop) HasTasks() bool { return l != nil && l.taskCount.Load() > 0 }
