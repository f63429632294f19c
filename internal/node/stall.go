package node

import (
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// awaitDiskProgress withholds the next heartbeat while the disk is stalled, so that the monitors
// replace the node as they would a stopped one. It returns false if the node closes.
func (n *Node) awaitDiskProgress() bool {
	stall := n.stalls.MeasureStall()
	// Registration must succeed even on a disk that is always this slow.
	if stall < servertiming.DiskStallTimeout || !n.isRegistered.Load() {
		return true
	}
	n.options.Logger.Warn("the disk is stalled: sending no heartbeats until it responds", "duration", stall)
	startTime := time.Now().Add(-stall)
	for n.stalls.MeasureStall() >= servertiming.DiskStallTimeout {
		if clock.Sleep(n.ctx, servertiming.TickInterval) != nil {
			return false
		}
	}
	n.options.Logger.Info("the disk responds again", "duration", time.Since(startTime))
	return true
}

// checkDiskStall refuses the requests whose replies would make the status or a peer's repair rely on a node that counts as down.
func (n *Node) checkDiskStall(peer *transport.Peer, request wire.Message) error {
	if _, isReport := request.(*wire.GetNodeReport); !isReport && (peer.Role != transport.RoleNode || !listsShards(request)) {
		return nil
	}
	if stall := n.stalls.MeasureStall(); stall >= servertiming.DiskStallTimeout+servertiming.DefaultDownTimeout {
		return fmt.Errorf("%w: its disk has not finished a write for %v", wire.StatusNotReady, stall.Round(time.Second))
	}
	return nil
}
