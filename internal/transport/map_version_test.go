package transport_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

func TestReplyNeedsTheMinMapVersion(t *testing.T) {
	f := newFixture(t)
	handler, requests := newHoldingHandler()
	_, endpoint := f.startServer(handler)
	endpoint.MinMapVersion = 7
	client := f.createClient()
	callServer := func(reply wire.Reply) error {
		result := startCall(client, endpoint, transport.ClassControl, createChunk(1, 0))
		request := receiveValue(t, requests)
		reply.Clock.BootID = 1
		request.responder.QueueReply(&reply)
		request.responder.FlushReplies()
		return receiveValue(t, result)
	}
	require.ErrorContains(t, callServer(wire.Reply{MapVersion: 6}), "map version 6, expected at least 7")
	require.NoError(t, callServer(wire.Reply{MapVersion: 7}))
	require.NoError(t, callServer(wire.Reply{MapVersion: 6, Body: &wire.NodeReport{}}))
	require.ErrorIs(t, callServer(wire.Reply{MapVersion: 6, Status: wire.StatusStaleEpoch}), wire.StatusStaleEpoch)
}
