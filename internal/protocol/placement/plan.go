package placement

import (
	"slices"
	"sync"
)

const (
	// The unfinished catch-ups and shard copies that moves put on one node are limited to maxIncomingSize bytes,
	// within a range of counts. A move takes about a second even if its group is empty.
	maxIncomingSize  = 4 << 30
	minIncomingLimit = 8
	maxIncomingLimit = 512
	// incomingReplicaIndex is the index in Members of the successor of Group.Leaving.
	incomingReplicaIndex = ReplicaCount - 1
)

// Progress is a member's state in one group. The zero value means that nothing is known.
type Progress struct {
	IsVoting bool
	// CatchUpGeneration and ShardGeneration are known only while the group has a
	// ChangeGeneration or a Leaving node.
	CatchUpGeneration uint64
	ShardGeneration   uint64
	StaleShardCount   uint32
	// NeedsRebuild says that the replica lacks most of the group's data, and that its node has much to copy.
	NeedsRebuild bool
	// AwaitedNodes lists the members that this member needs and cannot read. It then also has the member itself, if its disk is no source.
	AwaitedNodes []NodeID
}

// Observer tells the planner what the map does not.
type Observer interface {
	GetProgress(group *Group, member Member) Progress
	// IsOverdue reports whether node has been silent for the promote timeout.
	IsOverdue(node NodeID) bool
	// HasFreeSpace reports whether node can store more.
	HasFreeSpace(node NodeID) bool
	// GetAvailableSpace returns the unused bytes of the disk of node.
	GetAvailableSpace(node NodeID) uint64
	// GetMeanGroupSize returns the bytes of one replica of an average group, or math.MaxUint64 if that is unknown.
	GetMeanGroupSize() uint64
}

type planner struct {
	*balancer
	editor *Editor
	// base is the map before this plan.
	base     *Map
	observer Observer
	copyRule *CopyRule
	// isTarget and incomingCounts are indexed by NodeID.
	isTarget       []bool
	incomingCounts []int
	// isShedding has the nodes that hand over a replica role, or need a rebuild. They get no role for the sake of balance.
	isShedding map[NodeID]bool
	// copyLoad counts the groups whose shards each node has yet to copy.
	copyLoad         *loadTable
	maxIncomingCount int
	// groupSize is the number of members that the active nodes allow.
	groupSize int
	// listUndrainedNodes caches findUndrainedNodes.
	listUndrainedNodes func() []NodeID
}

// Plan takes each group at most one step towards its goal: three replicas
// that are up, no lost or draining member, as many members as the cluster
// allows, different hosts, zones and racks, and load by weight. It skips the groups that editor
// has already changed. The result depends only on the map and on observer.
func Plan(editor *Editor, observer Observer) {
	p := newPlanner(editor, observer)
	// Redundancy comes before balance in the competition for maxIncomingCount.
	p.applyFirstStep(p.restoreReplica, p.finishSteps, p.restoreMajority, p.restoreDomains, p.promoteStandby, p.replaceSuccessor, p.distributeRebuild)
	p.applyFirstStep(p.evictMember, p.addMember)
	p.applyFirstStep(p.separateDomains)
	// The imbalance that a demotion causes ends with the return of its node.
	if !slices.ContainsFunc(editor.current.Groups, func(group *Group) bool { return len(group.Demotions) > 0 }) {
		p.applyFirstStep(p.rebalanceGroup)
	}
}

// applyFirstStep calls steps for each group that is unchanged in this version, until one returns true.
func (p *planner) applyFirstStep(steps ...func(Group) bool) {
	for index := range p.base.Groups {
		for _, takeStep := range steps {
			if group := p.editor.current.Groups[index]; group.Generation > p.editor.base.Version || takeStep(*group) {
				break
			}
		}
	}
}

