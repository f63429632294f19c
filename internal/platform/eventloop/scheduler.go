package eventloop

import (
	"runtime"
	"sync/atomic"
)

// verifiedGoVersion is the only release whose runtime is accessed, because even a patch release may change its layout.
// With any other, the loop is correct but wakes more threads. Raise it once TestSchedulerLayout passes with a new release.
const verifiedGoVersion = "go1.26.8"

// scheduler is the start of runtime.sched, which the runtime exports for the same use in gVisor (go.dev/issue/67401).
type scheduler struct {
	_ [116]byte
	// spinningCount is nmspinning. While it is positive, a goroutine that becomes runnable wakes no thread.
	spinningCount atomic.Int32
}

var runtimeScheduler = func() *scheduler {
	if runtime.Version() == verifiedGoVersion {
		return getScheduler()
	}
	return new(scheduler)
}()

// runWithoutWakeups calls start, which must not block. A goroutine that start makes runnable wakes no
// idle thread, so the caller must wait, yield or end next, and its thread then runs that goroutine.
func runWithoutWakeups(start func()) {
	runtimeScheduler.spinningCount.Add(1)
	defer runtimeScheduler.spinningCount.Add(-1)
	start()
}
