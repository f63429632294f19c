package quorum

import (
	"github.com/pumice-fleetworks/picket/internal/client/shardclient"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// StartRead asks only the first replica, and does not wait.
func (s *Session) StartRead(read BlockRead, pending *shardclient.AsyncRead, batch *transport.SendBatch) (isStarted bool) {
	return s.shards.StartRead(read, pending, batch)
}
