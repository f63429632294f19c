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
		err := receiveValue(t, startCall(f.createClient(), endpoint, transport.LaneControl, request))
		require.ErrorIs(t, err, wire.StatusInvalid)
		require.ErrorContains(t, err, "runs a release without this request")
		require.ErrorContains(t, err, expectedAdvice)
	}
}

func TestRefusedHandshakeNamesTheUpgrade(t *testing.T) {
	f := newFixture(t)
	listener, endpoint := f.openListener()
	for protocol, expected := range map[string]string{
		"picket/0":    "runs a release without the wire version " + wire.Protocol,
		wire.Protocol: "did not confirm lane 4",
	} {
		result := startCall(f.createClient(), endpoint, transport.LaneRead, &wire.GetMap{})
		server := f.wrapSocket(listener.Accept())
		tlsConfig := f.createTLS(nodePeer)
		tlsConfig.NextProtos = []string{protocol}
		_, readErr := tls.Server(server.socket, tlsConfig).Read(make([]byte, 1))
		require.Equal(t, protocol == wire.Protocol, readErr == nil, "the server's read of the lane returned %v", readErr)
		require.NoError(t, server.socket.CloseWrite())
		err := receiveValue(t, result)
		require.ErrorContains(t, err, expected)
		require.ErrorContains(t, err, expectedAdvice)
	}
}
