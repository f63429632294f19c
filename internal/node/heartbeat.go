package node

import (
	"context"
	"errors"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/diskhistory"
	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const maxQueuedUpdateCount = 16

type heartbeatReply struct {
	*wire.MapUpdate
	// sendTime is that of the heartbeat.
	sendTime time.Time
}

// runHeartbeats reports to the leading monitor, whose replies advance the cluster map.
func (n *Node) runHeartbeats() {
	ticker := time.NewTicker(servertiming.HeartbeatInterval)
	defer ticker.Stop()
	monitors, monitorIndex, failureCount := n.options.Monitors, 0, 0
	// silentIndex is the monitor that accepted the last heartbeat and then did not answer in time, or -1.
	silentIndex := -1
	var cause error
	updates := make(chan heartbeatReply, maxQueuedUpdateCount)
	trigger := newFlushTrigger(n.heartbeatRequest)
	var followerTime time.Time
	for n.awaitDiskProgress(monitors) && n.handleMonitorUpdates(updates) {
		if len(n.options.MonitorChanges) > 0 {
			monitors, monitorIndex, silentIndex, followerTime = <-n.options.MonitorChanges, 0, -1, time.Time{}
			n.monitors.Store(new(monitors))
		}
		request := &wire.Heartbeat{Report: n.GetReport(true), Address: n.options.Address, Rack: n.options.Rack}
		request.HostLabel, request.MachineID = n.options.HostLabel, n.options.MachineID
		request.Zone, request.Weight = n.options.Zone, n.options.Weight
		n.addDiskReport(request, trigger)
		if failureCount > 0 {
			n.notifyWitnesses()
		}
		if silentIndex >= 0 && silentIndex != monitorIndex {
			// It may only be overloaded, and would count the search for another leader as silence.
			n.sendHeartbeat(monitors[silentIndex], request, updates)
		}
		err := n.awaitHeartbeat(n.sendHeartbeat(monitors[monitorIndex], request, updates))
		if n.ctx.Err() != nil || !n.handleMonitorUpdates(updates) {
			return
		}
		if err == nil {
			if failureCount, silentIndex = 0, -1; n.isRegistered.Load() && time.Since(followerTime) >= servertiming.FollowerHeartbeatInterval {
				followerTime = time.Now()
				n.notifyFollowers(monitors, monitorIndex, request, updates)
			}
		} else if !errors.Is(err, wire.StatusOverloaded) {
			if failureCount == 0 && errors.Is(err, context.DeadlineExceeded) {
				silentIndex = monitorIndex
			}
			monitorIndex = (monitorIndex + 1) % len(monitors)
			// Only the leader's refusal has a reason.
			if failureCount == 0 || !errors.Is(err, wire.StatusNotLeader) {
				cause = err
			}
			if failureCount++; failureCount == 2*len(monitors) {
				n.options.Logger.Warn("no monitor accepts heartbeats", "error", cause)
			}
			if failureCount%len(monitors) != 0 {
				channels.Notify(n.heartbeatRequest)
			}
		}
		earliestTime := time.Now().Add(n.getMinHeartbeatInterval())
		select {
		case <-ticker.C:
		case <-n.heartbeatRequest:
		case <-n.ctx.Done():
		}
		if clock.Sleep(n.ctx, time.Until(earliestTime)) != nil {
			return
		}
	}
}

// notifyFollowers lets any later leader name this process as placement.Node.Predecessor.
func (n *Node) notifyFollowers(monitors []transport.Endpoint, leaderIndex int, request *wire.Heartbeat, updates chan heartbeatReply) {
	for index, monitor := range monitors {
		if index != leaderIndex {
			n.sendHeartbeat(monitor, request, updates)
		}
	}
}

func (n *Node) getMinHeartbeatInterval() time.Duration {
	clusterMap := n.clusterMap.Load()
	if clusterMap == nil {
		return servertiming.MinHeartbeatInterval
	}
	return min(max(servertiming.MinHeartbeatInterval, time.Duration(len(clusterMap.Nodes))*servertiming.MinHeartbeatIntervalPerNode), servertiming.HeartbeatInterval)
}

// sendHeartbeat returns the channel for the outcome. The reply's update goes to updates even if
// the caller no longer waits: a large map would otherwise be sent again for as long as it is late.
func (n *Node) sendHeartbeat(monitor transport.Endpoint, request *wire.Heartbeat, updates chan heartbeatReply) <-chan error {
	outcome, sendTime := make(chan error, 1), time.Now()
	n.options.Network.Send(monitor, transport.ClassControl, request, transport.CompletionFunc(func(reply *wire.Reply, err error) {
		var body *wire.MapUpdate
		if err == nil {
			body, err = wire.GetBody[*wire.MapUpdate](reply)
		}
		if err == nil {
			channels.TrySend(updates, heartbeatReply{body, sendTime})
		}
		outcome <- err
	}))
	return outcome
}

func (n *Node) awaitHeartbeat(outcome <-chan error) error {
	ctx, cancel := context.WithTimeout(n.ctx, servertiming.HeartbeatTimeout)
	defer cancel()
	select {
	case err := <-outcome:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// handleMonitorUpdates returns false after a fatal error.
func (n *Node) handleMonitorUpdates(updates <-chan heartbeatReply) bool {
	for len(updates) > 0 {
		reply := <-updates
		if !n.disk.ReleasePosition(reply.sendTime) {
			continue
		}
		// The monitors refuse the next heartbeat of a node that conflicts with them.
		if err := n.handleMonitorUpdate(reply.MapUpdate); err != nil && !errors.Is(err, placement.ErrHistoryConflict) && !errors.Is(err, diskhistory.ErrPositionHeld) {
			n.options.OnFatalError(err)
			return false
		}
	}
	return true
}
