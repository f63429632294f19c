package disk

import (
	"io"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// resolveCached is RESOLVE_CACHED of openat2(2), which needs Linux 5.12.
const resolveCached = 0x20

// cachedFile reads only from the page cache.
type cachedFile struct {
	osFile
	descriptor int
}

func openCachedFile(path string) (File, error) {
	descriptor, err := unix.Openat2(unix.AT_FDCWD, path, &unix.OpenHow{Flags: unix.O_RDONLY | unix.O_CLOEXEC, Resolve: resolveCached})
	if err != nil {
		return nil, &fs.PathError{Op: "openat2", Path: path, Err: err}
	}
	return cachedFile{osFile{os.NewFile(uintptr(descriptor), path)}, descriptor}, nil
}

// ReadAt returns io.EOF also if only a prefix of p is cached.
func (f cachedFile) ReadAt(p []byte, offset int64) (int, error) {
	size, err := unix.Preadv2(f.descriptor, [][]byte{p}, offset, unix.RWF_NOWAIT)
	if err != nil {
		return 0, &fs.PathError{Op: "preadv2", Path: f.Name(), Err: err}
	}
	if size < len(p) {
		return size, io.EOF
	}
	return size, nil
}
