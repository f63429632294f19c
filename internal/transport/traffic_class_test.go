package transport_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

func TestEveryClassOfManyServersGetsItsConnectionAtOnce(t *testing.T) {
	f := newFixture(t)
	client := f.createClient()
	for range 10 {
		server, endpoint := f.startServer(echoHandler)
		require.NoError(t, f.callServer(client, endpoint))
		var results []<-chan error
		for class := range transport.ClassCount {
			results = append(results, startCall(client, endpoint, class, &wire.GetMap{}))
		}
		for _, result := range results {
			require.NoError(t, receiveValue(t, result))
		}
		require.EqualValues(t, transport.ClassCount, getCounter(server, "accepted_connections"))
	}
}
