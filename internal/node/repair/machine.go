package repair

import (
	"context"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// maxNeighborCount bounds the requests of one sample.
const maxNeighborCount = 8

// machineSampler sums the latencies of the node and of its neighbors, the other nodes of its machine. They share
// its processors, its network and perhaps its disk, while a node that is being refilled gets few requests itself.
type machineSampler struct {
	options *Options
	// neighborSum has the increases between two replies of one process.
	neighborSum wire.Latencies
	replies     map[placement.NodeID]wire.Reply
}

// sampleLatencies returns a total that never decreases. It omits the intervals that a neighbor's late reply would mix.
func (m *machineSampler) sampleLatencies(ctx context.Context) wire.Latencies {
	total, neighbors := m.options.GetLatencies(), m.listNeighbors()
	collector := fanout.NewCollector(len(neighbors))
	collector.Check = fanout.RequireBody[*wire.Latencies]
	for _, neighbor := range neighbors {
		m.options.Network.Send(transport.GetNodeEndpoint(neighbor), transport.ClassControl, &wire.GetLatencies{}, collector.AddRequest(neighbor.ID))
	}
	ctx, cancel := context.WithTimeout(ctx, drainDuration)
	defer cancel()
	collector.AwaitAll(ctx)
	replies := make(map[placement.NodeID]wire.Reply)
	for _, response := range collector.Successes {
		if previous, isKnown := m.replies[response.Node]; isKnown && previous.Clock.BootID == response.Reply.Clock.BootID {
			m.neighborSum.AddInterval(previous.Body.(*wire.Latencies), response.Reply.Body.(*wire.Latencies))
		}
		replies[response.Node] = response.Reply
	}
	m.replies = replies
	total.AddInterval(&wire.Latencies{}, &m.neighborSum)
	return total
}

// hasBusyNeighbor reports whether one was appending records at the last sample.
func (m *machineSampler) hasBusyNeighbor() bool {
	for _, reply := range m.replies {
		if reply.RecordRate > 0 {
			return true
		}
	}
	return false
}

// listNeighbors returns none while a node may run release 0.2.1, which cannot decode the request.
func (m *machineSampler) listNeighbors() (neighbors []*placement.Node) {
	clusterMap := m.options.GetMap()
	if clusterMap == nil || !clusterMap.HasTimelines() {
		return nil
	}
	machineID := clusterMap.GetNode(m.options.NodeID).MachineID
	for offset := 0; machineID != 0 && offset < len(clusterMap.Nodes)-1 && len(neighbors) < maxNeighborCount; offset++ {
		if node := &clusterMap.Nodes[(int(m.options.NodeID)+offset)%len(clusterMap.Nodes)]; node.IsUp && node.MachineID == machineID {
			neighbors = append(neighbors, node)
		}
	}
	return neighbors
}
