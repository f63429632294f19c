package disk

import (
	"errors"
	"io"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// osFile is the File of a Directory.
type osFile struct {
	*os.File
	descriptor               int
	isInMemory, isUnbuffered bool
}

func (f *osFile) GetDescriptor() int { return f.descriptor }

func (f *osFile) GetSize() (int64, error) {
	information, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return information.Size(), nil
}

func (f *osFile) GetAllocatedSize() (int64, error) {
	const statBlockSize = 512
	var status unix.Stat_t
	err := f.callWithDescriptor("fstat", func(descriptor int) error { return unix.Fstat(descriptor, &status) })
	return status.Blocks * statBlockSize, err
}

func (f *osFile) Allocate(size int64) error {
	return f.callWithDescriptor("fallocate", func(descriptor int) error {
		if err := unix.Fallocate(descriptor, unix.FALLOC_FL_UNSHARE_RANGE, 0, size); !errors.Is(err, unix.EOPNOTSUPP) {
			return err
		}
		return unix.Fallocate(descriptor, 0, 0, size)
	})
}

func (f *osFile) PunchHole(offset, size int64) error {
	return f.callWithDescriptor("fallocate", func(descriptor int) error {
		return unix.Fallocate(descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, size)
	})
}

func (f *osFile) Sync() error { return f.callWithDescriptor("fdatasync", unix.Fdatasync) }

func (f *osFile) IsLinked() bool {
	var status unix.Stat_t
	err := f.callWithDescriptor("fstat", func(descriptor int) error { return unix.Fstat(descriptor, &status) })
	return err == nil && status.Nlink > 0
}

// readWithFlags makes one call of preadv2.
func (f *osFile) readWithFlags(p []byte, offset int64, flags int) (size int, err error) {
	err = f.callWithDescriptor("preadv2", func(descriptor int) (err error) {
		size, err = unix.Preadv2(descriptor, [][]byte{p}, offset, flags)
		return err
	})
	if err != nil {
		return 0, err
	}
	if size < len(p) {
		return size, io.EOF
	}
	return size, nil
}

func (f *osFile) ReadCachedAt(p []byte, offset int64) (int, error) {
	switch {
	case f.isInMemory:
		return f.ReadAt(p, offset)
	case f.isUnbuffered:
		return 0, errors.ErrUnsupported // With RWF_NOWAIT, a direct read still waits for the disk.
	}
	return f.readWithFlags(p, offset, unix.RWF_NOWAIT)
}

// callWithDescriptor keeps the descriptor valid during call, even if the file is closed concurrently.
func (f *osFile) callWithDescriptor(operation string, call func(descriptor int) error) error {
	connection, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var callErr error
	err = connection.Control(func(descriptor uintptr) {
		callErr = retryInterrupted(func() error { return call(int(descriptor)) })
	})
	if err := errors.Join(err, callErr); err != nil {
		return &fs.PathError{Op: operation, Path: f.Name(), Err: err}
	}
	return nil
}

// uncachedFile is a file that was opened with OpenUncached.
type uncachedFile struct{ *osFile }

func (f uncachedFile) ReadAt(p []byte, offset int64) (int, error) {
	if size, err := f.readWithFlags(p, offset, unix.RWF_DONTCACHE); err == nil {
		return size, nil
	}
	return f.osFile.ReadAt(p, offset)
}
