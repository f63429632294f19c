package eventloop

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/platform/blocking"
)

const maxEventCount = 16

// eventSet is an edge-triggered epoll instance. It cannot stay registered with the Go runtime's poller,
// because each event would then wake a second thread. Another instance, the relay, passes on one event on demand.
type eventSet struct {
	descriptor, relayDescriptor int
	// relayFile owns relayDescriptor.
	relayFile *os.File
	// signals maps the descriptor of each Watcher, as an int32, to its signal.
	signals sync.Map
}

func openEventSet(notificationDescriptor int) (*eventSet, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	s := &eventSet{descriptor: descriptor}
	if s.relayDescriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, errors.Join(os.NewSyscallError("epoll_create1", err), unix.Close(descriptor))
	}
	// os.NewFile registers only a non-blocking descriptor with the runtime's poller.
	err = errors.Join(unix.SetNonblock(s.relayDescriptor, true), s.addDescriptor(notificationDescriptor),
		unix.EpollCtl(s.relayDescriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{}))
	s.relayFile = os.NewFile(uintptr(s.relayDescriptor), "epoll")
	// This fails if that poller has refused the descriptor.
	if err = errors.Join(err, s.relayFile.SetDeadline(time.Time{})); err != nil {
		return nil, errors.Join(fmt.Errorf("set up epoll: %w", err), s.relayFile.Close(), unix.Close(descriptor))
	}
	return s, nil
}

func (s *eventSet) addDescriptor(descriptor int) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(s.descriptor, unix.EPOLL_CTL_ADD, descriptor, &event))
}

// setRelay enables or disables the report of the next event, or of one that is already present.
func (s *eventSet) setRelay(isEnabled bool) {
	var event unix.EpollEvent
	if isEnabled {
		event.Events = unix.EPOLLIN | unix.EPOLLONESHOT
	}
	// A modification allocates nothing, so it cannot fail.
	_ = unix.EpollCtl(s.relayDescriptor, unix.EPOLL_CTL_MOD, s.descriptor, &event)
}

// followRelay calls resume at its start and after each report, until the relay is closed.
func (s *eventSet) followRelay(resume func()) error {
	connection, err := s.relayFile.SyscallConn()
	if err != nil {
		return err
	}
	return connection.Read(func(uintptr) (isDone bool) {
		// While the report is unread, the kernel would make none for an event that setRelay finds present.
		pollEvents(s.relayDescriptor, make([]unix.EpollEvent, 1))
		resume()
		return false
	})
}

// pollEvents does not block, so it bypasses the Go scheduler. It returns -1 after an error.
func pollEvents(descriptor int, events []unix.EpollEvent) (eventCount int) {
	result, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(descriptor), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	return int(result)
}

// readEvents waits up to timeout for events, and calls notify with the signal of each Watcher that has one.
func (s *eventSet) readEvents(timeout time.Duration, notify func(signal chan struct{})) {
	var events [maxEventCount]unix.EpollEvent
	var eventCount int
	if timeout == 0 {
		eventCount = pollEvents(s.descriptor, events[:])
	} else {
		eventCount, _ = unix.EpollWait(s.descriptor, events[:], int(timeout.Milliseconds())) // After EINTR, the caller polls again.
	}
	for _, event := range events[:max(eventCount, 0)] {
		if signal, isWatched := s.signals.Load(event.Fd); isWatched {
			notify(signal.(chan struct{}))
		}
	}
}

// Watcher lets one goroutine wait for the input of a descriptor as a task of a Loop.
type Watcher struct {
	loop       *Loop
	descriptor int
	signal     chan struct{}
}

// WatchDescriptor returns a Watcher, which must be closed before descriptor.
func (l *Loop) WatchDescriptor(descriptor int) (*Watcher, error) {
	w := &Watcher{l, descriptor, make(chan struct{}, 1)}
	if err := l.events.addDescriptor(descriptor); err != nil {
		return nil, err
	}
	l.events.signals.Store(int32(descriptor), w.signal)
	return w, nil
}

// AwaitInput calls tryRead at once and after each new input, until it returns true.
func (w *Watcher) AwaitInput(tryRead func(descriptor uintptr) bool) {
	if w.loop.taskCount.Load() > 0 {
		blocking.Yield() // Continuous input must not keep this thread from its runner.
	}
	for !tryRead(uintptr(w.descriptor)) {
		<-w.signal
	}
}

// Close ends the watch.
func (w *Watcher) Close() {
	// The call fails only if the descriptor is closed, which has removed it.
	_ = unix.EpollCtl(w.loop.events.descriptor, unix.EPOLL_CTL_DEL, w.descriptor, nil)
	w.loop.events.signals.Delete(int32(w.descriptor))
}
