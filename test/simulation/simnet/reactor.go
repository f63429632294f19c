package simnet

import (
	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

var _ transport.ReactorResponder = (*responder)(nil)

// GetReactor gives each request a reactor of its own, because each has its own goroutine.
func (r *responder) GetReactor(opener transport.ReactorOpener) transport.Reactor {
	if r.reactor == nil && r.call.class.HasReactor() {
		r.reactorSignal = make(chan struct{}, 1)
		r.reactor = opener.OpenReactor(func() { channels.Notify(r.reactorSignal) })
	}
	return r.reactor
}

// runReactor returns when the request has no running operation.
func (r *responder) runReactor() {
	if r.reactor == nil {
		return
	}
	defer r.reactor.Close()
	for r.reactor.Poll() {
		<-r.reactorSignal
	}
}
