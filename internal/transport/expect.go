package transport

import "time"

// maxRequestSpinDuration covers a round trip within a rack, and the client's work between two dependent reads.
const maxRequestSpinDuration = 120 * time.Microsecond

// ExpectNextRequest tells the transport that the client will answer the reply with another request. The poller then
// spins for that request, which saves its wake-up; see journal/client-cache.md. Only a Handler's methods may call it.
func ExpectNextRequest(responder Responder) {
	if call, isServerCall := responder.(*serverCall); isServerCall {
		call.connection.poller.expectsRequest.Store(true)
	}
}

// spinForRequest reports whether p.epoll has events. It backs off while expected requests arrive late.
func (p *poller) spinForRequest() (hasEvents bool) {
	if !p.expectsRequest.Load() {
		return false
	}
	if p.expectsRequest.Store(false); !p.blocksThread || !p.backoff.allowSpin() {
		return false
	}
	for spinEnd := time.Now().Add(maxRequestSpinDuration); !hasEvents && time.Until(spinEnd) > 0; {
		hasEvents = p.epoll.pollEvents(0)
	}
	p.backoff.recordSpin(hasEvents)
	return hasEvents
}
