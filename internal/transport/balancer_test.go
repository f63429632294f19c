package transport_test

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

func setProcessorCount(t *testing.T, count int) {
	previous := runtime.GOMAXPROCS(count)
	t.Cleanup(func() { runtime.GOMAXPROCS(previous) })
}

// echoReactor has no lock, so the race detector reports a request that another poller's goroutine gives to it.
type echoReactor struct {
	id       byte
	requests []heldRequest
}

func (*echoReactor) GetDescriptor() int { return -1 }
func (*echoReactor) Close()             {}

func (r *echoReactor) Poll() bool {
	for _, request := range r.requests {
		request.sendEcho()
	}
	r.requests = nil
	return false
}

// reactorHandler takes delay nanoseconds for a request, and replaces the first byte of its echo with the ID of the reactor.
type reactorHandler struct {
	delay, reactorCount atomic.Int64
}

func (h *reactorHandler) OpenReactor(func()) transport.Reactor {
	return &echoReactor{id: byte(h.reactorCount.Add(1))}
}

func (h *reactorHandler) HandleRequest(_ *transport.Peer, request wire.Message, responder transport.Responder) {
	time.Sleep(time.Duration(h.delay.Load()))
	reactor := responder.(transport.ReactorResponder).GetReactor(h).(*echoReactor)
	request.(*wire.Chunk).Payload[0] = reactor.id
	reactor.requests = append(reactor.requests, heldRequest{request, responder})
}

func (*reactorHandler) FinishBatch(transport.TrafficClass) {}

func TestReadPollersFollowTheLoad(t *testing.T) {
	setProcessorCount(t, 8)
	f, handler := newFixture(t), &reactorHandler{}
	server, endpoint := f.startServer(handler)
	var clients []*transport.Client
	for range 6 {
		clients = append(clients, f.createClient())
	}
	countPollers := func(sizes ...int) int {
		replies := make(chan wire.Message, len(clients)*len(sizes))
		for _, client := range clients {
			for _, size := range sizes {
				client.Send(endpoint, transport.ClassRead, createChunk(size, 0), transport.CompletionFunc(func(reply *wire.Reply, err error) {
					if err == nil {
						replies <- reply.Body
					}
				}))
			}
		}
		reactorIDs := map[byte]bool{}
		for range cap(replies) {
			reactorIDs[receiveValue(t, replies).(*wire.Chunk).Payload[0]] = true
		}
		return len(reactorIDs)
	}
	// The second cycle reuses the retired pollers.
	for range 2 {
		handler.delay.Store(int64(20 * time.Millisecond))
		// A stream moves with unread input, with a part of the large request, or with unsent output.
		waitUntil(t, "three pollers share the streams", func() bool { return countPollers(1, 1, 300<<10, 1) >= 3 })
		handler.delay.Store(0)
		waitUntil(t, "one poller has all streams", func() bool {
			time.Sleep(100 * time.Millisecond) // This pause makes the load low.
			return countPollers(1) == 1
		})
	}
	require.EqualValues(t, len(clients), getCounter(server, "accepted_connections"))
}

func TestFewStreamsWithMuchInputGetHelpers(t *testing.T) {
	setProcessorCount(t, 8)
	var runningCount atomic.Int32
	var hasOverlapped atomic.Bool
	f := newFixture(t)
	_, endpoint := f.startServer(handlerFunc(func(_ *transport.Peer, _ wire.Message, responder transport.Responder) {
		if runningCount.Add(1) > 1 {
			hasOverlapped.Store(true)
		}
		time.Sleep(time.Millisecond) // Input accumulates meanwhile.
		runningCount.Add(-1)
		responder.QueueReply(&wire.Reply{})
	}))
	clients := []*transport.Client{f.createClient(), f.createClient(), f.createClient()}
	waitUntil(t, "two requests are handled at once", func() bool {
		var results []<-chan error
		for index := range 90 {
			results = append(results, startCall(clients[index%len(clients)], endpoint, transport.ClassCommit, createChunk(32<<10, 0)))
		}
		for _, result := range results {
			require.NoError(t, receiveValue(t, result))
		}
		return hasOverlapped.Load()
	})
}
