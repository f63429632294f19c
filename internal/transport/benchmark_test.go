package transport_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// BenchmarkBulkWrite sends 1 MiB to each of three servers. bench/transport measures ClassCommit.
func BenchmarkBulkWrite(b *testing.B) {
	for _, windowSize := range []int{1, 8} {
		b.Run(fmt.Sprintf("window=%d", windowSize), func(b *testing.B) {
			f := newFixture(b)
			client, request := f.createClient(), createChunk(1<<20, 0)
			endpoints := make([]transport.Endpoint, 3)
			for index := range endpoints {
				_, endpoints[index] = f.startServer(handlerFunc(func(_ *transport.Peer, _ wire.Message, responder transport.Responder) {
					responder.QueueReply(&wire.Reply{})
				}))
			}
			b.SetBytes(int64(len(request.Payload)))
			var results []<-chan error
			for b.Loop() {
				for _, endpoint := range endpoints {
					results = append(results, startCall(client, endpoint, transport.ClassBulk, request))
				}
				for ; len(results) > (windowSize-1)*len(endpoints); results = results[1:] {
					require.NoError(b, <-results[0])
				}
			}
		})
	}
}
