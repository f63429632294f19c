package cluster

import (
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// driftDivisor gives the tolerated difference between two clocks' rates, 1 in 256.
// NTP slews a clock by at most 1 in 2,000.
const driftDivisor = 256

// SubtractDrift returns a duration that, on another clock, has passed no later than duration has on this one.
func SubtractDrift(duration time.Duration) time.Duration {
	return duration - duration.Abs()/driftDivisor
}

// ClockReading pairs a node's clock with a later moment on the client's clock.
type ClockReading struct {
	Node   wire.NodeTime
	Client time.Duration
}

// ConvertDeadline returns a time on the node's clock that is no later than
// deadline on the client's. Without a reading it returns a time that the node
// refuses, with a reply that carries a reading.
func (p *Peer) ConvertDeadline(deadline time.Duration) wire.NodeTime {
	reading := p.reading.Load()
	if reading == nil {
		return wire.NodeTime{}
	}
	return wire.NodeTime{BootID: reading.Node.BootID, Time: reading.Node.Time + SubtractDrift(deadline-reading.Client)}
}

// GetBootID returns the process of node that has answered last, or else the registered one.
func (v *View) GetBootID(node placement.NodeID) uint64 {
	if reading := v.GetPeer(node).reading.Load(); reading != nil {
		return reading.Node.BootID
	}
	return v.GetNode(node).BootID
}

// ObserveClock records the clock reading in a reply from node.
func (c *Client) ObserveClock(node placement.NodeID, reply *wire.Reply) {
	c.view.Load().GetPeer(node).reading.Store(&ClockReading{reply.Clock, c.Clock()})
}

// ClockReadings holds what the client knew of each node's clock at one moment. It is indexed like View.peers.
type ClockReadings []*ClockReading

// CopyClockReadings returns the latest reading of each node.
func (c *Client) CopyClockReadings() ClockReadings {
	peers := c.view.Load().peers
	readings := make(ClockReadings, len(peers))
	for index, p := range peers {
		readings[index] = p.reading.Load()
	}
	return readings
}

// ReplaceReading returns a copy of r in which node has nodeTime, without a time on the client's clock.
func (r ClockReadings) ReplaceReading(node placement.NodeID, nodeTime wire.NodeTime) ClockReadings {
	readings := make(ClockReadings, max(len(r), int(node)))
	copy(readings, r)
	readings[node-1] = &ClockReading{Node: nodeTime}
	return readings
}

// GetReading returns the zero value, which every node refuses, if there is no reading of node.
func (r ClockReadings) GetReading(node placement.NodeID) ClockReading {
	if int(node) > len(r) || r[node-1] == nil {
		return ClockReading{}
	}
	return *r[node-1]
}
