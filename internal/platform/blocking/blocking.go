// Package blocking makes system calls that are expected to block.
//
// Unlike syscall.Syscall, they release the processor at once, so that more threads than
// GOMAXPROCS can wait without stalling other goroutines.
package blocking

import (
	"syscall"
	"time"
	"unsafe"
)

// The runtime keeps these functions available to other packages (go.dev/issue/67401).

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// Yield restarts the time slice of a goroutine that blocks only in system calls.
// Unlike runtime.Gosched, it wakes no other thread.
//
//go:linkname Yield runtime.goyield
func Yield()

// RunSyscall is syscall.Syscall6 with four arguments.
// The stack must not grow between the two calls into the runtime.
//
//go:nosplit
//go:norace
//go:uintptrescapes
func RunSyscall(systemCall, first, second, third, fourth uintptr) (uintptr, syscall.Errno) {
	entersyscallblock()
	result, _, errno := syscall.RawSyscall6(systemCall, first, second, third, fourth, 0, 0)
	exitsyscall()
	return result, errno
}

// Sleep blocks the thread for duration, or until a signal interrupts it.
func Sleep(duration time.Duration) {
	timespec := syscall.NsecToTimespec(duration.Nanoseconds())
	_, _ = RunSyscall(syscall.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timespec)), 0, 0, 0)
}
