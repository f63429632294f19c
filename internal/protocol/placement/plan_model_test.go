package placement

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// failer is the part of testing.TB that rapid.T also has.
type failer interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// model is a cluster whose nodes finish their catch-ups and copies when the test lets them.
type model struct {
	t       failer
	current *Map
	// stalled holds the nodes that are up but make no progress.
	stalled map[NodeID]bool
	// full holds the nodes without free space. They vote, and complete no shard.
	full map[NodeID]bool
	// nearlyFull holds the nodes that have space for less than a group. They are full while they are a successor.
	nearlyFull map[NodeID]bool
	// emptyReplicas has, for a group, the replica that has lost its shards.
	emptyReplicas map[GroupIndex]NodeID
	groupSize     uint64
	// replicaMoveCount counts the replicas that had to copy a group's shards.
	replicaMoveCount int
}

func getRack(index, rackCount int) string {
	if rackCount == 0 {
		return ""
	}
	return fmt.Sprintf("rack-%d", index%rackCount)
}

func describeHostNode(hostIndex, rackCount int) Node {
	return Node{Address: fmt.Sprintf("host-%d:1", hostIndex), Rack: getRack(hostIndex, rackCount)}
}

// newModel returns a cluster with one node on each host.
func newModel(t failer, nodeCount, rackCount, groupCount int) *model {
	t.Helper()
	nodes := make([]Node, nodeCount)
	for index := range nodes {
		nodes[index] = describeHostNode(index, rackCount)
	}
	return newModelWithNodes(t, nodes, groupCount)
}

func newModelWithNodes(t failer, nodes []Node, groupCount int) *model {
	t.Helper()
	initial, err := CreateMap(Layout{GroupCount: uint32(groupCount), StripeBlockCount: 1, ShardCount: 1}, time.Second, nodes)
	if err != nil {
		t.Fatalf("CreateMap: %v", err)
	}
	editor := NewEditor(initial)
	for _, node := range initial.Nodes {
		node.IsUp = true
		editor.SetNode(node)
	}
	return &model{t: t, current: editor.GetMap(), stalled: map[NodeID]bool{}, full: map[NodeID]bool{}, groupSize: 260e9}
}

func (m *model) GetProgress(group *Group, member Member) Progress {
	if !m.current.GetNode(member.Node).IsUp || m.stalled[member.Node] {
		return Progress{IsVoting: member.Joined != group.ChangeGeneration, NeedsRebuild: m.emptyReplicas[group.Index] == member.Node}
	}
	if !m.HasFreeSpace(member.Node) {
		return Progress{IsVoting: true, CatchUpGeneration: group.Generation, StaleShardCount: 1}
	}
	return Progress{IsVoting: true, CatchUpGeneration: group.Generation, ShardGeneration: group.Generation}
}

func (m *model) IsOverdue(node NodeID) bool { return !m.current.GetNode(node).IsUp }

func (m *model) HasFreeSpace(node NodeID) bool { return m.GetAvailableSpace(node) > 0 }

func (m *model) GetAvailableSpace(node NodeID) uint64 {
	isSuccessor := func(group *Group) bool { return group.Leaving != 0 && group.Members[incomingReplicaIndex].Node == node }
	switch {
	case m.full[node] || m.nearlyFull[node] && slices.ContainsFunc(m.current.Groups, isSuccessor):
		return 0
	case m.nearlyFull[node]:
		return m.groupSize / 2
	}
	return math.MaxUint64
}

func (m *model) GetMeanGroupSize() uint64 { return m.groupSize }

func (m *model) setNode(id NodeID, state NodeState, isUp bool) {
	node := *m.current.GetNode(id)
	node.State, node.IsUp = state, isUp
	m.storeNode(node)
}

func (m *model) storeNode(node Node) {
	editor := NewEditor(m.current)
	editor.SetNode(node)
	m.current = editor.GetMap()
}

func (m *model) addNode(rackCount int) NodeID {
	return m.addNodeAt(describeHostNode(len(m.current.Nodes), rackCount))
}

func (m *model) addNodeAt(location Node) NodeID {
	location.ID, location.IsUp = NodeID(len(m.current.Nodes)+1), true
	m.storeNode(location)
	return location.ID
}

