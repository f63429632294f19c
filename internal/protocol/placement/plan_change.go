package placement

import (
	"cmp"
	"slices"
)

// This file has the steps that change the set of a group's members. They keep the invariant of Group.

// listLaggingMembers returns the members for which the group's change still waits:
// the new member, or after a removal all that have not caught up since.
func (p *planner) listLaggingMembers(group *Group) []Member {
	if group.ChangeGeneration == 0 {
		return nil
	}
	isRemoval := group.IsRemoval()
	return slices.DeleteFunc(slices.Clone(group.Members), func(member Member) bool {
		return !isRemoval && member.Joined != group.ChangeGeneration ||
			p.observer.GetProgress(group, member).CatchUpGeneration >= group.ChangeGeneration
	})
}

// canChangeMember reports whether the member at index can be swapped or removed
// now, or one added if index is the member count.
func (p *planner) canChangeMember(group *Group, index int) bool {
	lagging := p.listLaggingMembers(group)
	if group.ChangeGeneration != 0 && (len(lagging) != 1 || findMemberIndex(group.Members, lagging[0].Node) != index) {
		return false
	}
	requiredCount := int(CountCatchUpSources(max(len(group.Members), index+1)))
	if index < len(group.Members) && p.isUp(group.Members[index]) {
		// Commits must continue while the new member catches up.
		requiredCount = min(len(group.Members)-1, ReplicaCount)
	}
	return p.countVoters(group, index) >= requiredCount
}

// restoreMajority gives a third member that is up to a group of four in which two are down, as after the loss of a host while
// the group passes between three and five members. The group commits nothing until then, so no timeout or limit delays this step.
func (p *planner) restoreMajority(group Group) bool {
	const sourceCount = ReplicaCount - 1
	if len(group.Members) != MaxMemberCount-1 || countOthers(group.Members, -1, p.isUp) != sourceCount || p.countVoters(&group, -1) != sourceCount ||
		!p.tracksReplaced(&group) {
		return false
	}
	index := slices.IndexFunc(group.Members, func(member Member) bool { return member.Joined == group.ChangeGeneration })
	if index < 0 {
		index = len(group.Members)
	} else if p.isUp(group.Members[index]) || index < ReplicaCount && !p.canMoveReplica(&group, index) {
		return false
	}
	restoration := p.findMove(group.Members, index, moveFilter{allowsSwap: true})
	if restoration.target == 0 {
		nodes := slices.DeleteFunc(slices.Clone(p.listUndrainedNodes()), func(node NodeID) bool { return findMemberIndex(group.Members, node) >= 0 })
		restoration = p.findMove(group.Members, index, moveFilter{furtherTargets: nodes})
	}
	if standby := group.Members[ReplicaCount]; restoration.target == 0 && !p.isUp(standby) {
		// No other host may take a replica. The role stays on the failed host, so that the next step can swap the new member as a standby.
		restoration = p.findMove(group.Members, index, moveFilter{standbys: []NodeID{standby.Node}})
	}
	if restoration.target != 0 {
		p.startMove(group, restoration)
	}
	return restoration.target != 0
}

// restoreDomains swaps a standby for a node in another failure domain if the members that are up cannot make a write durable, as in a
// group that was placed before its nodes had zones. The group commits nothing until then, so no timeout or limit delays this step.
func (p *planner) restoreDomains(group Group) bool {
	if upCount := countOthers(group.Members, -1, p.isUp); upCount < ReplicaCount || upCount == len(group.Members) {
		return false
	}
	upNodes := ListNodes(slices.DeleteFunc(slices.Clone(group.Members), func(member Member) bool { return !p.isUp(member) }))
	if p.copyRule.IsDurable(&group, upNodes) {
		return false
	}
	for _, index := range p.listIndexesByZoneOutage(&group, ReplicaCount, len(group.Members)) {
		if !p.canChangeMember(&group, index) {
			continue
		}
		if swap := p.findMove(group.Members, index, moveFilter{allowsSwap: true}); swap.target != 0 && p.copyRule.IsDurable(&group, append(upNodes, swap.target)) {
			p.startMove(group, swap)
			return true
		}
	}
	return false
}

// findUndrainedNodes returns the draining nodes that are up and that a group still lists. No operator has been told to stop them.
func (p *planner) findUndrainedNodes() (nodes []NodeID) {
	for _, group := range p.base.Groups {
		for _, id := range append(ListNodes(slices.Concat(group.Members, group.Replaced)), group.Leaving) {
			if node := p.base.GetNode(id); node != nil && node.State == NodeDraining && node.IsUp && !slices.Contains(nodes, id) {
				nodes = append(nodes, id)
			}
		}
	}
	return nodes
}

