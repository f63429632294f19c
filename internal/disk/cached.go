package disk

import (
	"io"

	"golang.org/x/sys/unix"
)

func (f osFile) ReadCachedAt(p []byte, offset int64) (size int, err error) {
	err = f.callWithDescriptor("preadv2", func(descriptor int) (err error) {
		size, err = unix.Preadv2(descriptor, [][]byte{p}, offset, unix.RWF_NOWAIT)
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

func (f osFile) IsLinked() bool {
	var status unix.Stat_t
	err := f.callWithDescriptor("fstat", func(descriptor int) error { return unix.Fstat(descriptor, &status) })
	return err == nil && status.Nlink > 0
}
