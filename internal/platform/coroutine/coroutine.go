// Package coroutine runs blocking code as a series of callbacks.
//
// The Go scheduler wakes an idle thread whenever a goroutine becomes runnable, which costs more than most steps of a commit.
// A coroutine instead continues on the thread of the goroutine that resumes it. See journal/commit-callbacks.md.
package coroutine

import (
	"iter"
	"sync"
	"sync/atomic"
)

// The states of a Coroutine.
const (
	stateRunning uint32 = iota
	stateParked
	// stateUnparked makes the next Park return at once.
	stateUnparked
)

// Coroutine runs only within calls of Resume, whose callers must not be locked to their threads.
type Coroutine struct {
	state atomic.Uint32
	next  func() (suspension, bool)
	yield func(suspension) bool
}

// suspension runs in Resume once the coroutine has stopped, so it may let another goroutine resume that.
type suspension func(*Coroutine) (shouldContinue bool)

// Resume runs the coroutine until it parks, detaches or finishes. If it blocks in any other way, so does the caller.
// One call follows each Unpark that returns true.
func (c *Coroutine) Resume() {
	for shouldContinue := true; shouldContinue; {
		suspend, _ := c.next()
		shouldContinue = suspend(c)
	}
}

// Park is called by the coroutine, and returns after a call of Unpark. That call may have been meant for an earlier Park.
func (c *Coroutine) Park() {
	c.yield(func(c *Coroutine) bool { return !c.state.CompareAndSwap(stateRunning, stateParked) })
	c.state.Store(stateRunning)
}

// Unpark ends the current or the next Park. It is safe for concurrent use.
func (c *Coroutine) Unpark() (mustResume bool) { return c.state.Swap(stateUnparked) == stateParked }

// Detach is called by the coroutine before it may block. The running Resume returns, and a new goroutine continues it.
func (c *Coroutine) Detach() {
	c.yield(func(c *Coroutine) bool {
		go c.Resume()
		return false
	})
}

// Pool reuses coroutines, so that each call finds a grown stack. They never end. It is safe for concurrent use.
type Pool[Argument any] struct {
	// Serve runs in the coroutine that it receives.
	Serve func(Argument, *Coroutine)

	mutex sync.Mutex
	// idleWorkers is a stack, whose top is the likeliest to be in the processor's cache.
	idleWorkers []*worker[Argument]
}

type worker[Argument any] struct {
	Coroutine
	argument Argument
}

// StartCall calls Serve with argument, and returns as Resume does.
func (p *Pool[Argument]) StartCall(argument Argument) {
	w := p.takeIdleWorker()
	if w == nil {
		w = p.createWorker()
	}
	w.argument = argument
	w.Resume()
}

func (p *Pool[Argument]) takeIdleWorker() (w *worker[Argument]) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.idleWorkers) - 1; last >= 0 {
		w, p.idleWorkers = p.idleWorkers[last], p.idleWorkers[:last]
	}
	return w
}

func (p *Pool[Argument]) createWorker() *worker[Argument] {
	w := new(worker[Argument])
	addIdleWorker := func(*Coroutine) bool {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.idleWorkers = append(p.idleWorkers, w)
		return false
	}
	w.next, _ = iter.Pull(func(yield func(suspension) bool) {
		for w.yield = yield; ; yield(addIdleWorker) {
			p.Serve(w.argument, &w.Coroutine)
		}
	})
	return w
}
