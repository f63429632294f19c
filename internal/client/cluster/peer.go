package cluster

import (
	"errors"
	"sync/atomic"

	"github.com/pumice-fleetworks/picket/internal/platform/latency"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Peer is what the client has observed of one node.
type Peer struct {
	// Rank is random, and orders the healthy members of every group. A client's
	// records then share few connections and flushes, and many clients spread evenly.
	Rank uint64
	// IsPreferred ranks the node first, because the log writers have chosen it for its low load.
	IsPreferred atomic.Bool
	reading     atomic.Pointer[ClockReading]
	// recordRate is the latest wire.Reply.RecordRate.
	recordRate atomic.Uint32
	// isDiskFull is the latest wire.Reply.IsDiskFull.
	isDiskFull atomic.Bool
	// isUnreachable is set while the latest request has ended with a transport error.
	isUnreachable atomic.Bool
	Appends       AppendHealth
	// MissesAppends is set while commits do not wait for the node as a third copy or a second rack.
	MissesAppends atomic.Bool
	// MissesBatches is set while checkpoints wait only briefly for the node.
	MissesBatches atomic.Bool
	reads         readHealth
	// AppendLatencies has each acknowledgement of a small frame, also one that came too late for its quorum.
	AppendLatencies latency.Histogram
}

// GetRank returns Rank, or 0 for a preferred node.
func (p *Peer) GetRank() uint64 {
	if p.IsPreferred.Load() {
		return 0
	}
	return p.Rank
}

// SetFlag avoids writing to a shared cache line when the value is unchanged.
func SetFlag(flag *atomic.Bool, value bool) {
	if flag.Load() != value {
		flag.Store(value)
	}
}

// ObserveReply learns the node's reachability, load and map version from the outcome of a request.
func (c *Client) ObserveReply(node placement.NodeID, reply *wire.Reply, err error) {
	view := c.view.Load()
	SetFlag(&view.GetPeer(node).isUnreachable, err != nil)
	if err != nil {
		if errors.Is(err, placement.ErrHistoryConflict) {
			c.sendMapRequest(node, &c.anyNodeBackoff)
		}
		return
	}
	SetFlag(&view.GetPeer(node).isDiskFull, reply.IsDiskFull)
	if reply.HasBackupService && c.BackupNode.Load() == 0 {
		c.BackupNode.Store(uint32(node))
	}
	if view.GetPeer(node).recordRate.Store(reply.RecordRate); reply.MapVersion > view.Version {
		c.requestMap(node)
	}
}
