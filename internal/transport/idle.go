package transport

import (
	"errors"

	"golang.org/x/sys/unix"
)

// minShortWaitCount is the number of consecutive short waits after which a poller no longer counts as idle.
const minShortWaitCount = 16

// idleWaiter lets a poller that otherwise blocks its thread wait in the Go scheduler while events
// are rare. A return from a blocking call wakes the runtime's monitor thread, which then polls
// every 20 us. The poller's own epoll instance cannot stay registered with the runtime, because
// each of its events would wake a second thread, so this second instance relays them on demand.
type idleWaiter struct{ epollFile }

func openIdleWaiter(watchedDescriptor int) (*idleWaiter, error) {
	w, err := openEpollFile(false)
	if err != nil {
		return nil, err
	}
	if err := unix.EpollCtl(w.descriptor, unix.EPOLL_CTL_ADD, watchedDescriptor, &unix.EpollEvent{}); err != nil {
		return nil, errors.Join(err, w.file.Close())
	}
	return &idleWaiter{w}, nil
}

// awaitEvents parks the goroutine until e has events.
func (w *idleWaiter) awaitEvents(e *epoll) error {
	if err := unix.EpollCtl(w.descriptor, unix.EPOLL_CTL_MOD, e.descriptor, &unix.EpollEvent{Events: unix.EPOLLIN}); err != nil {
		return err
	}
	err := w.runtimePoller.Read(e.tryPoll)
	return errors.Join(err, unix.EpollCtl(w.descriptor, unix.EPOLL_CTL_MOD, e.descriptor, &unix.EpollEvent{}))
}
