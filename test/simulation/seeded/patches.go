// Package seeded makes the goroutine schedule of a synctest bubble a function of a seed.
//
// Go randomizes select, timers that expire together and map iteration, and it
// preempts goroutines by wall time. ListPatches replaces all of these in a test
// build. The patched scheduler runs a random runnable goroutine until it blocks
// or is preempted, at random, at a mutex. The process needs GOMAXPROCS=1 and GOGC=off.
package seeded

import (
	_ "embed" // For the scheduler's source.
	"go/build"
	"path/filepath"

	"github.com/pumice-fleetworks/picket/test/harness"
)

//go:embed scheduler.go.txt
var schedulerSource string

// ListPatches returns the patches that make RunBubble reproducible.
func ListPatches() []harness.Patch {
	patches := []harness.Patch{
		{Path: "runtime/proc.go", Function: "runqput", Statement: "if isSeeded(gp) { putSeeded(gp); return }", Declarations: schedulerSource},
		{Path: "runtime/proc.go", Function: "runqget", Statement: "if runqempty(pp) { return takeSeeded(), false }"},
		{Path: "runtime/proc.go", Function: "retake", Statement: "if seededScheduler.isEnabled { return 0 }"},
		{Path: "runtime/proc.go", Function: "Gosched", Statement: "if isSeeded(getg()) { goyield(); return }"},
		{Path: "runtime/select.go", Function: "selectgo", Statement: "cheaprandn := drawSelectIndex"},
		// A select starts its timers in the order of their channels' addresses, which depend on garbage collection.
		{Path: "runtime/select.go", Function: "selectgo", Statement: "timerCase := -1; blockTimerChan := func(*hchan) { timerCase = blockNextTimer(cas0, timerCase) }"},
		{Path: "runtime/time.go", Function: "maybeAdd", Statement: "cheaprand := func() uint32 { return uint32(drawSeeded()) }"},
		{Path: "runtime/sema.go", Function: "internal_sync_nanotime", Statement: "if gp := getg(); isSeeded(gp) { return gp.bubble.now }"},
		// These two seed the hash functions and the iteration order of maps.
		{Path: "runtime/rand.go", Function: "bootstrapRand", Statement: "if true { return 0x9e3779b97f4a7c15 }"},
		{Path: "runtime/rand.go", Function: "rand", Statement: "if isSeeded(getg()) { return seededScheduler.seed }"},
		// A context cancels its children in the order of a map, which must not hash their addresses.
		{Path: "runtime/alg.go", Function: "interhash", Statement: `if tab := (*iface)(p).tab; tab != nil && tab.Inter.PkgPath.Name() == "context" { return h }`},
		{Path: "sync/mutex.go", Function: "Lock", Statement: "yieldSeeded()"},
		{Path: "sync/rwmutex.go", Function: "RLock", Statement: "yieldSeeded()"},
		// Lazy initialization runs only in the first bubble of a process, so it must not draw random numbers.
		{Path: "sync/once.go", Function: "doSlow", Statement: "defer disablePreemption()()"},
		{Path: "sync/pool.go", Function: "pinSlow", Statement: "defer disablePreemption()()", Declarations: `
			func yieldSeeded() { runtime.YieldSeeded() }
			func disablePreemption() func() { return runtime.DisableSeededPreemption() }`},
	}
	for index := range patches {
		patches[index].Path = filepath.Join(build.Default.GOROOT, "src", patches[index].Path)
	}
	return append(patches, harness.Patch{
		Path: "test/simulation/seeded/bubble.go", Function: "RunBubble", Statement: "runtime.SetSchedulerSeed(seed)",
	})
}
