package catchup

import (
	"flag"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/acceptor"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

var clustersFlag = flag.String("clusters", "abcab,abcde", "the clusters of the model: for each, the hosts of its nodes in the order in which they join")

// nodeSet has the bit 1<<ID for each of its nodes.
type nodeSet uint32

func newNodeSet(nodes ...placement.NodeID) (set nodeSet) {
	for _, node := range nodes {
		set |= 1 << node
	}
	return set
}

func (s nodeSet) listSubsets(size int) (subsets []nodeSet) {
	for subset := s; subset != 0; subset = (subset - 1) & s {
		if bits.OnesCount32(uint32(subset)) == size {
			subsets = append(subsets, subset)
		}
	}
	return subsets
}

// groupModel runs the real planner, Quorum and acceptor.Member on one group. Each possible quorum commits a record after every step.
type groupModel struct {
	t         *testing.T
	current   *placement.Map
	processes [16]acceptor.Member
	// records has the holders of each record.
	records map[nodeSet]bool
	history []string
}

// newGroupModel returns a cluster with a node for each letter of hosts.
func newGroupModel(t *testing.T, hosts string) *groupModel {
	var nodes []placement.Node
	for _, host := range hosts {
		nodes = append(nodes, placement.Node{Address: string(host)})
	}
	initial, err := placement.CreateMap(placement.Layout{GroupCount: 1, StripeBlockCount: 1, ShardCount: 1}, time.Second, nodes)
	require.NoError(t, err)
	m := &groupModel{t: t, current: initial, records: map[nodeSet]bool{}, history: []string{hosts}}
	m.editNodes(func(node *placement.Node) { node.IsUp, node.BootVersion = true, placement.InitialVersion+1 })
	for _, member := range m.getRow().Members {
		m.processes[member.Node].CatchUpGeneration = m.current.Version
	}
	m.commitRecords()
	return m
}

func (m *groupModel) fork(step string) *groupModel {
	forked := *m
	forked.records, forked.history = maps.Clone(m.records), append(slices.Clip(m.history), step)
	return &forked
}

func (m *groupModel) requireTrue(condition bool, expectation string) {
	if !condition {
		m.t.Fatalf("expected %s after %q\n%+v", expectation, m.history, m.getRow())
	}
}

func (m *groupModel) getRow() *placement.Group { return m.current.Groups[0] }

func (m *groupModel) GetProgress(group *placement.Group, member placement.Member) placement.Progress {
	process := m.processes[member.Node]
	return placement.Progress{IsVoting: process.IsVoter(group, member.Node), CatchUpGeneration: process.CatchUpGeneration, ShardGeneration: group.Generation}
}

func (m *groupModel) IsOverdue(node placement.NodeID) bool {
	return m.current.GetNode(node).State == placement.NodeLost
}

func (*groupModel) HasFreeSpace(placement.NodeID) bool { return true }

func (*groupModel) GetAvailableSpace(placement.NodeID) uint64 { return 1 }

func (*groupModel) GetMeanGroupSize() uint64 { return 0 }

func (m *groupModel) editNodes(edit func(*placement.Node)) {
	editor := placement.NewEditor(m.current)
	for _, node := range m.current.Nodes {
		bootVersion := node.BootVersion
		edit(&node)
		if editor.SetNode(node); node.BootVersion != bootVersion {
			editor.RaiseGenerations(map[placement.NodeID]bool{node.ID: true})
		}
	}
	m.current = editor.GetMap()
}

func (m *groupModel) addNode(host string) {
	editor := placement.NewEditor(m.current)
	editor.SetNode(placement.Node{ID: placement.NodeID(len(m.current.Nodes) + 1), Address: host, IsUp: true, BootVersion: m.current.Version + 1})
	m.current = editor.GetMap()
}

func (m *groupModel) runPlan() (isChanged bool) {
	editor := placement.NewEditor(m.current)
	placement.Plan(editor, m)
	isChanged, m.current = editor.GetMap() != m.current, editor.GetMap()
	m.commitRecords()
	return isChanged
}

func (m *groupModel) listQuorums() []nodeSet {
	var voters nodeSet
	for _, member := range m.getRow().Members {
		if m.processes[member.Node].CheckVoter(m.getRow(), member.Node, member.Joined) == nil {
			voters |= newNodeSet(member.Node)
		}
	}
	return voters.listSubsets(m.getRow().CountMajority())
}

// commitRecords checks that every quorum would find every record.
func (m *groupModel) commitRecords() {
	for _, quorum := range m.listQuorums() {
		for holders := range m.records {
			m.requireTrue(holders&quorum != 0, "every record in every majority of voters")
		}
		m.records[quorum] = true
	}
}

func (m *groupModel) updateRecords(update func(holders nodeSet) nodeSet) {
	records := map[nodeSet]bool{}
	for holders := range m.records {
		records[update(holders)] = true
	}
	m.records = records
}

func (m *groupModel) getAnswer(node placement.NodeID) Answer {
	switch process := m.processes[node]; {
	case !m.current.GetNode(node).IsUp:
		return Failed
	case process.IsVoter(m.getRow(), node):
		return Voter
	case process.WasVoter(m.getRow(), node):
		return FormerVoter
	}
	return Blank
}

// runCatchUp gives node only those records that it would get whichever of its requests fail.
func (m *groupModel) runCatchUp(node placement.NodeID) (isFinished bool) {
	row, process := m.getRow(), &m.processes[node]
	if !m.current.GetNode(node).IsUp || !process.NeedsCatchUp(row, node) {
		return false
	}
	q := Quorum{Map: m.current, Row: row, Self: node, CatchUpGeneration: process.CatchUpGeneration, HasOwnCopy: func() bool { return process.CatchUpGeneration > 0 }}
	candidates, _ := q.ListCandidates()
	var sourceSets []nodeSet
	for _, answering := range slices.Concat(newNodeSet(candidates...).listSubsets(1), newNodeSet(candidates...).listSubsets(2),
		newNodeSet(candidates...).listSubsets(3), []nodeSet{newNodeSet(candidates...)}) {
		answers := Answers{}
		for _, candidate := range candidates {
			if answering&newNodeSet(candidate) != 0 {
				answers[candidate] = m.getAnswer(candidate)
			}
		}
		if sources := q.SelectSources(answers); len(sources) >= q.CountRequiredSources(answers) {
			sourceSets = append(sourceSets, newNodeSet(sources...))
		}
	}
	if len(sourceSets) == 0 {
		return false
	}
	m.updateRecords(func(holders nodeSet) nodeSet {
		if slices.ContainsFunc(sourceSets, func(sources nodeSet) bool { return sources&holders == 0 }) {
			return holders
		}
		return holders | newNodeSet(node)
	})
	process.FinishCatchUp(row.Generation, 0)
	m.commitRecords()
	return true
}

func (m *groupModel) runUntilConverged() {
	for stepCount := 0; m.runPlan() || slices.ContainsFunc(placement.ListNodes(m.getRow().Members), m.runCatchUp); stepCount++ {
		m.requireTrue(stepCount < 200, "convergence")
	}
}

// checkHostLoss destroys the disks of host, and checks the invariant of placement.Group with and without its return.
func (m *groupModel) checkHostLoss(host string) {
	m = m.fork("lose host " + host)
	m.editNodes(func(node *placement.Node) {
		if node.Address == host {
			node.IsUp, m.processes[node.ID] = false, acceptor.Member{}
			m.updateRecords(func(holders nodeSet) nodeSet { return holders &^ newNodeSet(node.ID) })
		}
	})
	m.fork("start it at once").restartEmptyNodes()
	m.runUntilConverged()
	m.requireTrue(len(m.listQuorums()) > 0 || m.countUsableNodes() < placement.ReplicaCount, "a majority before any timeout")
	m.fork("start it later").restartEmptyNodes()

	m = m.fork("replace it")
	m.editNodes(func(node *placement.Node) {
		if !node.IsUp && node.State == placement.NodeActive {
			node.State = placement.NodeLost
		}
	})
	for len(m.current.ListNodesInState(placement.NodeActive)) < placement.MaxMemberCount || m.current.Nodes[len(m.current.Nodes)-2].Address < "spare" {
		m.addNode(fmt.Sprint("spare-", len(m.current.Nodes)))
	}
	m.requireFullRedundancy()
}

// listCheckedStates returns m, and the state in which a new member that has never voted has restarted on an empty disk. That is no failure.
func (m *groupModel) listCheckedStates() []*groupModel {
	index := slices.IndexFunc(m.getRow().Members, m.getRow().HasNeverVoted)
	if index < 0 {
		return []*groupModel{m}
	}
	restarted, id := m.fork("restart the new member"), m.getRow().Members[index].Node
	restarted.processes[id] = acceptor.Member{}
	restarted.updateRecords(func(holders nodeSet) nodeSet { return holders &^ newNodeSet(id) })
	restarted.editNodes(func(node *placement.Node) {
		if node.ID == id {
			node.BootVersion = m.current.Version + 1
		}
	})
	return []*groupModel{m, restarted}
}

// countUsableNodes counts the nodes that are up and whose drain has not ended, at most two on a host.
func (m *groupModel) countUsableNodes() (count int) {
	listed := placement.ListNodes(slices.Concat(m.getRow().Members, m.getRow().Replaced))
	hostCounts := map[string]int{}
	for _, node := range m.current.Nodes {
		if node.IsUp && (node.State == placement.NodeActive || slices.Contains(listed, node.ID)) && hostCounts[node.Address] < 2 {
			hostCounts[node.Address]++
			count++
		}
	}
	return count
}

func (m *groupModel) restartEmptyNodes() {
	m.editNodes(func(node *placement.Node) {
		if !node.IsUp {
			node.IsUp, node.BootVersion = true, m.current.Version+1
		}
	})
	m.requireFullRedundancy()
}

func (m *groupModel) requireFullRedundancy() {
	m.runUntilConverged()
	m.requireTrue(m.getRow().ChangeGeneration == 0, "the end of the change")
	for _, member := range m.getRow().Members {
		m.requireTrue(m.getAnswer(member.Node) == Voter, "only voting members")
	}
}

// listSuccessors returns the states after each possible step. The next node that joins is on the host hosts[node count].
func (m *groupModel) listSuccessors(hosts string) (successors []*groupModel) {
	addSuccessor := func(step string) *groupModel {
		successors = append(successors, m.fork(step))
		return successors[len(successors)-1]
	}
	addSuccessor("plan").runPlan()
	for _, member := range m.getRow().Members {
		addSuccessor(fmt.Sprint("catch up ", member.Node)).runCatchUp(member.Node)
	}
	if nodeCount := len(m.current.Nodes); nodeCount < len(hosts) {
		addSuccessor("add " + hosts[nodeCount:][:1]).addNode(hosts[nodeCount:][:1])
	}
	for _, selected := range m.current.Nodes {
		remaining := slices.DeleteFunc(m.current.ListNodesInState(placement.NodeActive), func(id placement.NodeID) bool { return id == selected.ID })
		if placement.NewHostTable(m.current.Nodes).CountHosts(remaining) < placement.ReplicaCount {
			continue // The monitors refuse that drain.
		}
		addSuccessor(fmt.Sprint("start or cancel the drain of ", selected.ID)).editNodes(func(node *placement.Node) {
			if node.ID == selected.ID {
				node.State = placement.NodeActive + placement.NodeDraining - node.State
			}
		})
	}
	return successors
}

// getKey describes the state without its generations, of which only the order matters, and without the names of nodes and hosts.
func (m *groupModel) getKey(hosts string) string {
	row, hostKeys := m.getRow(), map[string][]string{}
	for index, host := range strings.Split(hosts, "") {
		key := fmt.Sprint(index)
		if node := m.current.GetNode(placement.NodeID(index + 1)); node != nil {
			member, isMember := row.FindMember(node.ID)
			isReplaced := slices.Contains(placement.ListNodes(row.Replaced), node.ID)
			key = fmt.Sprint(node.State, m.getAnswer(node.ID), isMember, isReplaced, slices.Contains(row.ListShardHolders(), node.ID), row.Leaving == node.ID,
				isMember && member.Joined == row.ChangeGeneration, isMember && m.processes[node.ID].NeedsCatchUp(row, node.ID))
		}
		hostKeys[host] = append(hostKeys[host], key)
	}
	var keys []string
	for _, nodeKeys := range hostKeys {
		keys = append(keys, fmt.Sprint(slices.Sorted(slices.Values(nodeKeys))))
	}
	return fmt.Sprint(row.IsRemoval(), slices.Sorted(slices.Values(keys)))
}

func TestEveryStepOfAMemberChangeSurvivesTheLossOfAHost(t *testing.T) {
	for hosts := range strings.SplitSeq(*clustersFlag, ",") {
		t.Run(hosts, func(t *testing.T) {
			t.Parallel()
			isVisited := map[string]bool{}
			for queue := []*groupModel{newGroupModel(t, hosts[:placement.ReplicaCount])}; len(queue) > 0; queue = queue[1:] {
				for _, host := range slices.Compact(slices.Sorted(slices.Values([]rune(hosts)))) {
					for _, state := range queue[0].listCheckedStates() {
						state.checkHostLoss(string(host))
					}
				}
				for _, successor := range queue[0].listSuccessors(hosts) {
					if key := successor.getKey(hosts); !isVisited[key] {
						isVisited[key], queue = true, append(queue, successor)
					}
				}
			}
			t.Logf("%d states", len(isVisited))
		})
	}
}
