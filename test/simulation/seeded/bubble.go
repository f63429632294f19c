package seeded

import (
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pumice-fleetworks/picket/test/harness"
)

const (
	heapCheckInterval = 500 * time.Millisecond
	// maxGarbageSize is the heap growth in bytes that triggers a collection.
	maxGarbageSize = 48 << 20
)

// RunBubble calls run in a synctest bubble, with a random source derived from
// seed. In a build with ListPatches, seed also determines the schedule.
// run must not call synctest.Wait, and t must not be parallel.
func RunBubble(t *testing.T, seed uint64, run func(t *testing.T, random *rand.Rand)) {
	// Go 1.26 gives a bubble's timers one race detector context, and crashes if two threads run
	// timers at once. The detector judges by happens-before order, which needs no second thread.
	if harness.IsRaceEnabled() {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	}
	synctest.Test(t, func(t *testing.T) {
		go func() {
			for t.Context().Err() == nil {
				synctest.Wait()
				collectGarbage()
				select {
				case <-time.After(heapCheckInterval):
				case <-t.Context().Done():
				}
			}
		}()
		run(t, rand.New(rand.NewPCG(seed, seed)))
	})
}

// collectGarbage runs while every other goroutine is blocked, so that a
// collection preempts none of them.
func collectGarbage() {
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	if samples[0].Value.Uint64() > samples[1].Value.Uint64()+maxGarbageSize {
		runtime.GC()
	}
}
