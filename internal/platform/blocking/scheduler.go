//go:build amd64 && !go1.27 && !nolinkname

package blocking

import "sync/atomic"

// scheduler is the start of runtime.sched, which the runtime keeps available for the same use in gVisor.
// TestSchedulerLayout compares it with the compiler's debug information.
type scheduler struct {
	_ [116]byte
	// spinningCount is nmspinning. While it is positive, a goroutine that becomes runnable wakes no thread.
	spinningCount atomic.Int32
}

func getScheduler() *scheduler

// RunWithoutWakeups calls start, which must not block. A goroutine that start makes runnable wakes no idle thread, and so
// usually runs on the caller's thread once the caller waits or yields. See journal/event-loop.md.
func RunWithoutWakeups(start func()) {
	count := &getScheduler().spinningCount
	count.Add(1)
	defer count.Add(-1)
	start()
}
