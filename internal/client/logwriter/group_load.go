package logwriter

import (
	"cmp"
	"math"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// feedbackUpdateCount is the number of updates from the start of a search until the nodes' rates show its move.
// Reacting to the same excess in each of them makes the load oscillate.
const feedbackUpdateCount = 3

// computeSearchProbability makes the processes on an overloaded node shed about its excess between them, instead of all leaving at once.
// Every process sees an underloaded node, so its deficit has less weight.
func computeSearchProbability(view *cluster.View, target *logTarget, rate float64) float64 {
	const degradedProbability, deficitWeight = 0.25, 0.5
	group := view.Groups[target.group]
	if usableCount := view.CountUsableMembers(group); usableCount < len(group.Members) {
		// Without a standby, each commit waits for the slowest member.
		if usableCount <= placement.ReplicaCount {
			return 1
		}
		return degradedProbability
	}
	var maxLoad float64
	for _, node := range target.nodes {
		maxLoad = max(maxLoad, view.GetLoad(node))
	}
	meanLoad, minLoad := view.SummarizeLoads()
	if rate < minBalancedRate || maxLoad-rate <= minLoad+loadTolerance*meanLoad {
		return 0
	}
	excess, deficit := maxLoad-meanLoad*(1+loadTolerance), meanLoad*(1-loadTolerance)-minLoad
	return (max(excess, 0) + max(deficit, 0)*deficitWeight) / maxLoad / feedbackUpdateCount
}

// chooseTarget returns the candidate with the most usable voters, and then with the least load from
// other processes on its three best. It keeps current, to which the process sends rate records per second, unless that is clearly worse.
// It never chooses a candidate that could not commit.
func chooseTarget(view *cluster.View, current logTarget, rate float64) logTarget {
	getForeignLoad := func(node placement.NodeID) float64 {
		switch {
		case !view.IsUsable(node):
			return math.MaxUint32
		case slices.Contains(current.nodes, node):
			return max(view.GetLoad(node)-rate, 0)
		}
		return view.GetLoad(node)
	}
	sumLoads := func(nodes []placement.NodeID) (sum float64) {
		for _, node := range nodes {
			sum += getForeignLoad(node)
		}
		return sum
	}
	best, bestCount, bestLoad := logTarget{group: current.group, nodes: current.nodes}, -1, 0.0
	if current.nodes != nil {
		bestCount = view.CountUsableMembers(view.Groups[current.group])
		meanLoad, _ := view.SummarizeLoads()
		bestLoad = sumLoads(current.nodes) - max(loadTolerance*meanLoad, rate/4)
	}
	for _, candidate := range current.candidates {
		group, count := view.Groups[candidate.index], candidate.countUsableVoters(view)
		// Under overload most nodes count as slow. Logs that stayed at home would share no frames, and so prolong it.
		if count < group.CountMajority() && (current.nodes != nil || len(candidate.probes.Successes) < len(group.Members)) {
			continue
		}
		nodes := placement.ListNodes(group.Members)
		slices.SortFunc(nodes, func(left, right placement.NodeID) int {
			return cmp.Or(cmp.Compare(getForeignLoad(left), getForeignLoad(right)), cmp.Compare(view.GetPeer(left).Rank, view.GetPeer(right).Rank))
		})
		nodes = nodes[:placement.ReplicaCount]
		if load := sumLoads(nodes); count > bestCount || count == bestCount && load < bestLoad {
			best, bestCount, bestLoad = logTarget{group: group.Index, nodes: nodes}, count, load
		}
	}
	return best
}
