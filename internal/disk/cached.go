package disk

import (
	"io"

	"golang.org/x/sys/unix"
)

// readWithFlags makes one call of preadv2.
func (f osFile) readWithFlags(p []byte, offset int64, flags int) (size int, err error) {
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

func (f osFile) ReadCachedAt(p []byte, offset int64) (int, error) {
	return f.readWithFlags(p, offset, unix.RWF_NOWAIT)
}

// uncachedFile is a file that was opened with OpenUncached.
type uncachedFile struct{ osFile }

func (f uncachedFile) ReadAt(p []byte, offset int64) (int, error) {
	if size, err := f.readWithFlags(p, offset, unix.RWF_DONTCACHE); err == nil {
		return size, nil
	}
	return f.osFile.ReadAt(p, offset)
}

func (f osFile) IsLinked() bool {
	var status unix.Stat_t
	err := f.callWithDescriptor("fstat", func(descriptor int) error { return unix.Fstat(descriptor, &status) })
	return err == nil && status.Nlink > 0
}