// runPlan makes one version, checks it, and reports whether it changed anything.
func (m *model) runPlan() bool {
	editor := NewEditor(m.current)
	Plan(editor, m)
	next := editor.GetMap()
	if next == m.current {
		return false
	}
	update := next.CreateUpdate(m.current.Version)
	if _, err := m.current.ApplyUpdate(&update); err != nil {
		m.t.Fatalf("version %d: %v", next.Version, err)
	}
	for _, group := range update.Groups {
		previous := m.current.Groups[group.Index]
		if violation := m.findViolation(previous, &group); violation != "" {
			m.t.Fatalf("%s:\n%+v\n%+v\nnodes %+v", violation, previous, group, next.Nodes)
		}
		m.replicaMoveCount += len(subtractMembers(group.Members[:ReplicaCount], previous.Members[:ReplicaCount]))
	}
	m.current = next
	return true
}

func (m *model) runUntilConverged() (versionCount int) {
	for ; m.runPlan(); versionCount++ {
		if versionCount > 2000 {
			m.t.Fatalf("the planner has not converged after %d versions", versionCount)
		}
	}
	return versionCount
}

func subtractMembers(members, others []Member) []Member {
	return slices.DeleteFunc(slices.Clone(members), func(member Member) bool { return slices.Contains(others, member) })
}

// findViolation checks one step of a group against the rules of the catch-up protocol.
func (m *model) findViolation(previous, next *Group) string {
	added, removed := subtractMembers(next.Members, previous.Members), subtractMembers(previous.Members, next.Members)
	demoted := subtractMembers(previous.Members[:ReplicaCount], next.Members[:ReplicaCount])
	isMemberChange := len(added)+len(removed) > 0
	hasNewMember := slices.ContainsFunc(previous.Members, func(member Member) bool { return member.Joined == previous.ChangeGeneration })
	isLagging := func(member Member) bool {
		return (!hasNewMember || member.Joined == previous.ChangeGeneration) &&
			m.GetProgress(previous, member).CatchUpGeneration < previous.ChangeGeneration
	}
	isUp := func(member Member) bool { return m.current.GetNode(member.Node).IsUp }
	isCopying := func(member Member) bool { return m.GetProgress(previous, member).ShardGeneration < previous.Generation }
	isFull := func(member Member) bool { return isUp(member) && !m.HasFreeSpace(member.Node) }
	// One draining replica and each full one may lack shards at the end of a move, unless it is the successor.
	successor := previous.Members[incomingReplicaIndex]
	copying := slices.DeleteFunc(slices.Clone(previous.Members[:ReplicaCount]), func(member Member) bool {
		return !isCopying(member) || isFull(member) && member != successor
	})
	isMoveComplete := len(copying) == 0 || len(copying) == 1 && copying[0] != successor &&
		isUp(copying[0]) && m.current.GetNode(copying[0].Node).State == NodeDraining
	kept := subtractMembers(previous.Members, removed)
	// A reversal keeps all four shard holders, and the move continues.
	isReversal := len(demoted) == 1 && next.Leaving == demoted[0].Node &&
		slices.Equal(slices.Sorted(slices.Values(previous.ListShardHolders())), slices.Sorted(slices.Values(next.ListShardHolders())))
	// A successor that is full and incomplete has nothing to hand over, if the three holders from before its move stay and the replicas are up.
	isFailedSuccessor := len(demoted) == 1 && demoted[0] == successor && isFull(successor) && isCopying(successor) && previous.Leaving != 0 &&
		next.Leaving == previous.Leaving && countOthers(previous.Members[:ReplicaCount], -1, isUp) == ReplicaCount
	isInvalidDemotion := func(demotion Demotion) bool {
		return findMemberIndex(next.Members, demotion.Node) < ReplicaCount || findMemberIndex(next.Members[:ReplicaCount], demotion.Successor) < 0
	}
	// A group of four without a majority gets a new member in its changing slot, which then is one of the slots that a catch-up reads.
	isRestoration := len(previous.Members) == MaxMemberCount-1 && countOthers(previous.Members, -1, isUp) < previous.CountMajority() && len(added) == 1
	fillsVacancy := isRestoration && len(removed) == 0 && !hasNewMember && next.ListsAllReplaced
	slotCount := countOthers(kept, -1, isUp)
	if fillsVacancy {
		slotCount++
	}
	switch {
	case len(added) > 1 || len(removed) > 1 || len(demoted) > 1:
		return "more than one member changed"
	case next.ChangeGeneration != previous.ChangeGeneration && slices.ContainsFunc(kept, isLagging) && !fillsVacancy:
		return "a change ended or began before the previous one had caught up"
	case isMemberChange && next.ChangeGeneration != next.Generation, len(added) == 1 && added[0].Joined != next.Generation:
		return "a member change lacks its generation"
	case isMemberChange && next.SourceCount < CountCatchUpSources(len(previous.Members)), next.SourceCount < CountCatchUpSources(len(next.Members)):
		return "a catch-up would not intersect every quorum"
	case next.ChangeGeneration != 0 && !isMemberChange && next.SourceCount != previous.SourceCount:
		return "SourceCount changed during a member change"
	case isMemberChange && slotCount < int(next.SourceCount):
		return "too few sources are up"
	case len(added) == 1 && (!isUp(added[0]) || m.current.GetNode(added[0].Node).State != NodeActive && !isRestoration):
		return "the new member is not in service"
	case len(demoted) == 1 && isUp(demoted[0]) && next.Leaving != demoted[0].Node && !isFailedSuccessor:
		return "a replica that is up was dropped without a handover"
	case len(demoted) == 1 && next.Leaving == 0:
		return "a replica moved without tracking the copy"
	case previous.Leaving != 0 && next.Leaving != previous.Leaving && !isReversal && !isMoveComplete:
		return "the leaving replica was released before its successor was complete"
	case slices.ContainsFunc(next.Demotions, isInvalidDemotion):
		return "a demotion does not name a standby and a replica"
	case m.survivesHostLoss(previous) && !m.survivesHostLoss(next) && m.countHosts(NodeActive, NodeLost) >= ReplicaCount:
		return "a host received too many copies"
	}
	return ""
}

