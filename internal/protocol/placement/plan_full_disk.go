package placement

import (
	"cmp"
	"slices"
)

// This file has what the planner does about a replica that cannot complete its shards, because its disk is full.

func (p *planner) isFull(member Member) bool {
	return p.isUp(member) && !p.observer.HasFreeSpace(member.Node)
}

// replaceSuccessor gives the role of a successor that is full or draining back to group.Leaving, or that of a full one to another node.
// The successor keeps its shards, and is a source of repair, until three replicas have them.
func (p *planner) replaceSuccessor(group Group) bool {
	replicas := group.Members[:ReplicaCount]
	successor := replicas[incomingReplicaIndex]
	isDraining := func(member Member) bool { return p.base.GetNode(member.Node).State == NodeDraining }
	if group.Leaving == 0 || !p.isFull(successor) && !isDraining(successor) || countOthers(replicas, -1, p.isUp) < ReplicaCount ||
		p.observer.GetProgress(&group, successor).ShardGeneration >= group.Generation {
		return false
	}
	canSwap := p.canChangeMember(&group, incomingReplicaIndex)
	standbys := p.listPromotable(&group)
	var filter moveFilter
	if slices.Contains(standbys, group.Leaving) {
		filter.standbys = []NodeID{group.Leaving}
	} else if canSwap && p.isTarget[group.Leaving] && findMemberIndex(group.Members, group.Leaving) < 0 {
		filter.furtherTargets = []NodeID{group.Leaving}
	}
	replacement := p.findMove(group.Members, incomingReplicaIndex, filter)
	// While the leaving replica is the third copy, a move that nothing waits for stays. The successor would free its disk, and get the role again.
	isAwaited := !p.isTarget[group.Leaving] || slices.ContainsFunc(replicas, isDraining)
	if replacement.target == 0 && p.isFull(successor) {
		if filter = (moveFilter{standbys: standbys, allowsSwap: canSwap}); isAwaited {
			replacement = p.findMoveBySpace(group.Members, filter)
		} else {
			replacement = p.findMove(group.Members, incomingReplicaIndex, filter)
		}
	}
	if replacement.target == 0 || !isAwaited && !p.replicaLoad.isWorthMoving(successor.Node, replacement.target) {
		return false
	}
	p.startMove(group, replacement)
	return true
}

// findMoveBySpace ranks the targets for a successor's role by space instead of load: two nearly full nodes with low loads would pass
// it back and forth, since each frees what the other has copied. The failure domains decide among those that can hold an average group.
func (p *planner) findMoveBySpace(members []Member, filter moveFilter) (best move) {
	groupSize := p.observer.GetMeanGroupSize()
	for _, target := range p.replicaLoad.targets {
		if !slices.Contains(filter.standbys, target) && (!filter.allowsSwap || findMemberIndex(members, target) >= 0) {
			continue
		}
		candidate := p.findMove(members, incomingReplicaIndex, moveFilter{furtherTargets: []NodeID{target}})
		if best.target == 0 {
			best = candidate
		} else if space, bestSpace := p.observer.GetAvailableSpace(target), p.observer.GetAvailableSpace(best.target); candidate.target != 0 &&
			cmp.Or(cmp.Compare(min(space, groupSize), min(bestSpace, groupSize)), best.penalty-candidate.penalty, cmp.Compare(space, bestSpace)) > 0 {
			best = candidate
		}
	}
	return best
}
