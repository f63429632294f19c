package blocking

import (
	"errors"
	"runtime"
	"syscall"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestBlockedCallReleasesProcessor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var descriptors [2]int
	require.NoError(t, syscall.Pipe(descriptors[:]))
	written := make(chan error)
	go func() {
		Yield()
		_, err := syscall.Write(descriptors[1], []byte{7})
		written <- errors.Join(err, syscall.Close(descriptors[1]))
	}()
	var value byte
	size, errno := RunSyscall(syscall.SYS_READ, uintptr(descriptors[0]), uintptr(unsafe.Pointer(&value)), 1, 0)
	require.Equal(t, []any{uintptr(1), syscall.Errno(0), byte(7)}, []any{size, errno, value})
	require.NoError(t, errors.Join(<-written, syscall.Close(descriptors[0])))
}