func newPlanner(editor *Editor, observer Observer) *planner {
	base := editor.current
	p := &planner{
		editor: editor, base: base, observer: observer, copyRule: NewCopyRule(base),
		isTarget: make([]bool, len(base.Nodes)+1), incomingCounts: make([]int, len(base.Nodes)+1),
	}
	var targets []NodeID
	for _, id := range base.ListEligibleNodes(NodeActive) {
		if base.GetNode(id).IsUp && observer.HasFreeSpace(id) {
			targets, p.isTarget[id] = append(targets, id), true
		}
	}
	p.balancer = newBalancer(base, targets)
	p.groupSize, p.listUndrainedNodes = p.computeGroupSize(), sync.OnceValue(p.findUndrainedNodes)
	p.isShedding, p.copyLoad = map[NodeID]bool{}, newLoadTable(nil, ReplicaCount, p.topology, targets)
	p.maxIncomingCount = computeIncomingLimit(observer.GetMeanGroupSize())
	for _, group := range base.Groups {
		p.countUnfinishedWork(group)
	}
	return p
}

func computeIncomingLimit(groupSize uint64) int {
	return int(min(max(maxIncomingSize/max(groupSize, 1), minIncomingLimit), maxIncomingLimit))
}

func (p *planner) countUnfinishedWork(group *Group) {
	if group.Leaving != 0 {
		p.isShedding[group.Leaving] = true
	}
	for index, member := range group.Members {
		isCopying := group.Leaving != 0 && index == incomingReplicaIndex
		if isCopying || member.Joined == group.ChangeGeneration {
			p.incomingCounts[member.Node]++
		}
		if !isCopying && index < ReplicaCount && p.observer.GetProgress(group, member).NeedsRebuild {
			isCopying, p.isShedding[member.Node] = true, true
		}
		if isCopying {
			p.copyLoad.addLoad(member.Node, 1)
		}
	}
}

func (p *planner) isUp(member Member) bool { return p.base.GetNode(member.Node).IsUp }

func (p *planner) isVoting(group *Group, member Member) bool {
	return p.isUp(member) && p.observer.GetProgress(group, member).IsVoting
}

// countOthers counts the members other than the one at index that satisfy predicate.
func countOthers(members []Member, index int, predicate func(Member) bool) int {
	count := 0
	for otherIndex, member := range members {
		if otherIndex != index && predicate(member) {
			count++
		}
	}
	return count
}

func (p *planner) countVoters(group *Group, excludedIndex int) int {
	return countOthers(group.Members, excludedIndex, func(member Member) bool { return p.isVoting(group, member) })
}

// finishSteps ends the member change, the shard copy and the operator's override that have completed.
func (p *planner) finishSteps(group Group) bool {
	next := group
	normalCount := CountCatchUpSources(len(group.Members))
	lagging := p.listLaggingMembers(&group)
	if len(lagging) == 0 {
		next.endChange()
		next.SourceCount = min(group.SourceCount, normalCount)
	}
	if group.SourceCount < normalCount && !slices.ContainsFunc(lagging, p.isUp) {
		if voterCount := p.countVoters(&group, -1); voterCount >= group.CountMajority() && voterCount == countOthers(group.Members, -1, p.isUp) {
			next.SourceCount = normalCount
		}
	}
	if group.Leaving != 0 && p.canReleaseLeaving(&group) {
		next.Leaving = 0
	}
	if next.ChangeGeneration == group.ChangeGeneration && next.SourceCount == group.SourceCount && next.Leaving == group.Leaving {
		return false
	}
	p.editor.SetGroup(next)
	return true
}

// canReleaseLeaving reports whether the replicas no longer need group.Leaving. The successor and one more replica, a majority,
// must have every shard. The third need not if it is draining: its disk may never complete a copy, and its own move follows this one.
// Nor need the other two if their disks are full, for the same reason. The leaving node keeps its shards until three replicas have them.
func (p *planner) canReleaseLeaving(group *Group) bool {
	incompleteCount := 0
	for index, replica := range group.Members[:ReplicaCount] {
		if !p.isUp(replica) {
			return false
		}
		if p.observer.GetProgress(group, replica).ShardGeneration >= group.Generation || index != incomingReplicaIndex && p.isFull(replica) {
			continue
		}
		if index == incomingReplicaIndex || p.base.GetNode(replica.Node).State != NodeDraining {
			return false
		}
		incompleteCount++
	}
	return incompleteCount <= 1
}

