//go:build !go1.27 && !nolinkname

package blocking

import (
	"syscall"
	_ "unsafe" // For go:linkname.
)

// The runtime keeps these functions available to other packages (go.dev/issue/67401). Before you
// raise the version in this file and in portable.go, check their signatures and run the tests with it.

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
