package disk

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// CreateUnlinked creates directory if it does not exist, and in it a file with OpenUnbuffered that has no name and may grow to maxSize bytes.
// The queue is for that file. It calls notify, which must not block, when Poll may find a finished read.
func CreateUnlinked(directory string, maxSize int64, notify func()) (File, ReadQueue, error) {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_FSIZE, &limit) == nil && limit.Cur < uint64(maxSize) { // SIGXFSZ would end the process.
		return nil, nil, fmt.Errorf("%w: RLIMIT_FSIZE (ulimit -f) is %d bytes, expected at least %d", os.ErrPermission, limit.Cur, maxSize)
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, nil, err
	}
	d, name := &Directory{path: directory, isInMemory: isInMemory(directory)}, "picket-"+rand.Text()
	file, err := d.OpenFile(name, OpenCreate|OpenUnbuffered|OpenRandom)
	if err != nil {
		return nil, nil, err
	}
	if err := os.Remove(filepath.Join(directory, name)); err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	queue := d.OpenReadQueue(notify)
	if queue.GetDescriptor() < 0 {
		return file, queue, nil
	}
	watched, err := watchQueue(queue, notify)
	if err != nil {
		queue.Close()
		return nil, nil, errors.Join(err, file.Close())
	}
	return file, watched, nil
}

// watchedQueue is a queue whose descriptor the runtime's poller watches.
type watchedQueue struct {
	ReadQueue
	duplicate *os.File
}

func watchQueue(queue ReadQueue, notify func()) (ReadQueue, error) {
	if err := unix.SetNonblock(queue.GetDescriptor(), true); err != nil { // os.NewFile polls only such a descriptor.
		return nil, os.NewSyscallError("fcntl", err)
	}
	descriptor, err := unix.FcntlInt(uintptr(queue.GetDescriptor()), unix.F_DUPFD_CLOEXEC, unix.Stderr+1)
	if err != nil {
		return nil, os.NewSyscallError("fcntl", err)
	}
	duplicate := os.NewFile(uintptr(descriptor), "io_uring")
	connection, err := duplicate.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, duplicate.Close())
	}
	go func() {
		// The poller is edge-triggered, so it reports each completion. Only Close ends the call.
		_ = connection.Read(func(uintptr) (isDone bool) {
			notify()
			return false
		})
	}()
	return watchedQueue{queue, duplicate}, nil
}

func (q watchedQueue) Close() {
	_ = q.duplicate.Close() // It has no data to flush.
	q.ReadQueue.Close()
}
