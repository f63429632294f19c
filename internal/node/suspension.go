package node

import (
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// checkNotSuspended refuses a client of an earlier release, which cannot see wire.Position.IsSuspended. A current client decides
// from the states of a majority instead, so a member that has missed the end of a suspension does not count against it.
func checkNotSuspended(peer *transport.Peer, route *wire.Route, state *wire.LockState) error {
	if state.Last.IsSuspended && route.Group == placement.HomeGroup && !peer.ProtocolVersion.HasSuspensions() {
		return fmt.Errorf("%w: %q: %w", wire.StatusDenied, route.Name, wire.ErrSuspended)
	}
	return nil
}

// answerProbe keeps the state in a refusal, because an evicted owner learns of its successor from it.
func (n *Node) answerProbe(c *call, peer *transport.Peer, request *wire.Probe) {
	state, err := n.probeLock(request)
	if err == nil {
		if refusal := checkNotSuspended(peer, &request.Route, state); refusal != nil {
			c.reply = wire.NewReply(nil, refusal)
			c.reply.Body = state
			c.queueBuiltReply()
			return
		}
	}
	c.queueReply(state, err)
}
