package transport_test

import (
	"bytes"
	"errors"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const shortCallTimeout = time.Second

func TestSendDoesNotBlockOnServerThatDoesNotRead(t *testing.T) {
	f := newFixture(t)
	listener, endpoint := f.openListener()
	client := f.createClient()
	request := createChunk(30000, 7)
	results := []<-chan error{startCall(client, endpoint, transport.ClassCommit, request)}
	server := f.acceptRawPeer(listener)
	for {
		result := startCall(client, endpoint, transport.ClassCommit, request)
		if len(result) > 0 {
			require.ErrorIs(t, <-result, wire.StatusOverloaded)
			break
		}
		if results = append(results, result); len(results) > 10000 {
			t.Fatalf("the client queued %d requests, expected a bound", len(results))
		}
	}
	expected := codec.AppendValue(nil, &wire.Request{Body: request})
	for index, result := range results {
		requestID, payload := server.receiveFrame()
		if !bytes.Equal(payload, expected) {
			t.Fatalf("request %d arrived with another payload", index)
		}
		server.sendSuccess(requestID)
		require.NoError(t, receiveValue(t, result))
	}
}

func TestServerBoundsRepliesForClientThatDoesNotRead(t *testing.T) {
	const requestCount = 100
	f := newFixture(t)
	reply := &wire.Reply{Body: createChunk(1<<20, 0)}
	handled := make(chan struct{}, requestCount+1)
	_, endpoint := f.startServer(handlerFunc(func(_ *transport.Peer, _ wire.Message, responder transport.Responder) {
		responder.QueueReply(reply)
		handled <- struct{}{}
	}))
	stalled, other := f.dialRawPeer(endpoint), f.dialRawPeer(endpoint)
	for requestID := range uint64(requestCount) {
		stalled.sendRequest(requestID, createChunk(1, 0))
	}
	stalled.waitUntilDelivered()
	other.sendRequest(1, createChunk(1, 0))
	other.requireReply(1, wire.StatusOK)
	if handledCount := len(handled); handledCount >= requestCount {
		t.Errorf("the server handled %d requests of a client that reads no reply, expected fewer", handledCount)
	}
	for requestID := range uint64(requestCount) {
		stalled.requireReply(requestID, wire.StatusOK)
	}
}

func TestServerBoundsUnansweredRequests(t *testing.T) {
	const requestCount = 1000
	f := newFixture(t)
	handler, requests := newHoldingHandler()
	_, endpoint := f.startServer(handler)
	client := f.createClient()
	var results []<-chan error
	for index := range requestCount {
		results = append(results, startCall(client, endpoint, transport.ClassBulk, createChunk(500, byte(index))))
	}
	for index, result := range results {
		request := receiveValue(t, requests)
		if !bytes.Equal(request.body.(*wire.Chunk).Payload, createChunk(500, byte(index)).Payload) {
			t.Fatalf("request %d has another payload", index)
		}
		if len(requests) >= transport.GetMaxActiveRequests(transport.ClassBulk) {
			t.Fatalf("%d further unanswered requests, expected less than %d", len(requests), transport.GetMaxActiveRequests(transport.ClassBulk))
		}
		request.sendEcho()
		require.NoError(t, receiveValue(t, result))
	}
}

func TestReceivedRequestsAreHandledAfterClientResets(t *testing.T) {
	f := newFixture(t)
	handler, requests := newHoldingHandler()
	_, endpoint := f.startServer(handler)
	client := f.dialRawPeer(endpoint)
	// The last requests stay in the server's buffers until the first are answered.
	requestCount := transport.GetMaxActiveRequests(transport.ClassCommit) + 100
	for requestID := range requestCount {
		client.sendRequest(uint64(requestID), createChunk(1, 0))
	}
	client.waitUntilDelivered()
	require.NoError(t, client.socket.SetLinger(0))
	require.NoError(t, client.socket.Close())
	for range requestCount {
		receiveValue(t, requests).sendEcho()
	}
}

func TestSilentConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	listener, endpoint := f.openListener()
	client := f.createClient()
	client.SetCallTimeout(shortCallTimeout)
	result := startCall(client, endpoint, transport.ClassControl, createChunk(1, 0))
	silentServer := f.acceptRawPeer(listener)
	require.ErrorIs(t, receiveValue(t, result), os.ErrDeadlineExceeded)
	silentServer.requireClosed()
	f.serveListener(listener, f.createTLS(nodePeer), echoHandler)
	require.NoError(t, f.callServer(client, endpoint))
}

