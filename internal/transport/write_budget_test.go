package transport_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const testWriteSize = 1 << 20

func createChunkWrite() wire.Message { return &wire.WriteChunk{Payload: make([]byte, testWriteSize)} }

func createPartWrite() wire.Message {
	return &wire.WriteShard{Part: wire.ShardPart{Deltas: make([]byte, testWriteSize)}}
}

// writeFixture is a server whose handler answers no request.
type writeFixture struct {
	fixture
	server   *transport.Server
	endpoint transport.Endpoint
	requests chan heldRequest
}

func newWriteFixture(t *testing.T) writeFixture {
	f := writeFixture{fixture: newFixture(t)}
	var handler transport.Handler
	handler, f.requests = newHoldingHandler()
	f.server, f.endpoint = f.startServer(handler)
	transport.SetMaxWriteWait(f.server, time.Hour)
	return f
}

// sendRequests sends request count times on a new connection.
func (f writeFixture) sendRequests(request wire.Message, count int) {
	client := f.createClient()
	client.SetCallTimeout(time.Hour)
	for range count {
		startCall(client, f.endpoint, transport.ClassBulk, request)
	}
}

// fillBudget returns the requests that take budgetSize bytes. No connection reaches its own limit.
func (f writeFixture) fillBudget(request wire.Message, budgetSize int) (held []heldRequest) {
	const requestsPerConnection = 8
	for range budgetSize / testWriteSize / requestsPerConnection {
		f.sendRequests(request, requestsPerConnection)
		for range requestsPerConnection {
			held = append(held, receiveValue(f, f.requests))
		}
	}
	return held
}

func TestUnansweredWritesTakeBoundedMemory(t *testing.T) {
	for budgetSize, request := range map[int]wire.Message{transport.MaxChunkBudgetSize: createChunkWrite(), transport.MaxPartBudgetSize: createPartWrite()} {
		f := newWriteFixture(t)
		held := f.fillBudget(request, budgetSize)
		f.sendRequests(request, 1)
		waitUntil(t, "the next write waits or arrives", func() bool { return transport.CountWaitingWrites(f.server)+len(f.requests) > 0 })
		require.Zero(t, len(f.requests), "requests beyond a budget of %d bytes", budgetSize)
		held[0].responder.QueueReply(&wire.Reply{})
		require.False(t, transport.ExceedsWriteBudget(receiveValue(f, f.requests).responder))
	}
}

func TestFullBudgetOfPartsDelaysNoOtherRequest(t *testing.T) {
	f := newWriteFixture(t)
	f.fillBudget(createPartWrite(), transport.MaxPartBudgetSize)
	f.sendRequests(createPartWrite(), 1)
	waitUntil(t, "the next part waits", func() bool { return transport.CountWaitingWrites(f.server) == 1 })
	for _, request := range []wire.Message{createChunkWrite(), createChunk(testWriteSize, 1), &wire.WriteShard{}} {
		f.sendRequests(request, 1)
		require.IsType(t, request, receiveValue(f, f.requests).body)
	}
}

func TestWriteExceedsBudgetAfterMaxWait(t *testing.T) {
	f := newWriteFixture(t)
	f.fillBudget(createChunkWrite(), transport.MaxChunkBudgetSize)
	transport.SetMaxWriteWait(f.server, 0)
	f.sendRequests(createChunkWrite(), 2)
	for range 2 {
		require.True(t, transport.ExceedsWriteBudget(receiveValue(f, f.requests).responder))
	}
}

func TestIncompleteWritesDoNotFillBudget(t *testing.T) {
	f := newWriteFixture(t)
	for range transport.MaxChunkBudgetSize/testWriteSize + 1 {
		peer := f.dialRawPeer(f.endpoint)
		peer.writeBytes(append(encodeHeader(testWriteSize, 1), byte(createChunkWrite().GetType())))
		peer.waitUntilDelivered()
	}
	f.sendRequests(createChunkWrite(), 1)
	require.False(t, transport.ExceedsWriteBudget(receiveValue(f, f.requests).responder))
}
