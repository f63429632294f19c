package transport_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/wire"
)

// An older server knows the lanes up to LaneBulk, and closes a connection that requests another.
func TestUnknownLaneFallsBackToControlLane(t *testing.T) {
	for lane := transport.LaneBulk + 1; lane < transport.LaneCount; lane++ {
		f := newFixture(t)
		listener, endpoint := f.openListener()
		outcome := make(chan error, 1)
		f.createClient().Send(endpoint, lane, &wire.GetMap{}, transport.CompletionFunc(func(_ *wire.Reply, err error) {
			if outcome <- err; err != nil {
				_ = listener.Close() // This ends the second Accept.
			}
		}))
		rejected := f.acceptTLS(listener)
		require.Equal(t, []byte{byte(lane)}, rejected.readBytes(1))
		require.NoError(t, rejected.socket.Close())

		accepted := f.acceptTLS(listener)
		require.Equal(t, []byte{byte(transport.LaneControl)}, accepted.readBytes(1))
		accepted.writeBytes([]byte{byte(transport.LaneControl)})
		requestID, _ := accepted.receiveFrame()
		accepted.sendSuccess(requestID)
		require.NoError(t, receiveValue(t, outcome))
	}
}