func TestConnectionWithProgressSurvivesTimeout(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	listener, endpoint := f.openListener()
	client := f.createClient()
	client.SetCallTimeout(shortCallTimeout)
	result := startCall(client, endpoint, transport.ClassBulk, createChunk(1, 0))
	server := f.acceptRawPeer(listener)
	expiredID, _ := server.receiveFrame()
	waitUntil(t, "the call expires", func() bool {
		server.sendSuccess(expiredID + 100)
		return len(result) > 0
	})
	require.ErrorIs(t, <-result, os.ErrDeadlineExceeded)
	server.sendSuccess(expiredID)
	result = startCall(client, endpoint, transport.ClassBulk, createChunk(1, 0))
	requestID, _ := server.receiveFrame()
	server.sendSuccess(requestID)
	require.NoError(t, receiveValue(t, result))
}

func TestServerRejectsMalformedRequests(t *testing.T) {
	f := newFixture(t)
	_, endpoint := f.startServer(echoHandler)
	client := f.dialRawPeer(endpoint)
	for requestID, payload := range [][]byte{{}, {0}, {255, 1}, {byte((&wire.Append{}).GetType()), 200}, []byte("garbage")} {
		client.sendFrame(uint64(requestID), payload)
		client.requireReply(uint64(requestID), wire.StatusInvalid)
	}
	client.sendRequest(10, createChunk(1, 0))
	client.requireReply(10, wire.StatusOK)
	client.writeBytes(encodeHeader(wire.MaxMessageSize+1, 11))
	client.requireReply(11, wire.StatusInvalid)
	client.requireClosed()
}

func TestServerClosesConnectionsThatViolateTheProtocol(t *testing.T) {
	f := newFixture(t)
	_, endpoint := f.startServer(echoHandler)
	garbage := []byte("GET / HTTP/1.1\r\n\r\n")
	for _, peer := range []*rawPeer{f.wrapSocket(net.Dial("tcp", endpoint.Address)), f.dialRawPeer(endpoint)} {
		_, err := peer.socket.Write(garbage)
		require.NoError(t, err)
		peer.requireClosed()
	}
	for _, testCase := range []struct {
		protocols []string
		class     transport.TrafficClass
	}{{nil, transport.ClassCommit}, {[]string{"picket/0"}, transport.ClassCommit}, {wire.ListProtocols(), transport.ClassCount}} {
		peer := f.dialTLS(endpoint, testCase.protocols...)
		_, writeErr := peer.session.Write([]byte{byte(testCase.class)})
		if _, readErr := peer.session.Read(make([]byte, 1)); errors.Join(writeErr, readErr) == nil {
			t.Errorf("the server accepted protocols %q with traffic class %d", testCase.protocols, testCase.class)
		}
		peer.requireClosed()
	}
	require.NoError(t, f.callServer(f.createClient(), endpoint))
}

func TestClientRejectsMalformedReplies(t *testing.T) {
	f := newFixture(t)
	listener, endpoint := f.openListener()
	client := f.createClient()
	for expected, data := range map[string][]byte{
		"malformed encoding": append(encodeHeader(1, 1), 255),
		"exceeds the limit":  encodeHeader(wire.MaxMessageSize+1, 1),
	} {
		result := startCall(client, endpoint, transport.ClassControl, createChunk(1, 0))
		f.acceptRawPeer(listener).writeBytes(data)
		if err := receiveValue(t, result); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected one that contains %q", err, expected)
		}
	}
}
