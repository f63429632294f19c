package node

import (
	"context"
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
	heartbeatTimeout     = time.Second
)

// runHeartbeats reports to the leading monitor, whose replies advance the cluster map.
func (n *Node) runHeartbeats() {
	ticker := time.NewTicker(heartbeatInterval)
	defer ticker.Stop()
	monitorIndex, failureCount := 0, 0
	for {
		update, err := n.sendHeartbeat(n.options.Monitors[monitorIndex])
		if err == nil {
			failureCount = 0
			if err := n.handleMonitorUpdate(update); err != nil {
				n.options.OnFatalError(err)
				return
			}
		} else {
			monitorIndex = (monitorIndex + 1) % len(n.options.Monitors)
			if failureCount++; failureCount == 2*len(n.options.Monitors) {
				n.options.Logger.Warn("no monitor accepts heartbeats", "error", err)
			}
			if failureCount%len(n.options.Monitors) != 0 {
				channels.Notify(n.heartbeatRequest)
			}
		}
		earliestTime := time.Now().Add(minHeartbeatInterval)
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

func (n *Node) sendHeartbeat(monitor transport.Endpoint) (*placement.Update, error) {
	ctx, cancel := context.WithTimeout(n.ctx, heartbeatTimeout)
	defer cancel()
	request := &wire.Heartbeat{Report: n.GetReport(true), Address: n.options.Address, Rack: n.options.Rack}
	body, err := transport.Fetch[*wire.MapUpdate](ctx, n.options.Network, monitor, transport.LaneControl, request)
	if err != nil {
		return nil, err
	}
	return &body.Update, nil
}
