package transport_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// batchSizeHandler echoes requests, and reports the size of each batch that has any.
type batchSizeHandler struct {
	onRequest    func(*wire.Chunk)
	requestCount int
	batchSizes   chan int
}

func (h *batchSizeHandler) HandleRequest(peer *transport.Peer, request wire.Message, responder transport.Responder) {
	h.requestCount++
	h.onRequest(request.(*wire.Chunk))
	echoHandler(peer, request, responder)
}

func (h *batchSizeHandler) FinishBatch(transport.TrafficClass) {
	if h.requestCount > 0 {
		h.batchSizes <- h.requestCount
	}
	h.requestCount = 0
}

func TestLargeBatchIncludesRequestsThatArriveWhileItIsRead(t *testing.T) {
	f := newFixture(t)
	client := f.createClient()
	listener, endpoint := f.openListener()
	// The handler sends as many requests as the payload says, after the server's read system call.
	sendRequest := func(followerCount byte) {
		startCall(client, endpoint, transport.ClassCommit, createChunk(1, followerCount))
	}
	handler := &batchSizeHandler{batchSizes: make(chan int, 16)}
	handler.onRequest = func(chunk *wire.Chunk) {
		for index := range chunk.Payload[0] {
			sendRequest(index / 4)
		}
		waitUntil(t, "the requests have arrived", func() bool { return chunk.Payload[0] == 0 || transport.IsDelivered(client) })
	}
	f.serveListener(listener, f.createTLS(nodePeer), handler)

	sendRequest(0)
	receiveValue(t, handler.batchSizes)
	// Of its five followers, the last has a follower of its own.
	sendRequest(5)
	lastSize := 0
	for totalSize := 0; totalSize < 7; totalSize += lastSize {
		lastSize = receiveValue(t, handler.batchSizes)
	}
	require.GreaterOrEqual(t, lastSize, 6)
}

// The server answers a burst only after the client has queued all of it, so no later request takes the deferred ones along.
func TestDeferredRequestsLeaveAfterReply(t *testing.T) {
	for name, waitsOnSocket := range map[string]bool{"poller": false, "caller": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			handler, requests := newHoldingHandler()
			_, endpoint := f.startServer(handler)
			client := f.createClient()
			for burstSize := 1; burstSize <= 64; burstSize++ {
				signal, remainingCount := transport.NewSignal(client), burstSize
				for range burstSize {
					client.Send(endpoint, transport.ClassCommit, createChunk(1, 0), transport.CompletionFunc(func(_ *wire.Reply, err error) {
						if remainingCount--; err == nil && remainingCount == 0 {
							signal.Notify()
						}
					}))
				}
				go func() {
					for range burstSize {
						(<-requests).sendEcho()
					}
				}()
				if waitsOnSocket {
					require.True(t, transport.AwaitReplies([]transport.Endpoint{endpoint}, transport.ClassCommit, signal, transport.CallTimeout/2))
				} else {
					require.True(t, signal.Wait(transport.CallTimeout/2))
				}
			}
		})
	}
}
