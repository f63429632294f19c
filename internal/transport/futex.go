package transport

import (
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/pumice-fleetworks/picket/internal/platform/blocking"
)

const (
	futexWaitPrivate = 128
	futexWakePrivate = 129
)

// waitFutex blocks while word holds value, for at most timeout. It may return early.
func waitFutex(word *atomic.Uint32, value uint32, timeout time.Duration) {
	timespec := syscall.NsecToTimespec(timeout.Nanoseconds())
	// Every error means that the caller must check word and the time again.
	_, _ = blocking.RunSyscall(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(word)), futexWaitPrivate, uintptr(value), uintptr(unsafe.Pointer(&timespec)))
}

// wakeFutex wakes the thread that waits on word, if any.
func wakeFutex(word *atomic.Uint32) {
	// The call fails only for an invalid address.
	_, _, _ = syscall.RawSyscall(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(word)), futexWakePrivate, 1)
}
