package transport_test

import (
	"bytes"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// awaitCall returns the outcome of one request whose caller waits with AwaitReplies.
func awaitCall(client *transport.Client, endpoint transport.Endpoint, request wire.Message) (body wire.Message, isCompleted bool, err error) {
	signal := transport.NewSignal(client)
	client.Send(endpoint, transport.ClassControl, request, transport.CompletionFunc(func(reply *wire.Reply, callErr error) {
		if err = callErr; err == nil {
			body = reply.Body
		}
		signal.Notify()
	}))
	isCompleted = transport.AwaitReplies([]transport.Endpoint{endpoint}, transport.ClassControl, signal, testTimeout)
	return body, isCompleted, err
}

// The larger replies are still incomplete when the caller returns the connection to the poller.
func TestAwaitRepliesSharesConnectionWithPoller(t *testing.T) {
	f := newFixture(t)
	_, endpoint := f.startServer(echoHandler)
	client := f.createClient()
	var callers sync.WaitGroup
	callers.Go(func() {
		for range 500 {
			if err := f.callServer(client, endpoint); err != nil {
				t.Error(err)
			}
		}
	})
	for _, callCount := range []int{1000, 100} {
		callers.Go(func() {
			for index := range callCount {
				expected := createChunk(1<<(index%19), byte(index))
				body, isCompleted, err := awaitCall(client, endpoint, expected)
				if actual, isChunk := body.(*wire.Chunk); !isCompleted || !isChunk || !bytes.Equal(actual.Payload, expected.Payload) {
					t.Errorf("call %d: completed %t, error %v, expected an echo of %d bytes", index, isCompleted, err, len(expected.Payload))
					return
				}
			}
		})
	}
	callers.Wait()
}

func TestAwaitRepliesEndsAtTimeoutAndAtClose(t *testing.T) {
	f := newFixture(t)
	handler, requests := newHoldingHandler()
	server, endpoint := f.startServer(handler)
	client := f.createClient()
	result := startCall(client, endpoint, transport.ClassControl, createChunk(1, 0))
	held := receiveValue(t, requests)
	require.False(t, transport.AwaitReplies([]transport.Endpoint{endpoint}, transport.ClassControl, transport.NewSignal(client), time.Millisecond))
	held.sendEcho()
	require.NoError(t, receiveValue(t, result))

	go func() {
		<-requests
		server.Close()
	}()
	_, isCompleted, err := awaitCall(client, endpoint, createChunk(1, 0))
	require.True(t, isCompleted)
	require.Error(t, err)
}

func TestAwaitRepliesReadsSeveralConnections(t *testing.T) {
	f := newFixture(t)
	handler, requests := newHoldingHandler()
	_, slowEndpoint := f.startServer(handler)
	_, fastEndpoint := f.startServer(echoHandler)
	endpoints := []transport.Endpoint{fastEndpoint, slowEndpoint}
	client := f.createClient()
	signal := transport.NewSignal(client)
	// The first iteration dials, so only the later ones borrow.
	for range 20 {
		var replyCount atomic.Int32
		for _, endpoint := range endpoints {
			client.Send(endpoint, transport.ClassCommit, createChunk(1, 0), transport.CompletionFunc(func(_ *wire.Reply, err error) {
				if err == nil && int(replyCount.Add(1)) == len(endpoints) {
					signal.Notify()
				}
			}))
		}
		require.False(t, transport.AwaitReplies(endpoints, transport.ClassCommit, signal, time.Millisecond))
		go receiveValue(t, requests).sendEcho()
		require.True(t, transport.AwaitReplies(endpoints, transport.ClassCommit, signal, testTimeout))
	}
}

func TestCallerReadsRepliesOnlyWithSeveralProcessors(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	f := newFixture(t)
	_, endpoint := f.startServer(echoHandler)
	for _, processorCount := range []int{1, 4} {
		runtime.GOMAXPROCS(processorCount)
		client, hasCallerRead := f.createClient(), false
		for range 200 {
			signal := transport.NewSignal(client)
			client.Send(endpoint, transport.ClassCommit, createChunk(1, 0), transport.CompletionFunc(func(*wire.Reply, error) {
				hasCallerRead = hasCallerRead || bytes.Contains(debug.Stack(), []byte("transport.AwaitReplies"))
				signal.Notify()
			}))
			require.True(t, transport.AwaitReplies([]transport.Endpoint{endpoint}, transport.ClassCommit, signal, testTimeout))
		}
		require.Equal(t, processorCount > 1, hasCallerRead)
	}
}
