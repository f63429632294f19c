package shardclient

import (
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// AsyncRead is the memory of StartRead. It can be used again as soon as Receive has been called.
type AsyncRead struct {
	// Receive gets the unverified blocks, or nil if the caller must use ReadBlocks instead. It must not block or retain them.
	Receive    func(*wire.BlockRange)
	blockCount int
}

// StartRead asks only the first replica, and does not wait. If it returns true, pending.Receive is called
// exactly once, within the hedge delay. Errors, hedges, retries and reports of corruption are left to ReadBlocks.
func (c *Client) StartRead(read BlockRead, pending *AsyncRead, batch *transport.SendBatch) (isStarted bool) {
	view, name, shard := c.cluster.GetView(), c.getShardName(), c.lease.Layout.GetShard(read.FirstBlock)
	group := view.GetShardGroup(name, shard)
	holders := group.AppendReadOrder(make([]placement.NodeID, 0, placement.ReplicaCount+1), shard)
	if read.isBulk() || !c.lease.AllowsAttempt(view) || !isMajorityReachable(view, holders) {
		return false
	}
	pending.blockCount = read.BlockCount
	c.cluster.StartRead(view, holders, read.buildRequest(wire.Route{Name: name, Generation: group.Generation}), read.getHedgeDelay(), pending, batch)
	return true
}

// ReceiveReply implements cluster.ReadReceiver.
func (r *AsyncRead) ReceiveReply(reply *wire.Reply) {
	var blocks *wire.BlockRange
	if reply != nil {
		blocks, _ = getBlocks(reply, r.blockCount) // ReadBlocks reports the error.
	}
	if r.Receive(blocks); blocks != nil {
		codec.RecycleBytes(&blocks.Data)
	}
}
