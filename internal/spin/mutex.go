// Package spin provides a mutex for short critical sections on the commit path.
package spin

import "sync"

// attemptCount makes Lock spin for some tens of microseconds.
const attemptCount = 50_000

// Mutex is a sync.Mutex that spins longer before it parks. SQLite's threads run
// goroutines that are locked to them. Parking one costs two thread handoffs, and
// those that then queue behind it wait for milliseconds; see journal/commit-latency.md.
type Mutex struct{ sync.Mutex }

// Lock locks m.
func (m *Mutex) Lock() {
	for range attemptCount {
		if m.TryLock() {
			return
		}
	}
	m.Mutex.Lock()
}
