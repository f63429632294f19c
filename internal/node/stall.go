package node

import (
	"errors"
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const (
	// probePath is the file that measureWrite overwrites. Nothing reads it.
	probePath = "probe"
	// downStallDuration is the length of a stall that makes the node count as down.
	downStallDuration = servertiming.DiskStallTimeout + servertiming.DefaultDownTimeout
)

// awaitDiskProgress withholds the next heartbeat while the disk is stalled, so that the monitors
// replace the node as they would a stopped one. It returns false if the node closes.
func (n *Node) awaitDiskProgress(monitors []transport.Endpoint) bool {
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
	if time.Since(startTime) >= downStallDuration {
		n.awaitFastWrite(monitors)
	}
	n.options.Logger.Info("the disk responds again", "duration", time.Since(startTime))
	return n.ctx.Err() == nil
}

// awaitFastWrite returns when a write ends within DiskStallTimeout: a heartbeat after each slow write would restart the promote timeout.
// It also returns if half of the nodes are down, because the monitors then replace none. The node serves requests meanwhile, so it keeps its map current.
func (n *Node) awaitFastWrite(monitors []transport.Endpoint) {
	n.isDiskSlow.Store(true)
	defer n.isDiskSlow.Store(false)
	for n.ctx.Err() == nil {
		n.notifyWitnesses()
		for _, monitor := range monitors {
			if n.fetchMap(monitor, servertiming.HeartbeatTimeout) == nil {
				break
			}
		}
		if areHalfOfNodesDown(n.clusterMap.Load()) || n.measureWrite() < servertiming.DiskStallTimeout {
			return
		}
	}
}

// measureWrite returns the time until a durable write of one sector has succeeded or failed.
func (n *Node) measureWrite() time.Duration {
	startTime := time.Now()
	file, err := n.options.FileSystem.OpenFile(probePath, disk.OpenCreate|disk.OpenDirect)
	if err == nil {
		_, err = file.WriteAt(disk.AllocateAligned(disk.Alignment), 0)
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		n.options.Logger.Debug("the probe write failed", "path", probePath, "error", err)
	}
	return time.Since(startTime)
}

func areHalfOfNodesDown(clusterMap *placement.Map) bool {
	upCount, downCount := 0, 0
	for _, node := range clusterMap.Nodes {
		switch {
		case node.State != placement.NodeActive:
		case node.IsUp:
			upCount++
		default:
			downCount++
		}
	}
	return downCount >= upCount
}

// checkDiskStall refuses the requests whose replies would make the status or a peer's repair rely on a node that counts as down.
func (n *Node) checkDiskStall(peer *transport.Peer, request wire.Message) error {
	_, isReport := request.(*wire.GetNodeReport)
	if !isReport && (peer.Role != transport.RoleNode || !listsShards(request)) {
		return nil
	}
	if stall := n.stalls.MeasureStall(); stall >= downStallDuration {
		return fmt.Errorf("%w: its disk has not finished a write for %v", wire.StatusNotReady, stall.Round(time.Second))
	}
	if isReport && n.isDiskSlow.Load() {
		return fmt.Errorf("%w: each write to its disk takes %v or more", wire.StatusNotReady, servertiming.DiskStallTimeout)
	}
	return nil
}
