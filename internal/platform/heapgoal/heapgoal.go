// Package heapgoal tunes the runtime's memory, mainly the garbage that a large heap accumulates. It changes
// the whole Go runtime, so it is for a node and for libpicket, which have their own, and not for the Go driver.
//
// debug.SetMemoryLimit would instead collect continuously once the live heap is above the limit.
package heapgoal

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	defaultPercent = 100
	minPercent     = 20
	// maxFixedPercent keeps a nearly empty heap small, whatever its fixed goal.
	maxFixedPercent = 400
)

// Follow sets GOGC after each collection so that the heap stays within the bytes that getGoal
// returns for its live size, as far as minPercent allows. It does nothing if $GOGC is set.
func Follow(getGoal func(liveSize int64) int64) { startController(getGoal, defaultPercent) }

// FollowFixedGoal is Follow that also collects less often than by default while the live heap is far below goal.
// A larger heap still gets three eighths of goal for its garbage.
func FollowFixedGoal(goal int64) {
	startController(func(liveSize int64) int64 { return max(goal, liveSize+goal*3/8) }, maxFixedPercent)
}

func startController(getGoal func(liveSize int64) int64, maxPercent int64) {
	if os.Getenv("GOGC") == "" {
		(&controller{getGoal: getGoal, maxPercent: maxPercent, percent: defaultPercent}).watchCollection()
	}
}

type controller struct {
	getGoal    func(liveSize int64) int64
	maxPercent int64
	percent    int
}

func (c *controller) watchCollection() {
	// An object without pointers could share its allocation with a live one.
	runtime.AddCleanup(new(*byte), (*controller).adjustPercent, c)
}

func (c *controller) adjustPercent() {
	defer c.watchCollection()
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	liveSize := int64(samples[0].Value.Uint64())
	if percent := computePercent(liveSize, c.getGoal(liveSize), c.maxPercent); percent != c.percent {
		c.percent = percent
		debug.SetGCPercent(percent)
	}
}

// computePercent returns a multiple of minPercent, because each change stops the world.
func computePercent(liveSize, goal, maxPercent int64) int {
	percent := (goal - liveSize) * 100 / max(liveSize, 1)
	return int(min(max(percent-percent%minPercent, minPercent), maxPercent))
}
