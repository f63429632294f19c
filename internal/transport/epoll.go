package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/platform/blocking"
)

const (
	maxEventCount = 512
	// The runtime's monitor thread wakes about 60 times whenever it has taken the processor from a goroutine that has not yielded
	// for 10 ms, and whenever a system call follows a moment without a busy processor. A busy poller prevents both: it keeps its
	// processor, waits for at most maxBusyWait at a time, and yields before and after a wait unless it did within yieldInterval.
	yieldInterval = time.Millisecond
	maxBusyWait   = 8 * time.Millisecond
	// A poller is idle after maxTimeoutCount consecutive waits without an event.
	maxTimeoutCount = 6
)

// epollFile is an epoll instance that a goroutine can wait for in the Go scheduler.
type epollFile struct {
	descriptor int
	// file owns descriptor.
	file *os.File
	// runtimePoller is nil if the waiter blocks its thread instead of parking its goroutine.
	runtimePoller syscall.RawConn
}

func openEpollFile(blocksThread bool) (epollFile, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return epollFile{}, os.NewSyscallError("epoll_create1", err)
	}
	// os.NewFile registers only a non-blocking descriptor with the runtime's poller.
	err = unix.SetNonblock(descriptor, !blocksThread)
	f := epollFile{descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "epoll")}
	if err == nil && !blocksThread {
		f.runtimePoller, err = f.file.SyscallConn()
	}
	if err != nil {
		return epollFile{}, errors.Join(err, f.file.Close())
	}
	return f, nil
}

// epoll is a level-triggered epoll instance with an eventfd that interrupts its wait.
type epoll struct {
	epollFile
	wakeDescriptor int
	// wakeFile owns wakeDescriptor, and makes interruptWait safe after closeDescriptors.
	wakeFile   *os.File
	events     [maxEventCount]unix.EpollEvent
	eventCount int
	// tryPoll is the callback for runtimePoller, allocated once.
	tryPoll func(uintptr) bool
	// idleWaiter is nil unless pollerOptions.parksWhenIdle is set.
	idleWaiter *idleWaiter

	lastYieldTime time.Time
	// shortWaitCount counts the consecutive waits below maxBusyWait, until the poller is busy.
	shortWaitCount int
}

func openEpoll(blocksThread, parksWhenIdle bool) (*epoll, error) {
	file, err := openEpollFile(blocksThread)
	if err != nil {
		return nil, err
	}
	e := &epoll{epollFile: file}
	e.tryPoll = e.pollEvents
	if blocksThread && parksWhenIdle {
		e.idleWaiter, err = openIdleWaiter(e.descriptor)
	}
	if err == nil {
		e.wakeDescriptor, err = unix.Eventfd(0, unix.EFD_CLOEXEC)
	}
	if err == nil {
		e.wakeFile = os.NewFile(uintptr(e.wakeDescriptor), "eventfd")
		// Edge triggering reports each write without a read to reset the counter.
		err = e.changeEvents(e.wakeDescriptor, 0, unix.EPOLLIN|unix.EPOLLET)
	}
	if err != nil {
		e.closeDescriptors()
		return nil, fmt.Errorf("set up epoll: %w", err)
	}
	return e, nil
}

// changeEvents changes the events that are reported for descriptor. A descriptor
// without events is removed, because epoll would still report its errors.
func (e *epoll) changeEvents(descriptor int, oldEvents, newEvents uint32) error {
	operation := unix.EPOLL_CTL_MOD
	switch {
	case oldEvents == newEvents:
		return nil
	case oldEvents == 0:
		operation = unix.EPOLL_CTL_ADD
	case newEvents == 0:
		operation = unix.EPOLL_CTL_DEL
	}
	event := unix.EpollEvent{Events: newEvents, Fd: int32(descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(e.descriptor, operation, descriptor, &event))
}

// waitEvents returns the ready descriptors, possibly none. The result is valid until the next call.
func (e *epoll) waitEvents() ([]unix.EpollEvent, error) {
	if e.runtimePoller != nil {
		err := e.runtimePoller.Read(e.tryPoll)
		return e.events[:e.eventCount], err
	}
	eventCount, err := e.blockThread()
	if errors.Is(err, unix.EINTR) {
		return nil, nil
	}
	return e.events[:max(eventCount, 0)], os.NewSyscallError("epoll_wait", err)
}

// blockThread keeps the processor during the wait only while events are frequent.
func (e *epoll) blockThread() (eventCount int, err error) {
	if e.shortWaitCount >= minShortWaitCount || e.shortWaitCount > 0 && e.idleWaiter == nil {
		for range maxTimeoutCount {
			e.restartTimeSlice()
			if eventCount, err = unix.EpollWait(e.descriptor, e.events[:], int(maxBusyWait.Milliseconds())); eventCount != 0 {
				e.restartTimeSlice()
				return eventCount, err
			}
		}
		e.shortWaitCount = 0
	}
	startTime := time.Now()
	defer func() {
		if e.shortWaitCount++; time.Since(startTime) > maxBusyWait {
			e.shortWaitCount = 0
		}
	}()
	if e.idleWaiter != nil {
		err := e.idleWaiter.awaitEvents(e)
		return e.eventCount, err
	}
	const noTimeout = ^uintptr(0)
	result, errno := blocking.RunSyscall(unix.SYS_EPOLL_PWAIT, uintptr(e.descriptor), uintptr(unsafe.Pointer(&e.events)), maxEventCount, noTimeout)
	if errno != 0 {
		return 0, errno
	}
	return int(result), nil
}

func (e *epoll) restartTimeSlice() {
	if time.Since(e.lastYieldTime) > yieldInterval {
		blocking.Yield()
		e.lastYieldTime = time.Now()
	}
}

// getReadyEvents is waitEvents without the wait.
func (e *epoll) getReadyEvents() []unix.EpollEvent {
	e.pollEvents(0)
	return e.events[:e.eventCount]
}

// pollEvents does not block, so it bypasses the Go scheduler.
func (e *epoll) pollEvents(uintptr) (hasEvents bool) {
	eventCount, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(e.descriptor), uintptr(unsafe.Pointer(&e.events)), maxEventCount, 0, 0, 0)
	if e.eventCount = int(eventCount); errno != 0 {
		e.eventCount = 0
	}
	return e.eventCount > 0 || errno == unix.EINTR
}

// interruptWait makes the current or the next call of waitEvents return.
func (e *epoll) interruptWait() {
	// The write fails only if the poller has stopped.
	_, _ = e.wakeFile.Write(binary.NativeEndian.AppendUint64(nil, 1))
}

func (e *epoll) closeDescriptors() {
	// close releases a descriptor even if it reports an error.
	_ = e.wakeFile.Close()
	_ = e.file.Close()
	if e.idleWaiter != nil {
		_ = e.idleWaiter.file.Close()
	}
}
