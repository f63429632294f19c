package transport_test

import (
	"crypto/tls"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const announcementID uint64 = math.MaxUint64

// historyHandler echoes the requests of the peers that do not conflict with its history.
type historyHandler struct {
	handlerFunc
	*placement.HistoryTracker
}

func (h historyHandler) AdmitRequest(_ *transport.Peer, history *placement.History, _ wire.Message) error {
	if h.AdoptHistory(history) != nil {
		return wire.StatusNotReady
	}
	return nil
}

// createHistory returns a history with more timelines than an announcement may have. The last one begins at tick 200.
func createHistory(lastTimelineID, tick uint64) *placement.History {
	history := &placement.History{Tick: tick, Signature: ^tick}
	for firstTick := uint64(1); firstTick < 200; firstTick++ {
		history.Timelines = append(history.Timelines, placement.Timeline{ID: ^firstTick, FirstTick: firstTick})
	}
	history.Timelines = append(history.Timelines, placement.Timeline{ID: lastTimelineID, FirstTick: 200})
	return history
}

func encodeAnnouncement(history *placement.History) []byte {
	return codec.AppendValue(nil, new(history.GetAnnouncement()))
}

func (f fixture) startHistoryServer(history *placement.History) (*placement.HistoryTracker, transport.Endpoint) {
	tracker := placement.NewHistoryTracker(*history)
	_, endpoint := f.startServer(historyHandler{echoHandler, tracker})
	return tracker, endpoint
}

func (p *rawPeer) requireAnnouncement(expected *placement.History) {
	p.Helper()
	requestID, payload := p.receiveFrame()
	require.Equal(p, announcementID, requestID)
	require.Equal(p, encodeAnnouncement(expected), payload)
}

func TestLaggingEndAdoptsTheHistoryOnALiveConnection(t *testing.T) {
	f := newFixture(t)
	serverTracker, endpoint := f.startHistoryServer(createHistory(1, 300))
	client, clientTracker := f.createClient(), placement.NewHistoryTracker(*createHistory(1, 300))
	endpoint.History = clientTracker
	for index, leading := range []*placement.HistoryTracker{clientTracker, serverTracker, clientTracker} {
		expected := createHistory(1, uint64(301+index))
		require.NoError(t, leading.AdoptHistory(expected))
		require.NoError(t, f.callServer(client, endpoint))
		require.Equal(t, expected, serverTracker.GetHistory())
		require.Equal(t, expected, clientTracker.GetHistory())
	}
}

func TestServerChecksEachRequestAgainstTheLastAnnouncement(t *testing.T) {
	f := newFixture(t)
	_, endpoint := f.startHistoryServer(createHistory(1, 300))
	client := f.dialRawPeer(endpoint)
	client.sendRequest(1, &wire.GetMap{})
	client.requireAnnouncement(createHistory(1, 300))
	client.requireReply(1, wire.StatusOK)
	for _, step := range []struct {
		history  *placement.History
		expected wire.Status
	}{{createHistory(1, 250), wire.StatusOK}, {createHistory(2, 250), wire.StatusNotReady}, {&placement.History{}, wire.StatusOK}} {
		client.sendFrame(announcementID, encodeAnnouncement(step.history))
		for range 2 {
			client.sendRequest(2, &wire.GetMap{})
			client.requireReply(2, step.expected) // The server does not repeat its announcement.
		}
	}
}

func TestClientAcceptsOnlyAMapFromAConflictingServer(t *testing.T) {
	f := newFixture(t)
	listener, endpoint := f.openListener()
	endpoint.History = placement.NewHistoryTracker(*createHistory(1, 300))
	client := f.createClient()
	result := startCall(client, endpoint, transport.ClassControl, &wire.GetMap{})
	server := f.acceptRawPeer(listener)
	server.requireAnnouncement(createHistory(1, 300))
	requestID, _ := server.receiveFrame()
	server.sendFrame(announcementID, encodeAnnouncement(createHistory(2, 400)))
	server.sendSuccess(requestID)
	require.ErrorIs(t, receiveValue(t, result), placement.ErrHistoryConflict)

	result = startCall(client, endpoint, transport.ClassControl, &wire.GetMap{})
	requestID, _ = server.receiveFrame()
	server.sendFrame(requestID, codec.AppendValue(nil, &wire.Reply{Body: &wire.MapUpdate{}}))
	require.NoError(t, receiveValue(t, result))
	require.Equal(t, createHistory(1, 300), endpoint.GetHistory())
}

// The first request is queued before the handshake, and the second after it.
func TestOlderServerGetsNoAnnouncement(t *testing.T) {
	f := newFixture(t)
	listener, endpoint := f.openListener()
	endpoint.History = placement.NewHistoryTracker(*createHistory(1, 300))
	client := f.createClient()
	startCall(client, endpoint, transport.ClassControl, &wire.GetMap{Since: 5})
	tlsConfig := f.createTLS(nodePeer)
	tlsConfig.NextProtos = []string{"picket/3"}
	server := f.wrapSocket(listener.Accept())
	server.session = tls.Server(server.socket, tlsConfig)
	server.writeBytes(server.readBytes(1))
	for index := range uint64(2) {
		_, payload := server.receiveFrame()
		require.Equal(t, codec.AppendVersion(nil, &wire.Request{Body: &wire.GetMap{Since: 5}}, 3), payload)
		require.NoError(t, endpoint.History.AdoptHistory(createHistory(1, 301+index)))
		startCall(client, endpoint, transport.ClassControl, &wire.GetMap{Since: 5})
	}
}

func TestOlderClientGetsNoAnnouncement(t *testing.T) {
	f := newFixture(t)
	_, endpoint := f.startHistoryServer(createHistory(1, 300))
	client := f.dialTLS(endpoint, "picket/3")
	client.writeBytes([]byte{byte(transport.ClassControl)})
	client.readBytes(1)
	client.sendFrame(1, codec.AppendVersion(nil, &wire.Request{Body: &wire.GetMap{}}, 3))
	requestID, _ := client.receiveFrame()
	require.EqualValues(t, 1, requestID)
}

func TestInvalidAnnouncementClosesTheConnection(t *testing.T) {
	f := newFixture(t)
	_, endpoint := f.startHistoryServer(createHistory(1, 300))
	truncated, oversized := encodeAnnouncement(createHistory(1, 300))[:20], codec.AppendValue(nil, createHistory(1, 300))
	for _, payload := range [][]byte{truncated, oversized} {
		client := f.dialRawPeer(endpoint)
		client.sendFrame(announcementID, payload)
		client.requireClosed()
	}
}
