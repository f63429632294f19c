package node

import (
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// A flush of the commit log triggers a heartbeat, so that the monitors know of a commit on a quiet
// node within milliseconds. These limits keep a busy node near the rate of the periodic heartbeats.
const (
	flushReportsPerSecond = 1
	flushReportBurst      = 20
)

// flushTrigger is a wal.Waiter that requests a heartbeat.
type flushTrigger struct {
	heartbeatRequest chan struct{}
	limiter          *rate.Limiter
	isWaiting        atomic.Bool
}

func newFlushTrigger(heartbeatRequest chan struct{}) *flushTrigger {
	return &flushTrigger{heartbeatRequest: heartbeatRequest, limiter: rate.NewLimiter(flushReportsPerSecond, flushReportBurst)}
}

// NotifyDurable implements wal.Waiter.
func (t *flushTrigger) NotifyDurable(error) { t.isWaiting.Store(false) }

// FinishNotify implements wal.Waiter.
func (t *flushTrigger) FinishNotify() { channels.Notify(t.heartbeatRequest) }

// addDiskReport completes heartbeat with the disk positions, and makes trigger wait for the first flush that they omit.
func (n *Node) addDiskReport(heartbeat *wire.Heartbeat, trigger *flushTrigger) {
	heartbeat.Disks = n.disk.Witness.GetRecords()
	if n.clusterMap.Load() == nil {
		return
	}
	if !trigger.isWaiting.Load() && trigger.limiter.Allow() {
		trigger.isWaiting.Store(true)
		commitLog, _ := n.locks.GetLogs()
		commitLog.AddFlushWaiter(trigger)
	}
	// The first reply arrived before the shard log was open.
	n.disk.CheckPosition(wire.DiskPosition{})
	heartbeat.Disks, heartbeat.HasOldDisk = append(heartbeat.Disks, n.disk.GetRecord()), n.disk.IsOld()
}

// notifyWitnesses sends the disk's position directly, for as long as no monitor passes it on.
// It also follows the witnesses' map, so that the node can serve the clients that have it.
func (n *Node) notifyWitnesses() {
	clusterMap := n.getRegisteredMap()
	if clusterMap == nil {
		return
	}
	request := &wire.Heartbeat{Report: wire.NodeReport{Node: n.options.ID, BootID: n.bootID}, Disks: wire.DiskRecords{n.disk.GetRecord()}}
	for _, id := range clusterMap.ListWitnesses(n.options.ID) {
		if row := clusterMap.GetNode(id); row.IsInitialized {
			n.options.Network.Send(transport.GetNodeEndpoint(row), transport.ClassControl, request, transport.CompletionFunc(func(reply *wire.Reply, err error) {
				if err == nil && reply.MapVersion > n.clusterMap.Load().Version {
					n.fetchMapFromNode(id)
				}
			}))
		}
	}
}

// handleDiskRecords takes wire.MapUpdate.Disks. It stores no witness record before the first map, which may refuse the disk.
func (n *Node) handleDiskRecords(records wire.DiskRecords) {
	if len(records) == 0 {
		return
	}
	n.disk.CheckPosition(records[0].Position)
	if n.clusterMap.Load() != nil {
		n.disk.Witness.AssignRecords(records[1:])
	}
}
