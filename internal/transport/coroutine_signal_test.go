package transport_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/coroutine"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// runCoroutines waits for count calls of run, each in a coroutine with its own signal.
func runCoroutines(network transport.Network, count int, run func(transport.Signal)) {
	var calls sync.WaitGroup
	pool := coroutine.Pool[*transport.CoroutineSignal]{Serve: func(signal *transport.CoroutineSignal, c *coroutine.Coroutine) {
		defer calls.Done()
		signal.SetWaiter(c)
		run(signal)
	}}
	calls.Add(count)
	for range count {
		pool.StartCall(transport.NewCoroutineSignal(network))
	}
	calls.Wait()
}

func TestCoroutineSignalHoldsOneNotification(t *testing.T) {
	t.Parallel()
	runCoroutines(nil, 1, func(signal transport.Signal) { checkSignal(t, signal) })
}

// The short timeouts race with the replies, which come from the poller that resumes coroutines and from another.
func TestCoroutineSignalLosesNoNotification(t *testing.T) {
	f := newFixture(t)
	_, endpoint := f.startServer(echoHandler)
	client := f.createClient()
	classes := []transport.TrafficClass{transport.ClassCommit, transport.ClassCommit, transport.ClassControl}
	runCoroutines(client, 50, func(signal transport.Signal) {
		for callIndex := range 100 {
			var isComplete atomic.Bool
			client.Send(endpoint, classes[callIndex%len(classes)], createChunk(100, 0), transport.CompletionFunc(func(*wire.Reply, error) {
				isComplete.Store(true)
				signal.Notify()
			}))
			if isNotified := signal.Wait(time.Duration(callIndex)*10*time.Microsecond) || signal.Wait(transport.NoTimeout); !isNotified || !isComplete.Load() {
				t.Errorf("the wait for call %d returned %t before its completion", callIndex, isNotified)
				return
			}
		}
	})
}
