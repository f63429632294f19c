package placement

import "slices"

// This file has the steps that restore the third copy of a group's shards. They ignore
// maxIncomingCount, since a copy is missing and nodes throttle their own repair.

// promoteStandby replaces a replica that is overdue, unless the group can wait for its return.
func (p *planner) promoteStandby(group Group) bool {
	if countOthers(group.Members[:ReplicaCount], -1, p.isUp) == ReplicaCount {
		return false
	}
	for _, index := range p.listIndexesByZoneOutage(&group, 0, ReplicaCount) {
		replica := group.Members[index]
		if p.isUp(replica) || !p.observer.IsOverdue(replica.Node) || p.canAwaitReturn(&group, index) || !p.canMoveReplica(&group, index) {
			continue
		}
		// An active node stays a member, so that it can regain its role.
		if rebuild := p.findRebuild(&group, index, p.base.GetNode(replica.Node).State == NodeLost); rebuild.target != 0 {
			p.startMove(group, rebuild)
			return true
		}
		// If every standby shares a host or a zone with another replica, only a new member can take the copy.
		if len(p.listPromotable(&group)) > 0 && !p.isInZoneOutage(replica) && p.canChangeMember(&group, index) &&
			p.tryMove(group, p.findMove(group.Members, index, moveFilter{allowsSwap: true})) {
			return true
		}
	}
	return false
}

// isInZoneOutage reports whether member is an active node of a zone in which no active node is up.
func (p *planner) isInZoneOutage(member Member) bool {
	node := p.base.GetNode(member.Node)
	return p.usesZones && node.Zone != "" && node.State == NodeActive && !node.IsUp &&
		!slices.ContainsFunc(p.base.Nodes, func(other Node) bool { return other.IsUp && other.State == NodeActive && other.Zone == node.Zone })
}

// listIndexesByZoneOutage returns the member indexes from first to below end. Those in a zone outage come last, so that others lose their roles first.
func (p *planner) listIndexesByZoneOutage(group *Group, first, end int) []int {
	var indexes, lastIndexes []int
	for index := first; index < end; index++ {
		if p.isInZoneOutage(group.Members[index]) {
			lastIndexes = append(lastIndexes, index)
		} else {
			indexes = append(indexes, index)
		}
	}
	return append(indexes, lastIndexes...)
}

// canAwaitReturn reports whether the replica at index, which is down, keeps its role until it is lost. A majority of the shard holders must accept
// batches, so that hints keep new commits on three disks. Most nodes return long before a copy of their shards could end.
func (p *planner) canAwaitReturn(group *Group, index int) bool {
	available := slices.DeleteFunc(group.ListShardHolders(), func(holder NodeID) bool {
		member, isMember := group.FindMember(holder)
		return !p.base.GetNode(holder).IsUp || !p.observer.HasFreeSpace(holder) || isMember && p.observer.GetProgress(group, member).NeedsRebuild
	})
	return p.base.GetNode(group.Members[index].Node).State == NodeActive && p.copyRule.IsShardMajority(group, available)
}

// distributeRebuild moves the role of a replica that has lost its shards to a node with fewer groups to copy.
// A node that returns empty so keeps only its share of the work, and rebalancing refills it later.
func (p *planner) distributeRebuild(group Group) bool {
	for index, replica := range group.Members[:ReplicaCount] {
		if !p.observer.GetProgress(&group, replica).NeedsRebuild || !p.isUp(replica) || !p.canMoveReplica(&group, index) {
			continue
		}
		rebuild := p.findRebuild(&group, index, true)
		if rebuild.target != 0 && rebuild.penalty <= p.computePenalty(group.Members) && p.copyLoad.isWorthMoving(replica.Node, rebuild.target) {
			p.copyLoad.addLoad(replica.Node, -1)
			p.startMove(group, rebuild)
			return true
		}
	}
	return false
}

// findRebuild returns the best move of the replica role at index. At an equal penalty it prefers the standby that already
// holds the shards, then the node with the fewest groups to copy, because the slowest node ends the rebuild, and then a standby.
func (p *planner) findRebuild(group *Group, index int, allowsSwap bool) move {
	standbys := p.listPromotable(group)
	best := p.findMove(group.Members, index, moveFilter{standbys: standbys})
	fastest := p.findMove(group.Members, index, moveFilter{standbys: standbys, allowsSwap: allowsSwap && p.canChangeMember(group, index), load: p.copyLoad})
	if best.target == 0 || fastest.penalty < best.penalty || p.copyLoad.isLighter(fastest.target, best.target) {
		best = fastest
	}
	if slices.Contains(standbys, group.Leaving) {
		if holder := p.findMove(group.Members, index, moveFilter{standbys: []NodeID{group.Leaving}}); holder.target != 0 && holder.penalty == best.penalty {
			return holder
		}
	}
	return best
}
