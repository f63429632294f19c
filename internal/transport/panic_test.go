package transport_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

var panickingCompletion = transport.CompletionFunc(func(*wire.Reply, error) { panic("injected panic") })

func TestPanicInCompletionFailsOnlyItsConnection(t *testing.T) {
	f := newFixture(t)
	handler, requests := newHoldingHandler()
	_, endpoint := f.startServer(handler)
	client := f.createClient()
	for class := range transport.ClassCount {
		// The first completion panics on a reply, and the second on the failure that follows.
		client.Send(endpoint, class, createChunk(1, 0), panickingCompletion)
		first := receiveValue(t, requests)
		client.Send(endpoint, class, createChunk(1, 0), panickingCompletion)
		pendingResult := startCall(client, endpoint, class, createChunk(1, 0))
		receiveValue(t, requests)
		receiveValue(t, requests)
		first.sendEcho()
		if err := receiveValue(t, pendingResult); err == nil || !strings.Contains(err.Error(), "injected panic") {
			t.Fatalf("the pending call on traffic class %d returned %v, expected the panic", class, err)
		}

		nextResult := startCall(client, endpoint, class, createChunk(1, 0))
		receiveValue(t, requests).sendEcho()
		require.NoError(t, receiveValue(t, nextResult))
	}
}
