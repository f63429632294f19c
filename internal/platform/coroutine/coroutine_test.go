package coroutine_test

import (
	"slices"
	"testing"

	"github.com/pumice-fleetworks/picket/internal/platform/coroutine"
)

func newPool() *coroutine.Pool[func(*coroutine.Coroutine)] {
	return &coroutine.Pool[func(*coroutine.Coroutine)]{Serve: func(run func(*coroutine.Coroutine), c *coroutine.Coroutine) { run(c) }}
}

func TestCoroutineRunsOnlyWithinResume(t *testing.T) {
	t.Parallel()
	var parked *coroutine.Coroutine
	var steps []string
	newPool().StartCall(func(c *coroutine.Coroutine) {
		if parked = c; c.Unpark() {
			t.Error("Unpark of a running coroutine returned true")
		}
		c.Park()
		steps = append(steps, "first Park")
		c.Park()
		steps = append(steps, "second Park")
	})
	steps = append(steps, "StartCall")
	if first, second := parked.Unpark(), parked.Unpark(); !first || second {
		t.Fatalf("two calls of Unpark returned %t and %t, expected true and false", first, second)
	}
	parked.Resume()
	if expected := []string{"first Park", "StartCall", "second Park"}; !slices.Equal(steps, expected) {
		t.Errorf("the calls returned in the order %q, expected %q", steps, expected)
	}
	if parked.Unpark() {
		t.Error("Unpark of a finished coroutine returned true")
	}
}

func TestDetachedCoroutineDoesNotBlockItsCaller(t *testing.T) {
	t.Parallel()
	values := make(chan int)
	newPool().StartCall(func(c *coroutine.Coroutine) {
		c.Detach()
		values <- 1 + <-values
	})
	values <- 1
	if actual := <-values; actual != 2 {
		t.Errorf("the coroutine sent %d, expected 2", actual)
	}
}

func TestPoolReusesOnlyFinishedCoroutines(t *testing.T) {
	t.Parallel()
	pool := newPool()
	var finished, parked, last *coroutine.Coroutine
	pool.StartCall(func(c *coroutine.Coroutine) { finished = c })
	pool.StartCall(func(c *coroutine.Coroutine) {
		parked = c
		c.Park()
	})
	pool.StartCall(func(c *coroutine.Coroutine) { last = c })
	if parked != finished || last == nil || last == parked {
		t.Errorf("the calls ran in %p, %p and %p, expected only the first two to be equal", finished, parked, last)
	}
}
