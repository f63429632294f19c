package quorum

import (
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// driftDivisor gives the tolerated difference between two clocks' rates, 1 in 256.
// NTP slews a clock by at most 1 in 2,000.
const driftDivisor = 256

// subtractDrift returns a duration that, on another clock, has passed no later than duration has on this one.
func subtractDrift(duration time.Duration) time.Duration {
	return duration - duration.Abs()/driftDivisor
}

// clockReading pairs a node's clock with a later moment on the client's clock.
type clockReading struct {
	node   wire.NodeTime
	client time.Duration
}

// peer is what the client has observed of one node.
type peer struct {
	// rank is random, and orders the healthy members of every group. A client's
	// records then share few connections and flushes, and many clients spread evenly.
	rank uint64
	// isPreferred ranks the node first, because groupSelector has chosen it for its low load.
	isPreferred atomic.Bool
	reading     atomic.Pointer[clockReading]
	// recordRate is the latest wire.Reply.RecordRate.
	recordRate atomic.Uint32
	// isUnreachable is set while the latest request has ended with a transport error.
	isUnreachable atomic.Bool
	appends       appendHealth
	// missesAppends is set in a three-node cluster while commits do not wait for the node.
	missesAppends atomic.Bool
	// missesBatches is set while checkpoints wait only briefly for the node.
	missesBatches atomic.Bool
	// readAvoidanceEnd is the client time until which reads prefer other replicas.
	readAvoidanceEnd atomic.Int64
}

func (p *peer) getRank() uint64 {
	if p.isPreferred.Load() {
		return 0
	}
	return p.rank
}

// convertDeadline returns a time on the node's clock that is no later than
// deadline on the client's. Without a reading it returns a time that the node
// refuses, with a reply that carries a reading.
func (p *peer) convertDeadline(deadline time.Duration) wire.NodeTime {
	reading := p.reading.Load()
	if reading == nil {
		return wire.NodeTime{}
	}
	return wire.NodeTime{BootID: reading.node.BootID, Time: reading.node.Time + subtractDrift(deadline-reading.client)}
}

// setFlag avoids writing to a shared cache line when the value is unchanged.
func setFlag(flag *atomic.Bool, value bool) {
	if flag.Load() != value {
		flag.Store(value)
	}
}

// observeReply learns the node's reachability, load and map version from the outcome of a request.
func (c *Client) observeReply(node placement.NodeID, reply *wire.Reply, err error) {
	view := c.view.Load()
	setFlag(&view.getPeer(node).isUnreachable, err != nil)
	if err != nil {
		return
	}
	if view.getPeer(node).recordRate.Store(reply.RecordRate); reply.MapVersion > view.Version {
		c.requestMap(node)
	}
}

func (c *Client) observeClock(node placement.NodeID, reply *wire.Reply) {
	c.view.Load().getPeer(node).reading.Store(&clockReading{reply.Clock, c.options.Clock()})
}

// clockReadings holds what the client knew of each node's clock at one moment. It is indexed like clusterView.peers.
type clockReadings []*clockReading

func (c *Client) copyClockReadings() clockReadings {
	peers := c.view.Load().peers
	readings := make(clockReadings, len(peers))
	for index, p := range peers {
		readings[index] = p.reading.Load()
	}
	return readings
}

// getReading returns the zero value, which every node refuses, if there is no reading of node.
func (r clockReadings) getReading(node placement.NodeID) clockReading {
	if int(node) > len(r) || r[node-1] == nil {
		return clockReading{}
	}
	return *r[node-1]
}
