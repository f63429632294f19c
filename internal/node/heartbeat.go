package node

import (
	"context"
	"errors"
	"time"

	"github.com/pumice-fleetworks/picket/internal/channels"
	"github.com/pumice-fleetworks/picket/internal/clock"
	"github.com/pumice-fleetworks/picket/internal/placement"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/wire"
)

const (
	heartbeatInterval = 500 * time.Millisecond
	// minHeartbeatInterval limits the rate of heartbeats that progress or an error triggers.
	minHeartbeatInterval = 25 * time.Millisecond
	// minHeartbeatIntervalPerNode raises it in a large cluster, so that the leader receives at most 4,000 per second.
	minHeartbeatIntervalPerNode = 250 * time.Microsecond
	heartbeatTimeout            = time.Second
)

// runHeartbeats reports to the leading monitor, whose replies advance the cluster map.
func (n *Node) runHeartbeats() {
	ticker := time.NewTicker(heartbeatInterval)
	defer ticker.Stop()
	monitorIndex, failureCount := 0, 0
	// silentIndex is the monitor that accepted the last heartbeat and then did not answer in time, or -1.
	silentIndex := -1
	for {
		request := &wire.Heartbeat{Report: n.GetReport(true), Address: n.options.Address, Rack: n.options.Rack}
		if silentIndex >= 0 && silentIndex != monitorIndex {
			// It may only be overloaded, and would count the search for another leader as silence.
			n.options.Network.Send(n.options.Monitors[silentIndex], transport.LaneControl, request, transport.CompletionFunc(func(*wire.Reply, error) {}))
		}
		update, err := n.sendHeartbeat(n.options.Monitors[monitorIndex], request)
		if err == nil {
			failureCount, silentIndex = 0, -1
			if err := n.handleMonitorUpdate(update); err != nil {
				n.options.OnFatalError(err)
				return
			}
		} else {
			if failureCount == 0 && errors.Is(err, context.DeadlineExceeded) {
				silentIndex = monitorIndex
			}
			monitorIndex = (monitorIndex + 1) % len(n.options.Monitors)
			if failureCount++; failureCount == 2*len(n.options.Monitors) {
				n.options.Logger.Warn("no monitor accepts heartbeats", "error", err)
			}
			if failureCount%len(n.options.Monitors) != 0 {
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

func (n *Node) getMinHeartbeatInterval() time.Duration {
	clusterMap := n.clusterMap.Load()
	if clusterMap == nil {
		return minHeartbeatInterval
	}
	return min(max(minHeartbeatInterval, time.Duration(len(clusterMap.Nodes))*minHeartbeatIntervalPerNode), heartbeatInterval)
}

func (n *Node) sendHeartbeat(monitor transport.Endpoint, request *wire.Heartbeat) (*placement.Update, error) {
	ctx, cancel := context.WithTimeout(n.ctx, heartbeatTimeout)
	defer cancel()
	body, err := transport.Fetch[*wire.MapUpdate](ctx, n.options.Network, monitor, transport.LaneControl, request)
	if err != nil {
		return nil, err
	}
	return &body.Update, nil
}
