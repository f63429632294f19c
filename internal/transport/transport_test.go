package transport_test

import (
	"bytes"
	"sync"
	"testing"

	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/wire"
)

func TestConcurrentCallsGetTheirOwnReplies(t *testing.T) {
	f := newFixture(t)
	handler, requests := newHoldingHandler()
	_, endpoint := f.startServer(handler)
	client := f.createClient()
	go func() {
		for {
			select {
			case request := <-requests:
				go request.sendEcho()
			case <-t.Context().Done():
				return
			}
		}
	}()
	var callers sync.WaitGroup
	for callerIndex := range 24 {
		callers.Go(func() {
			lane := transport.Lane(callerIndex) % transport.LaneCount
			for sizeIndex, size := range []int{1, 1600, 16384, 0, 40000, 65536, 300000, 5, 1 << 20, 100} {
				expected := createChunk(size, byte(callerIndex*10+sizeIndex))
				actual, err := transport.Fetch[*wire.Chunk](t.Context(), client, endpoint, lane, expected)
				if err != nil || !bytes.Equal(actual.Payload, expected.Payload) {
					t.Errorf("caller %d: echo of %d bytes differs, error %v", callerIndex, size, err)
					return
				}
			}
		})
	}
	callers.Wait()
}