// canMoveReplica reports whether the replica at index can lose its role while
// the shard holders still include a copy of every checkpoint.
func (p *planner) canMoveReplica(group *Group, index int) bool {
	node := p.base.GetNode(group.Members[index].Node)
	upCount := countOthers(group.Members[:ReplicaCount], index, p.isUp)
	if node.IsUp {
		return group.Leaving == 0 && upCount == ReplicaCount-1
	}
	// A second replica that is down may hold the last copy of a checkpoint, so it keeps its role until it is lost.
	return upCount > 0 && (group.Leaving == 0 || p.base.GetNode(group.Leaving).IsUp ||
		index == incomingReplicaIndex || node.State != NodeActive)
}

func (p *planner) listPromotable(group *Group) []NodeID {
	var standbys []NodeID
	for _, standby := range group.Members[ReplicaCount:] {
		if p.isTarget[standby.Node] && p.isVoting(group, standby) {
			standbys = append(standbys, standby.Node)
		}
	}
	return standbys
}

// separateDomains moves a copy off a host or a zone that has too many. If the others have too few nodes for that, it removes a member.
func (p *planner) separateDomains(group Group) bool {
	if !p.hasViolation(group.Members) {
		return false
	}
	for index, member := range group.Members {
		isExcess := len(group.Members) > max(p.groupSize, ReplicaCount+1) && p.isExcessMember(group.Members, member.Node)
		if isExcess && p.canChangeMember(&group, index) && p.tryRemoval(group, index) {
			return true
		}
	}
	return p.rebalanceGroup(group)
}

// rebalanceGroup improves the failure domains or the load of a group whose replicas are complete.
// A full replica stays incomplete until it has lost roles, so it is then the only one that moves.
func (p *planner) rebalanceGroup(group Group) bool {
	if group.ChangeGeneration != 0 || group.Leaving != 0 {
		return false
	}
	var staleIndexes []int
	for index, replica := range group.Members[:ReplicaCount] {
		progress := p.observer.GetProgress(&group, replica)
		if !p.isUp(replica) || !progress.IsVoting || progress.StaleShardCount > 0 && !p.isFull(replica) {
			return false
		}
		if progress.StaleShardCount > 0 {
			staleIndexes = append(staleIndexes, index)
		}
	}
	filter := moveFilter{standbys: p.listPromotable(&group), allowsSwap: p.countVoters(&group, -1) == len(group.Members)}
	for _, improvement := range p.findImprovements(group.Members, filter) {
		if (staleIndexes == nil || slices.Contains(staleIndexes, improvement.index)) && !p.isPrematureRefill(&group, improvement) && p.tryMove(group, improvement) {
			return true
		}
	}
	return false
}

// isPrematureRefill reports whether m only evens out the load, and would delay the rebuild of what its target has lost.
func (p *planner) isPrematureRefill(group *Group, m move) bool {
	return m.index < ReplicaCount && p.isShedding[m.target] && m.penalty == p.computePenalty(group.Members)
}

// tryMove starts m if it has a target that is below maxIncomingCount.
func (p *planner) tryMove(group Group, m move) bool {
	if m.target == 0 || p.incomingCounts[m.target] >= p.maxIncomingCount {
		return false
	}
	p.startMove(group, m)
	return true
}

func (p *planner) startMove(group Group, m move) {
	p.incomingCounts[m.target]++
	members := p.applyMove(group.Members, m, p.editor.startChange())
	if m.index < ReplicaCount {
		if group.Leaving == 0 || m.isReversal(&group) {
			group.Leaving = group.Members[m.index].Node
		}
		p.copyLoad.addLoad(m.target, 1)
		members[m.index], members[incomingReplicaIndex] = members[incomingReplicaIndex], members[m.index]
	}
	group.Demotions = p.updateDemotions(&group, m, members)
	if findMemberIndex(group.Members, m.target) < 0 {
		group = p.startChange(group, members)
	}
	group.Members = members
	p.editor.SetGroup(group)
}
