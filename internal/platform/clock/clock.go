// Package clock provides the monotonic clock on which leases are measured, and other functions of time.
package clock

import (
	"context"
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Clock returns the time since an arbitrary origin. Timeouts use package time;
// only lease decisions use a Clock, so a simulation can skew it per process.
type Clock func() time.Duration

// ReadBootTime is the system Clock. Unlike time.Now, it advances while the
// machine is suspended.
func ReadBootTime() time.Duration { return readClock(unix.CLOCK_BOOTTIME) }

// ReadCPUTime returns the user and system time of this process.
func ReadCPUTime() time.Duration { return readClock(unix.CLOCK_PROCESS_CPUTIME_ID) }

func readClock(clockID uintptr) time.Duration {
	var value unix.Timespec
	// The call cannot block, so it bypasses the Go scheduler.
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, clockID, uintptr(unsafe.Pointer(&value)), 0); errno != 0 {
		panic(fmt.Sprintf("clock_gettime(%d): %v", clockID, errno))
	}
	return time.Duration(value.Nano())
}

// Sleep waits for duration. It returns the cause if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}
