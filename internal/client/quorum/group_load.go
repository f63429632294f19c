package quorum

import (
	"cmp"
	"math"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// isUsable reports whether a node is up and answers in time, as far as the client knows.
func (v *clusterView) isUsable(node placement.NodeID) bool {
	p := v.getPeer(node)
	return v.GetNode(node).IsUp && !p.isUnreachable.Load() && !p.appends.isSlow()
}

func (v *clusterView) countUsableMembers(group *placement.Group) (count int) {
	for _, member := range group.Members {
		if v.isUsable(member.Node) {
			count++
		}
	}
	return count
}

func (v *clusterView) getLoad(node placement.NodeID) float64 {
	return float64(v.getPeer(node).recordRate.Load())
}

// computeMeanLoad returns the mean over the usable nodes that have answered this client.
func (v *clusterView) computeMeanLoad() float64 {
	var sum, count float64
	for _, node := range v.Nodes {
		if v.getPeer(node.ID).reading.Load() != nil && v.isUsable(node.ID) {
			sum, count = sum+v.getLoad(node.ID), count+1
		}
	}
	return sum / max(count, 1)
}

// computeSearchProbability makes the processes on an overloaded node shed about its excess between them, instead of all leaving at once.
func computeSearchProbability(view *clusterView, target *logTarget, rate float64) float64 {
	const degradedProbability = 0.25
	if group := view.Groups[target.group]; view.countUsableMembers(group) < len(group.Members) {
		return degradedProbability
	}
	var maxLoad float64
	for _, node := range target.nodes {
		maxLoad = max(maxLoad, view.getLoad(node))
	}
	excess := maxLoad - max(view.computeMeanLoad(), rate)*(1+loadTolerance)
	if rate < minBalancedRate || excess <= 0 {
		return 0
	}
	return excess / maxLoad
}

// chooseTarget returns the candidate with the most usable members, and then with the least load from
// other processes on its three best. It keeps current, to which the process sends rate records per second, unless that is clearly worse.
func chooseTarget(view *clusterView, current logTarget, rate float64) logTarget {
	getForeignLoad := func(node placement.NodeID) float64 {
		switch {
		case !view.isUsable(node):
			return math.MaxUint32
		case slices.Contains(current.nodes, node):
			return max(view.getLoad(node)-rate, 0)
		}
		return view.getLoad(node)
	}
	sumLoads := func(nodes []placement.NodeID) (sum float64) {
		for _, node := range nodes {
			sum += getForeignLoad(node)
		}
		return sum
	}
	best, bestCount, bestLoad := logTarget{group: current.group, nodes: current.nodes}, -1, 0.0
	if current.nodes != nil {
		bestCount = view.countUsableMembers(view.Groups[current.group])
		bestLoad = sumLoads(current.nodes) - max(loadTolerance*view.computeMeanLoad(), rate/4)
	}
	for _, index := range current.candidates {
		nodes := placement.ListNodes(view.Groups[index].Members)
		slices.SortFunc(nodes, func(left, right placement.NodeID) int {
			return cmp.Or(cmp.Compare(getForeignLoad(left), getForeignLoad(right)), cmp.Compare(view.getPeer(left).rank, view.getPeer(right).rank))
		})
		nodes = nodes[:placement.ReplicaCount]
		if count, load := view.countUsableMembers(view.Groups[index]), sumLoads(nodes); count > bestCount || count == bestCount && load < bestLoad {
			best, bestCount, bestLoad = logTarget{group: index, nodes: nodes}, count, load
		}
	}
	return best
}
