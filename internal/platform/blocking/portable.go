//go:build go1.27 || nolinkname

package blocking

import (
	"runtime"
	"syscall"
)

// Yield restarts the time slice of a goroutine that blocks only in system calls.
func Yield() { runtime.Gosched() }

// RunSyscall is syscall.Syscall6 with four arguments. The thread keeps its processor until the runtime retakes it.
//
//go:uintptrescapes
func RunSyscall(systemCall, first, second, third, fourth uintptr) (uintptr, syscall.Errno) {
	result, _, errno := syscall.Syscall6(systemCall, first, second, third, fourth, 0, 0)
	return result, errno
}
