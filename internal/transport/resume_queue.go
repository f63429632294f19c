package transport

import (
	"slices"
	"sync"

	"github.com/pumice-fleetworks/picket/internal/platform/blocking"
	"github.com/pumice-fleetworks/picket/internal/platform/coroutine"
)

// coroutinesPerRunner is the number of finished commits that is worth the wake-up of another thread.
const coroutinesPerRunner = 2

// resumeQueue has the coroutines whose wait has ended. It has a runner unless it is empty.
type resumeQueue struct {
	mutex      sync.Mutex
	coroutines []*coroutine.Coroutine
	// runnerCount is the number of goroutines that will call takeCoroutine before they sleep.
	runnerCount int
}

// addCoroutine never resumes c itself, because a Completion calls it under locks.
func (q *resumeQueue) addCoroutine(c *coroutine.Coroutine) {
	q.mutex.Lock()
	q.coroutines = append(q.coroutines, c)
	needsRunner := len(q.coroutines) > q.runnerCount*coroutinesPerRunner
	if needsRunner {
		q.runnerCount++
	}
	q.mutex.Unlock()
	if needsRunner {
		go q.resumeCoroutines(false)
	}
}

// startBatch makes a poller a runner until its finishBatch.
func (q *resumeQueue) startBatch() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.runnerCount++
}

func (q *resumeQueue) finishBatch() {
	q.resumeCoroutines(true)
	blocking.Yield() // This thread can run a new runner, or a frame's leader, before another has woken.
}

// resumeCoroutines lets a poller return to its sockets after the first coroutine, if another runner exists.
func (q *resumeQueue) resumeCoroutines(isPoller bool) {
	for c := q.takeCoroutine(false); c != nil; c = q.takeCoroutine(isPoller) {
		c.Resume()
	}
}

// takeCoroutine returns nil if the caller is no longer a runner.
func (q *resumeQueue) takeCoroutine(prefersToStop bool) *coroutine.Coroutine {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.coroutines) == 0 || prefersToStop && q.runnerCount > 1 {
		q.runnerCount--
		return nil
	}
	c := q.coroutines[0]
	q.coroutines = slices.Delete(q.coroutines, 0, 1)
	return c
}
