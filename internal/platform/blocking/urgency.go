package blocking

import (
	"time"

	"golang.org/x/sys/unix"
)

// urgentSlice is the shortest time slice that the kernel grants.
const urgentSlice = 100 * time.Microsecond

// Urgency lets a goroutine that wakes from a system call preempt the thread on its core, such as that of a fold, instead
// of waiting for the end of that thread's time slice. It needs no privilege, and gives no larger share of the CPU.
// Kernels before Linux 6.12 ignore it. It does not lock the goroutine to its thread, which would make each Yield a handoff.
type Urgency struct{ threadID int }

// MarkThread moves the urgency to the caller's thread. The goroutine calls it again whenever it may have changed threads.
func (u *Urgency) MarkThread() {
	if threadID := unix.Gettid(); threadID != u.threadID {
		u.UnmarkThread()
		u.threadID = threadID
		setTimeSlice(threadID, urgentSlice)
	}
}

// UnmarkThread restores the default for the last marked thread.
func (u *Urgency) UnmarkThread() {
	// Signal 0 checks that the thread has not ended, and left its ID to another process.
	if u.threadID != 0 && unix.Tgkill(unix.Getpid(), u.threadID, 0) == nil {
		setTimeSlice(u.threadID, 0)
	}
	u.threadID = 0
}

// setTimeSlice keeps the policy and the nice value of the thread. It is only a hint, so it ignores errors.
func setTimeSlice(threadID int, slice time.Duration) {
	if attributes, err := unix.SchedGetAttr(threadID, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
		attributes.Runtime = uint64(slice)
		_ = unix.SchedSetAttr(threadID, attributes, 0)
	}
}
