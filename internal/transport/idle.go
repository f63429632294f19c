package transport

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// minShortWaitCount is the number of consecutive short waits after which a poller no longer counts as idle.
const minShortWaitCount = 16

// idleWaiter lets a poller that otherwise blocks its thread wait in the Go scheduler while events
// are rare. A return from a blocking call wakes the runtime's monitor thread, which then polls
// every 20 us. The poller's own epoll instance cannot stay registered with the runtime, because
// each of its events would wake a second thread, so this second instance relays them on demand.
type idleWaiter struct {
	descriptor    int
	file          *os.File
	runtimePoller syscall.RawConn
}

func openIdleWaiter(watchedDescriptor int) (*idleWaiter, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	err = errors.Join(unix.SetNonblock(descriptor, true), unix.EpollCtl(descriptor, unix.EPOLL_CTL_ADD, watchedDescriptor, &unix.EpollEvent{}))
	w := &idleWaiter{descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "epoll")}
	if err == nil {
		w.runtimePoller, err = w.file.SyscallConn()
	}
	if err != nil {
		return nil, errors.Join(err, w.file.Close())
	}
	return w, nil
}

// awaitEvents parks the goroutine until e has events.
func (w *idleWaiter) awaitEvents(e *epoll) error {
	if err := unix.EpollCtl(w.descriptor, unix.EPOLL_CTL_MOD, e.descriptor, &unix.EpollEvent{Events: unix.EPOLLIN}); err != nil {
		return err
	}
	err := w.runtimePoller.Read(e.tryPoll)
	return errors.Join(err, unix.EpollCtl(w.descriptor, unix.EPOLL_CTL_MOD, e.descriptor, &unix.EpollEvent{}))
}