// evictMember swaps out a lost or draining member, or removes a draining one if the cluster shrinks.
func (p *planner) evictMember(group Group) bool {
	for index, member := range group.Members {
		state := p.base.GetNode(member.Node).State
		isReplica := index < ReplicaCount
		if state == NodeActive || !p.canChangeMember(&group, index) || isReplica && !p.canMoveReplica(&group, index) {
			continue
		}
		isShrinking := state == NodeDraining && len(group.Members) > max(p.groupSize, ReplicaCount)
		filter := moveFilter{allowsSwap: true}
		if isShrinking {
			filter.standbys = p.listPromotable(&group)
		}
		eviction := p.findMove(group.Members, index, filter)
		if eviction.target == 0 && state == NodeDraining {
			// The only host without a replica may have no other nodes than standbys.
			eviction = p.findMove(group.Members, index, moveFilter{standbys: p.listPromotable(&group)})
		}
		if p.tryMove(group, eviction) || eviction.target == 0 && isShrinking && p.tryRemoval(group, index) {
			return true
		}
	}
	return false
}

// tryRemoval removes the member at index if it is a standby and all others vote: afterwards every remaining member must catch up.
func (p *planner) tryRemoval(group Group, index int) bool {
	if index < ReplicaCount || p.countVoters(&group, index) < len(group.Members)-1 {
		return false
	}
	removed := group.Members[index].Node
	p.memberLoad.addLoad(removed, -1)
	group.Demotions = slices.DeleteFunc(slices.Clone(group.Demotions), func(demotion Demotion) bool { return demotion.Node == removed })
	p.editor.SetGroup(p.startChange(group, slices.Delete(slices.Clone(group.Members), index, index+1)))
	return true
}

// addMember adds a standby. maxIncomingCount does not delay the first, without which no commit succeeds while one member fails.
func (p *planner) addMember(group Group) bool {
	index := len(group.Members)
	if index >= p.groupSize || !p.canChangeMember(&group, index) {
		return false
	}
	addition := p.findMove(group.Members, index, moveFilter{allowsSwap: true})
	if index > ReplicaCount || addition.target == 0 {
		return p.tryMove(group, addition)
	}
	p.startMove(group, addition)
	return true
}

// tracksReplaced reports whether ListsAllReplaced will hold after a change of the group's changing slot, or of any if it has none.
func (p *planner) tracksReplaced(group *Group) bool {
	return p.base.Settings.ClusterVersion >= HistoryVersion && (group.ChangeGeneration == 0 || group.ListsAllReplaced)
}

// startChange returns group with members, which differ in one slot.
func (p *planner) startChange(group Group, members []Member) Group {
	isInMembers := func(member Member) bool { return findMemberIndex(members, member.Node) >= 0 }
	departed := slices.DeleteFunc(slices.Clone(group.Members), isInMembers)
	switch {
	case len(departed) == 0:
	case departed[0].Joined != group.ChangeGeneration:
		// The change moves to another slot. All members that remain have caught up since the previous one.
		group.endChange()
	case group.HasNeverVoted(departed[0]):
		departed = nil // No catch-up needs its disk.
	default:
		departed[0].Joined = cmp.Or(group.EarlierJoined, departed[0].Joined)
	}
	group.ListsAllReplaced, group.EarlierJoined = p.tracksReplaced(&group), 0
	if index := slices.IndexFunc(group.Replaced, isInMembers); index >= 0 {
		group.EarlierJoined = group.Replaced[index].Joined
	}
	// A monitor of release 0.2.1 would take a removed node for the predecessor of a later new member.
	if group.ListsAllReplaced || len(members) >= len(group.Members) {
		group.Replaced = append(slices.DeleteFunc(slices.Clone(group.Replaced), isInMembers), departed...)
	}
	group.SourceCount = CountCatchUpSources(max(len(group.Members), len(members)))
	group.Members, group.ChangeGeneration = members, p.editor.startChange()
	group.IsNewMemberPassive = p.base.HasOwnershipVersion() && !group.IsRemoval()
	return group
}

func (g *Group) endChange() {
	g.ChangeGeneration, g.Replaced, g.ListsAllReplaced, g.EarlierJoined, g.IsNewMemberPassive = 0, nil, false, 0, false
}
