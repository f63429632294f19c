// Package blocking makes system calls that are expected to block.
//
// Unlike syscall.Syscall, they release the processor at once, so that more threads than
// GOMAXPROCS can wait without stalling other goroutines. That needs functions of the runtime, so an untested
// Go version, or the build tag nolinkname, gets the slower public equivalents.
package blocking

import (
	"syscall"
	"time"
	"unsafe"
)

// Sleep blocks the thread for duration, or until a signal interrupts it.
func Sleep(duration time.Duration) {
	timespec := syscall.NsecToTimespec(duration.Nanoseconds())
	_, _ = RunSyscall(syscall.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timespec)), 0, 0, 0)
}
