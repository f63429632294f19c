package transport_test

import (
	"crypto/tls"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const expectedAdvice = "upgrade every monitor and node before any client"

// futureRequest has a type that no server decodes.
type futureRequest struct{}

func (futureRequest) CodeFields(*codec.Codec) {}
func (futureRequest) GetType() wire.Type      { return 120 }

// extendedRequest is a known request with one more field.
type extendedRequest struct{ wire.GetMap }

func (r *extendedRequest) CodeFields(c *codec.Codec) {
	r.GetMap.CodeFields(c)
	codec.CodeInteger(c, new(1))
}

func TestUnsupportedRequestNamesTheUpgrade(t *testing.T) {
	f := newFixture(t)
	_, endpoint := f.startServer(echoHandler)
	for _, request := range []wire.Message{futureRequest{}, &extendedRequest{}} {
		err := receiveValue(t, startCall(f.createClient(), endpoint, transport.ClassControl, request))
		require.ErrorIs(t, err, wire.StatusInvalid)
		require.ErrorContains(t, err, "the server cannot decode a message as "+wire.MaxProtocolVersion.String())
		require.ErrorContains(t, err, expectedAdvice)
	}
}

func TestRefusedHandshakeNamesTheUpgrade(t *testing.T) {
	f := newFixture(t)
	listener, endpoint := f.openListener()
	result := startCall(f.createClient(), endpoint, transport.ClassRead, &wire.GetMap{})
	tlsConfig := f.createTLS(nodePeer)
	tlsConfig.NextProtos = []string{"picket/1"}
	require.Error(t, tls.Server(f.wrapSocket(listener.Accept()).socket, tlsConfig).Handshake())
	err := receiveValue(t, result)
	require.ErrorIs(t, err, transport.ErrIncompatible)
	require.NotErrorIs(t, err, transport.ErrUntrusted)
	require.ErrorContains(t, err, "runs a release without the wire version "+wire.MaxProtocolVersion.String())
	require.ErrorContains(t, err, expectedAdvice)
}

func TestServerSelectsNewestCommonVersion(t *testing.T) {
	f := newFixture(t)
	_, endpoint := f.startServer(echoHandler)
	older, expected, newer := (wire.MinProtocolVersion - 1).String(), wire.MaxProtocolVersion.String(), (wire.MaxProtocolVersion + 1).String()
	session := f.dialTLS(endpoint, newer, older, expected).session
	require.NoError(t, session.Handshake())
	require.Equal(t, expected, session.ConnectionState().NegotiatedProtocol)
	require.ErrorContains(t, f.dialTLS(endpoint, newer, older).session.Handshake(), "no application protocol")
}

// The first request is queued before the handshake, and the second after it.
func TestClientEncodesTheVersionOfAnOlderServer(t *testing.T) {
	f := newFixture(t)
	listener, endpoint := f.openListener()
	client := f.createClient()
	request := &wire.LockList{RemainingUnknownLease: 1} // Only the newest version has this field.
	result := startCall(client, endpoint, transport.ClassControl, request)
	tlsConfig := f.createTLS(nodePeer)
	tlsConfig.NextProtos = []string{wire.MinProtocolVersion.String()}
	server := f.wrapSocket(listener.Accept())
	server.session = tls.Server(server.socket, tlsConfig)
	server.writeBytes(server.readBytes(1))
	for range 2 {
		requestID, payload := server.receiveFrame()
		require.Equal(t, codec.AppendVersion(nil, &wire.Request{Body: request}, codec.Version(wire.MinProtocolVersion)), payload)
		server.sendFrame(requestID, codec.AppendVersion(nil, &wire.Reply{}, codec.Version(wire.MinProtocolVersion)))
		require.NoError(t, receiveValue(t, result))
		result = startCall(client, endpoint, transport.ClassControl, request)
	}
}

func TestServerEncodesTheVersionOfAnOlderClient(t *testing.T) {
	f := newFixture(t)
	_, endpoint := f.startServer(echoHandler)
	client := f.dialTLS(endpoint, wire.MinProtocolVersion.String())
	client.writeBytes([]byte{byte(transport.ClassControl)})
	client.readBytes(1)
	message := &wire.LockList{}
	client.sendFrame(1, codec.AppendVersion(nil, &wire.Request{Body: message}, codec.Version(wire.MinProtocolVersion)))
	_, payload := client.receiveFrame()
	require.Equal(t, codec.AppendVersion(nil, &wire.Reply{Body: message}, codec.Version(wire.MinProtocolVersion)), payload)
}

func TestServerAnnouncesItsHistoryToAClientOfVersion4(t *testing.T) {
	const version = 4
	f := newFixture(t)
	_, endpoint := f.startHistoryServer(createHistory(1, 300))
	client := f.dialTLS(endpoint, wire.ProtocolVersion(version).String())
	client.writeBytes([]byte{byte(transport.ClassControl)})
	client.readBytes(1)
	client.sendFrame(1, codec.AppendVersion(nil, &wire.Request{Body: &wire.GetMap{}}, version))
	client.requireAnnouncement(createHistory(1, 300))
}
