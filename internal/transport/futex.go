package transport

import (
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

const (
	futexWaitPrivate = 128
	futexWakePrivate = 129
)

// The runtime keeps both functions available to other packages (go.dev/issue/67401).
// Unlike syscall.Syscall, entersyscallblock releases the processor at once, so
// that more threads than GOMAXPROCS can wait without stalling other goroutines.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// runBlockingSyscall is syscall.Syscall6 for a call that is expected to block.
// The stack must not grow between the two calls into the runtime.
//
//go:nosplit
//go:norace
//go:uintptrescapes
func runBlockingSyscall(systemCall, first, second, third, fourth uintptr) (uintptr, syscall.Errno) {
	entersyscallblock()
	result, _, errno := syscall.RawSyscall6(systemCall, first, second, third, fourth, 0, 0)
	exitsyscall()
	return result, errno
}

// waitFutex blocks while word holds value, for at most timeout. It may return early.
func waitFutex(word *atomic.Uint32, value uint32, timeout time.Duration) {
	timespec := syscall.NsecToTimespec(timeout.Nanoseconds())
	// Every error means that the caller must check word and the time again.
	_, _ = runBlockingSyscall(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(word)), futexWaitPrivate, uintptr(value), uintptr(unsafe.Pointer(&timespec)))
}

// wakeFutex wakes the thread that waits on word, if any.
func wakeFutex(word *atomic.Uint32) {
	// The call fails only for an invalid address.
	_, _, _ = syscall.RawSyscall(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(word)), futexWakePrivate, 1)
}
