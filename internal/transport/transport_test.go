package transport_test

import (
	"bytes"
	"errors"
	"net"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

func TestConcurrentCallsGetTheirOwnReplies(t *testing.T) {
	f := newFixture(t)
	handler, requests := newHoldingHandler()
	_, endpoint := f.startServer(handler)
	client := f.createClient()
	go func() {
		for {
			select {
			case request := <-requests:
				go request.sendEcho()
			case <-t.Context().Done():
				return
			}
		}
	}()
	var callers sync.WaitGroup
	for callerIndex := range 24 {
		callers.Go(func() {
			class := transport.TrafficClass(callerIndex) % transport.ClassCount
			for sizeIndex, size := range []int{1, 1600, 16384, 0, 40000, 65536, 300000, 5, 1 << 20, 100} {
				expected := createChunk(size, byte(callerIndex*10+sizeIndex))
				actual, err := transport.Fetch[*wire.Chunk](t.Context(), client, endpoint, class, expected)
				if err != nil || !bytes.Equal(actual.Payload, expected.Payload) {
					t.Errorf("caller %d: echo of %d bytes differs, error %v", callerIndex, size, err)
					return
				}
			}
		})
	}
	callers.Wait()
}

func TestRepliesMayArriveOutOfOrder(t *testing.T) {
	f := newFixture(t)
	handler, requests := newHoldingHandler()
	_, endpoint := f.startServer(handler)
	client := f.createClient()
	first := startCall(client, endpoint, transport.ClassCommit, createChunk(1, 1))
	second := startCall(client, endpoint, transport.ClassCommit, createChunk(1, 2))
	firstRequest, secondRequest := receiveValue(t, requests), receiveValue(t, requests)
	secondRequest.sendEcho()
	require.NoError(t, receiveValue(t, second))
	firstRequest.responder.QueueReply(&wire.Reply{Status: wire.StatusStaleEpoch})
	firstRequest.responder.FlushReplies()
	require.ErrorIs(t, receiveValue(t, first), wire.StatusStaleEpoch)
}

// batchHandler reports the size of each batch, and blocks in FinishBatch like a disk flush.
type batchHandler struct {
	requestCount atomic.Int64
	batchSizes   chan int
	flushDone    chan struct{}
}

func (h *batchHandler) HandleRequest(_ *transport.Peer, _ wire.Message, responder transport.Responder) {
	h.requestCount.Add(1)
	responder.QueueReply(&wire.Reply{})
}

func (h *batchHandler) FinishBatch(transport.TrafficClass) {
	if requestCount := h.requestCount.Swap(0); requestCount > 0 {
		h.batchSizes <- int(requestCount)
		<-h.flushDone
	}
}

func TestRequestsOfAllCommitConnectionsShareOneBatch(t *testing.T) {
	f := newFixture(t)
	handler := &batchHandler{batchSizes: make(chan int, 100), flushDone: make(chan struct{})}
	_, endpoint := f.startServer(handler)
	defer close(handler.flushDone)
	// So many connections make helpers read and reply.
	peers := make([]*rawPeer, 100)
	for index := range peers {
		peer := f.dialRawPeer(endpoint)
		peers[index] = peer
		peer.sendRequest(1, createChunk(10, 0))
		receiveValue(t, handler.batchSizes)
		if index < len(peers)-1 {
			handler.flushDone <- struct{}{}
		}
	}
	for _, peer := range peers {
		peer.sendRequest(2, createChunk(10, 0))
		peer.sendRequest(3, createChunk(10, 0))
		peer.waitUntilDelivered()
	}
	handler.flushDone <- struct{}{}
	if actual, expected := receiveValue(t, handler.batchSizes), 2*len(peers); actual != expected {
		t.Errorf("batch of %d requests, expected %d", actual, expected)
	}
	handler.flushDone <- struct{}{}
	for _, peer := range peers {
		for requestID := range uint64(3) {
			peer.requireReply(requestID+1, wire.StatusOK)
		}
	}
}

func TestOversizedMessagesFailOnlyTheirCall(t *testing.T) {
	f := newFixture(t)
	oversized := createChunk(wire.MaxMessageSize, 0)
	server, endpoint := f.startServer(handlerFunc(func(_ *transport.Peer, request wire.Message, responder transport.Responder) {
		if _, isRead := request.(*wire.ReadChunk); isRead {
			request = oversized
		}
		responder.QueueReply(&wire.Reply{Body: request})
	}))
	client := f.createClient()
	require.ErrorIs(t, receiveValue(t, startCall(client, endpoint, transport.ClassControl, oversized)), wire.StatusInvalid)
	require.ErrorIs(t, receiveValue(t, startCall(client, endpoint, transport.ClassControl, &wire.ReadChunk{})), wire.StatusInternal)
	require.NoError(t, f.callServer(client, endpoint))
	if actual := getCounter(server, "accepted_connections"); actual != 1 {
		t.Errorf("%d connections, expected 1", actual)
	}
}

func TestClientReconnectsAfterServerRestart(t *testing.T) {
	f := newFixture(t)
	handler, requests := newHoldingHandler()
	server, endpoint := f.startServer(handler)
	client := f.createClient()
	pending := startCall(client, endpoint, transport.ClassControl, createChunk(1, 0))
	request := receiveValue(t, requests)
	server.Close()
	request.sendEcho()
	for _, err := range []error{receiveValue(t, pending), f.callServer(client, endpoint)} {
		if err == nil || !strings.Contains(err.Error(), endpoint.Address) || errors.Is(err, transport.ErrUntrusted) {
			t.Fatalf("error %v, expected a network error that names %s", err, endpoint.Address)
		}
	}
	listener, err := net.Listen("tcp", endpoint.Address)
	require.NoError(t, err)
	f.serveListener(listener, f.createTLS(nodePeer), echoHandler)
	waitUntil(t, "a call succeeds", func() bool { return f.callServer(client, endpoint) == nil })
}

func TestAddressOverrideIsDialed(t *testing.T) {
	f := newFixture(t)
	_, endpoint := f.startServer(echoHandler)
	_, unservedEndpoint := f.openListener()
	client := transport.NewClient(f.createTLS(clientPeer), transport.ClientOptions{
		AddressOverrides: map[string]string{unservedEndpoint.Address: endpoint.Address},
	})
	defer client.Close()
	require.NoError(t, f.callServer(client, unservedEndpoint))
}

func TestCloseFailsPendingDialingAndLaterCalls(t *testing.T) {
	f := newFixture(t)
	handler, requests := newHoldingHandler()
	_, endpoint := f.startServer(handler)
	_, unservedEndpoint := f.openListener()
	client := f.createClient()
	pending := startCall(client, endpoint, transport.ClassBulk, createChunk(1, 0))
	dialing := startCall(client, unservedEndpoint, transport.ClassBulk, createChunk(1, 0))
	receiveValue(t, requests)
	client.Close()
	for _, err := range []error{receiveValue(t, pending), receiveValue(t, dialing), f.callServer(client, endpoint)} {
		require.ErrorIs(t, err, net.ErrClosed)
	}
}

func TestCloseUnderLoadCompletesEveryCallAndReleasesEverything(t *testing.T) {
	f := newFixture(t)
	countDescriptors := func() int {
		entries, err := os.ReadDir("/proc/self/fd")
		require.NoError(t, err)
		return len(entries)
	}
	runRound := func(closesServerFirst bool) {
		server, endpoint := f.startServer(echoHandler)
		client := f.createClient()
		var callers sync.WaitGroup
		for callerIndex := range 12 {
			callers.Go(func() {
				class, request := transport.TrafficClass(callerIndex)%transport.ClassCount, createChunk(callerIndex*10000, 0)
				for err := error(nil); err == nil; {
					err = <-startCall(client, endpoint, class, request)
				}
			})
		}
		waitUntil(t, "requests flow", func() bool { return getCounter(server, "network_read_calls") > 20 })
		if closesServerFirst {
			server.Close()
		}
		client.Close()
		callers.Wait()
		server.Close()
	}
	runRound(false)
	descriptorCount, goroutineCount := countDescriptors(), runtime.NumGoroutine()
	for roundIndex := range 10 {
		runRound(roundIndex%2 == 0)
	}
	waitUntil(t, "descriptors and goroutines are released", func() bool {
		return countDescriptors() <= descriptorCount && runtime.NumGoroutine() <= goroutineCount
	})
}
