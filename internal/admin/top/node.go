package top

import (
	"cmp"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Node is the recent activity of one storage node. A latency is 0 if there was no such operation.
type Node struct {
	Name         string           `json:"name"`
	State        status.NodeState `json:"state"`
	CoreCount    float64          `json:"cpu_cores"`
	RecordRate   float64          `json:"records_per_second"`
	ReceivedRate float64          `json:"received_bytes_per_second"`
	SentRate     float64          `json:"sent_bytes_per_second"`
	AppendP99    time.Duration    `json:"append_p99_nanoseconds"`
	FlushP99     time.Duration    `json:"flush_p99_nanoseconds"`
	ReadP99      time.Duration    `json:"read_p99_nanoseconds"`
	BatchP99     time.Duration    `json:"checkpoint_p99_nanoseconds"`
	status.ClientView
}

func describeNodes(previous, current *status.Cluster) []Node {
	nodes := []Node{}
	for index := range current.Nodes {
		node := &current.Nodes[index]
		if !node.IsReachable || len(node.Activity.Latencies) < int(wire.OperationCount) {
			continue
		}
		// Without an earlier sample of the same process, the interval begins at its start.
		earlier := previous.GetNode(node.ID)
		if earlier == nil || earlier.BootID != node.BootID {
			earlier = &status.Node{}
		}
		nodes = append(nodes, describeNode(earlier, node))
	}
	return nodes
}

func describeNode(earlier, node *status.Node) Node {
	getRate := func(name string) float64 {
		return float64(node.Counters[name]-earlier.Counters[name]) / max(node.Uptime-earlier.Uptime, 1).Seconds()
	}
	getP99 := func(operation wire.Operation) time.Duration {
		distribution := node.Activity.Latencies[operation]
		if int(operation) < len(earlier.Activity.Latencies) {
			distribution.RemoveSamples(&earlier.Activity.Latencies[operation])
		}
		return distribution.EstimateQuantile(0.99)
	}
	return Node{
		Name: node.ID.GetName(), State: node.State, ClientView: node.ClientView,
		CoreCount: getRate("cpu_nanoseconds") / float64(time.Second), RecordRate: getRate("appended_records"),
		ReceivedRate: getRate("network_received_bytes"), SentRate: getRate("network_sent_bytes"),
		AppendP99: getP99(wire.OperationAppend), FlushP99: getP99(wire.OperationFlush),
		ReadP99: getP99(wire.OperationReadBlocks), BatchP99: getP99(wire.OperationWriteShard),
	}
}

func rankNodes(nodes []Node, rankCount int, getScore func(Node) float64) []Node {
	nodes = slices.Clone(nodes)
	slices.SortStableFunc(nodes, func(left, right Node) int { return cmp.Compare(getScore(right), getScore(left)) })
	return nodes[:min(rankCount, len(nodes))]
}