// checkConverged checks the goals of a cluster in which no active node is down.
func (m *model) checkConverged() {
	m.t.Helper()
	racks, activeCount := newRackTable(m.current), 0
	activeRacks, hostSizes, capacity := map[NodeID]bool{}, map[string]int{}, 0
	for _, node := range m.current.Nodes {
		if node.State == NodeActive {
			activeCount++
			activeRacks[racks[node.ID]] = true
			if hostSizes[node.Address]++; hostSizes[node.Address] < ReplicaCount {
				capacity++
			}
		}
	}
	expectedSize := min(activeCount, MaxMemberCount)
	if len(hostSizes) > 1 && capacity < MaxMemberCount {
		expectedSize = min(activeCount, MaxMemberCount-1)
	}
	for _, group := range m.current.Groups {
		if group.ChangeGeneration != 0 || group.Leaving != 0 || len(group.Demotions) > 0 || len(group.Members) != expectedSize ||
			group.SourceCount != CountCatchUpSources(len(group.Members)) {
			m.t.Fatalf("group %+v has not converged with %d active nodes: %+v", group, activeCount, m.current.Nodes)
		}
		if len(hostSizes) >= ReplicaCount && !m.survivesHostLoss(group) {
			m.t.Fatalf("group %+v has too many copies on one host: %+v", group, m.current.Nodes)
		}
		if slices.ContainsFunc(group.Members, func(member Member) bool { return m.current.GetNode(member.Node).State != NodeActive }) {
			m.t.Fatalf("group %+v has a member that is not active", group)
		}
		if len(activeRacks) >= ReplicaCount && racks.computePenalty(group.Members[:ReplicaCount]) != 0 {
			m.t.Fatalf("group %+v has two replicas in one rack: %+v", group, m.current.Nodes)
		}
	}
}

// measureImbalance returns the largest relative difference between the mean and an active node's count of the first roleCount roles.
func (m *model) measureImbalance(roleCount int) float64 {
	load := newLoadTable(m.current.Groups, roleCount, newTopology(m.current), nil)
	var counts []int
	totalCount := 0
	for _, node := range m.current.Nodes {
		if node.State == NodeActive {
			counts = append(counts, load.counts[node.ID])
			totalCount += load.counts[node.ID]
		}
	}
	mean := float64(totalCount) / float64(len(counts))
	return max(float64(slices.Max(counts))-mean, mean-float64(slices.Min(counts))) / mean
}

// checkEven checks the goals that need racks of equal size.
func (m *model) checkEven() {
	m.t.Helper()
	m.checkConverged()
	if replicas, members := m.measureImbalance(ReplicaCount), m.measureImbalance(MaxMemberCount); max(replicas, members) > 0.1 {
		m.t.Fatalf("imbalance is %.3f for replicas and %.3f for members, expected at most 0.1", replicas, members)
	}
	racks := newRackTable(m.current)
	for _, group := range m.current.Groups {
		if racks.computePenalty(group.Members) != 0 {
			m.t.Fatalf("group %+v has too many members in one rack", group)
		}
	}
}
