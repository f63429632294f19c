package transport

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// streamsPerSender is the part of a SendBatch that is worth the wake-up of another thread.
const streamsPerSender = 8

// SendBatch lets the requests that one goroutine has at hand share a packet for each connection. Its zero value is ready.
type SendBatch struct{ streams []*stream }

// Send is network.Send, but the request may wait for Flush.
func (b *SendBatch) Send(network Network, endpoint Endpoint, class TrafficClass, request wire.Message, completion Completion) {
	client, isClient := network.(*Client)
	if !isClient {
		network.Send(endpoint, class, request, completion)
	} else if queued := client.queueRequest(endpoint, class, request, completion); queued != nil && !slices.Contains(b.streams, queued) {
		b.streams = append(b.streams, queued)
	}
}

// Flush sends the requests, and never waits for a server.
func (b *SendBatch) Flush() {
	remaining := b.streams
	for ; len(remaining) > streamsPerSender; remaining = remaining[streamsPerSender:] {
		go flushRequests(slices.Clone(remaining[:streamsPerSender]))
	}
	flushRequests(remaining)
	b.streams = slices.Delete(b.streams, 0, len(b.streams))
}

func flushRequests(streams []*stream) {
	for _, s := range streams {
		func() {
			defer panics.Recover(s.closeStream)
			s.flushFrames()
		}()
	}
}
