package wal

import (
	"os"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// hasExperiment selects the alternatives that journal/node-commit-path.md compares. They are off until they are measured.
func hasExperiment(letter string) bool {
	return strings.Contains(os.Getenv("PICKET_EXPERIMENT"), letter)
}

var asynchronousContexts = make(chan *uintptr, 8)

// writeAsynchronously sleeps once for the write and the cache flush together.
func writeAsynchronously(part extent) (isWritten bool) {
	context := new(uintptr)
	select {
	case context = <-asynchronousContexts:
	default:
		_, _, _ = unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(context)), 0)
	}
	defer func() { asynchronousContexts <- context }()
	request := &[8]uint64{2: 1 | uint64(part.file.GetDescriptor())<<32, 3: uint64(uintptr(unsafe.Pointer(&part.data[0]))), 4: uint64(len(part.data)), 5: uint64(part.offset)}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, *context, 1, uintptr(unsafe.Pointer(&request))); errno != 0 {
		return false
	}
	var event [4]int64
	for errno := unix.EINTR; errno == unix.EINTR; {
		_, _, errno = unix.Syscall6(unix.SYS_IO_GETEVENTS, *context, 1, 1, uintptr(unsafe.Pointer(&event)), 0, 0)
	}
	return event[2] == int64(len(part.data))
}
