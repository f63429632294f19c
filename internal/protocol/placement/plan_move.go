package placement

import (
	"cmp"
	"slices"
)

// move gives the role of the member at index to target. If target is a standby
// the two exchange roles; otherwise the member is swapped out. An index equal
// to the member count adds target.
type move struct {
	index  int
	target NodeID
	// penalty is the penalty of the group after the move.
	penalty int
}

// applyTo writes the members after the move to buffer.
func (m move) applyTo(buffer, members []Member, joined uint64) []Member {
	buffer = append(buffer[:0], members...)
	if m.index == len(members) {
		return append(buffer, Member{Node: m.target, Joined: joined})
	}
	if standbyIndex := findMemberIndex(members, m.target); standbyIndex >= 0 {
		buffer[m.index], buffer[standbyIndex] = buffer[standbyIndex], buffer[m.index]
	} else {
		buffer[m.index] = Member{Node: m.target, Joined: joined}
	}
	return buffer
}

func findMemberIndex(members []Member, node NodeID) int {
	return slices.IndexFunc(members, func(member Member) bool { return member.Node == node })
}

// balancer chooses moves by the penalty for failure domains first, and by load second.
type balancer struct {
	*topology
	replicaLoad *loadTable
	memberLoad  *loadTable
}

func newBalancer(m *Map, targets []NodeID) *balancer {
	topology := newTopology(m)
	return &balancer{
		topology:    topology,
		replicaLoad: newLoadTable(m.Groups, ReplicaCount, topology, targets),
		memberLoad:  newLoadTable(m.Groups, MaxMemberCount, topology, targets),
	}
}

// getLoad returns the table that decides who gets the role at index.
func (b *balancer) getLoad(index int) *loadTable {
	if index < ReplicaCount {
		return b.replicaLoad
	}
	return b.memberLoad
}

// moveFilter limits the targets of a move.
type moveFilter struct {
	// standbys are the members that may be promoted.
	standbys []NodeID
	// allowsSwap permits a target that is not a member.
	allowsSwap bool
	// requiresGain omits the swaps that improve neither the penalty nor the load.
	requiresGain bool
	// furtherTargets are permitted without a further check.
	furtherTargets []NodeID
	// load, unless it is nil, ranks the targets in place of their roles.
	load *loadTable
}

// findMove returns the best move of the role at index; its target is 0 if there is none.
func (b *balancer) findMove(members []Member, index int, filter moveFilter) move {
	load := cmp.Or(filter.load, b.getLoad(index))
	var best move
	var buffer [MaxMemberCount]Member
	considerTarget := func(target NodeID) {
		candidate := move{index: index, target: target}
		next := candidate.applyTo(buffer[:], members, 0)
		candidate.penalty = b.computePenalty(next)
		isBetter := best.target == 0 || candidate.penalty < best.penalty ||
			candidate.penalty == best.penalty && load.isLighter(target, best.target)
		if isBetter && b.allowsChange(members, next) {
			best = candidate
		}
	}
	if index < ReplicaCount {
		for _, standby := range filter.standbys {
			considerTarget(standby)
		}
	}
	for _, target := range filter.furtherTargets {
		considerTarget(target)
	}
	if !filter.allowsSwap {
		return best
	}
	// Node 0 shares no failure domain, so no swap has a lower penalty than one to it.
	minPenalty := b.computePenalty(move{index: index}.applyTo(buffer[:], members, 0))
	needsLighterTarget := filter.requiresGain && minPenalty >= b.computePenalty(members)
	for _, target := range load.listCandidates() {
		isBestFinal := best.target != 0 && (best.penalty < minPenalty || best.penalty == minPenalty && !load.isLighter(target, best.target))
		if isBestFinal || needsLighterTarget && !load.isWorthMoving(members[index].Node, target) {
			break
		}
		if !b.isZoneClosed(members, index, target) && findMemberIndex(members, target) < 0 {
			considerTarget(target)
		}
	}
	return best
}

// findImprovements returns the moves that lower the penalty, or keep it
// and narrow a difference in load that exceeds the tolerance; best first. Each
// lowers (penalty, replica variance, member variance) lexicographically, so
// repeating them terminates.
func (b *balancer) findImprovements(members []Member, filter moveFilter) []move {
	penalty := b.computePenalty(members)
	filter.requiresGain = true
	var moves []move
	// Moving a standby copies no shards, so a replica moves for the penalty only if that gains more.
	standbyPenalty := penalty
	for index, member := range slices.Backward(members) {
		load := b.getLoad(index)
		if len(load.targets) == 0 {
			continue
		}
		if penalty == 0 && !load.isWorthMoving(member.Node, load.targets[0]) {
			continue
		}
		candidate := b.findMove(members, index, filter)
		if candidate.target == 0 {
			continue
		}
		lowersPenalty := candidate.penalty < standbyPenalty
		if index >= ReplicaCount {
			lowersPenalty, standbyPenalty = candidate.penalty < penalty, min(standbyPenalty, candidate.penalty)
		}
		if lowersPenalty || candidate.penalty <= penalty && load.isWorthMoving(member.Node, candidate.target) {
			moves = slices.Insert(moves, 0, candidate)
		}
	}
	// Replicas come first among equal penalties: moving one also moves a membership.
	slices.SortStableFunc(moves, func(x, y move) int {
		if x.penalty != y.penalty || x.index >= ReplicaCount || y.index >= ReplicaCount {
			return x.penalty - y.penalty
		}
		return cmp.Compare(b.replicaLoad.computeLoad(members[y.index].Node, -1), b.replicaLoad.computeLoad(members[x.index].Node, -1))
	})
	return moves
}

// applyMove returns the members after m, and updates the loads.
func (b *balancer) applyMove(members []Member, m move, joined uint64) []Member {
	transferLoad := func(load *loadTable) {
		load.addLoad(m.target, 1)
		if m.index < len(members) {
			load.addLoad(members[m.index].Node, -1)
		}
	}
	if m.index < ReplicaCount {
		transferLoad(b.replicaLoad)
	}
	if findMemberIndex(members, m.target) < 0 {
		transferLoad(b.memberLoad)
	}
	return m.applyTo(nil, members, joined)
}
