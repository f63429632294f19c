// Package spin provides a mutex for short critical sections on the commit path.
package spin

import (
	"runtime"
	"sync"
)

// attemptCount makes Lock spin for a few microseconds between yields. A longer spin costs throughput.
const attemptCount = 4_000

// Mutex is a sync.Mutex that never parks, so its holder must not block. SQLite's threads run
// goroutines that are locked to them, and waking one takes two thread handoffs. A sync.Mutex with
// a waiter of 1 ms hands itself from waiter to waiter, more slowly than writers arrive, and
// its queue then persists; see journal/commit-latency.md.
type Mutex struct{ mutex sync.Mutex }

// Lock locks m.
func (m *Mutex) Lock() {
	for {
		for range attemptCount {
			if m.mutex.TryLock() {
				return
			}
		}
		runtime.Gosched()
	}
}

// Unlock unlocks m.
func (m *Mutex) Unlock() { m.mutex.Unlock() }
