package quorum

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

const (
	// A log leaves its home group after minMoveCommitCount commits, so that a short session pays for no move back.
	minMoveCommitCount = 8
	// A process uses one more group for each maxStreamRate records per second, up to maxTargetCount.
	maxStreamRate  = 100_000
	maxTargetCount = 4
	// minBalancedRate is the number of records per second below which a process does not move for the sake of load.
	minBalancedRate = 100
	// loadTolerance is the fraction of the mean load by which nodes may differ without a move.
	loadTolerance = 0.05
	// candidateCount is the number of random groups that compete with the current one.
	candidateCount = 8
	// selectionInterval lets the nodes' rates reflect one move before the next.
	selectionInterval = 240 * time.Millisecond
)

// groupSelector chooses the groups in which the busy databases of a process keep their logs, and the three members
// of each that receive the records. No server takes part: each process reacts to the load in the nodes' replies.
type groupSelector struct {
	client *Client
	// groups is nil while logs stay at home.
	groups atomic.Pointer[[]placement.GroupIndex]
	// recordCount counts the small records since updateTime.
	recordCount atomic.Int64

	// Only the renewal goroutine uses the remaining fields.
	updateTime time.Time
	targets    []logTarget
}

// logTarget is a chosen group.
type logTarget struct {
	group placement.GroupIndex
	// nodes are the preferred members. It is nil before the first choice.
	nodes []placement.NodeID
	// candidates are the groups whose members were asked for their load in the previous update.
	candidates []placement.GroupIndex
}

// chooseGroup returns the group for the next record of s. A move waits until it would meet no refusal.
func (g *groupSelector) chooseGroup(view *clusterView, s *Session, current placement.GroupIndex, commitCount int) placement.GroupIndex {
	target := g.getTarget(s)
	if target == current || commitCount < minMoveCommitCount {
		return current
	}
	if target == s.groupIndex {
		return target
	}
	readings, minTime := s.term.Load().readings, g.client.options.Clock()-view.LeaseDuration/2
	for _, member := range view.Groups[target].Members {
		if reading := readings.getReading(member.Node); view.getPeer(member.Node).isPreferred.Load() && view.isUsable(member.Node) &&
			(reading.node.BootID == 0 || reading.client < minTime) {
			return current
		}
	}
	return target
}

func (g *groupSelector) getTarget(s *Session) placement.GroupIndex {
	if groups := g.listGroups(); len(groups) > 0 {
		return groups[int(s.groupIndex)%len(groups)]
	}
	return s.groupIndex
}

func (g *groupSelector) listGroups() []placement.GroupIndex {
	if groups := g.groups.Load(); groups != nil {
		return *groups
	}
	return nil
}

// isLogGroupDegraded reports whether the log has moved to a group that now has fewer usable members than the target.
func (s *Session) isLogGroupDegraded() bool {
	view, address := s.client.view.Load(), s.getLogAddress()
	return address.group != placement.HomeGroup &&
		view.countUsableMembers(view.getLogGroup(address)) < view.countUsableMembers(view.Groups[s.client.selector.getTarget(s)])
}

// updateTargets does not block.
func (g *groupSelector) updateTargets(view *clusterView) {
	elapsed := time.Since(g.updateTime)
	if elapsed < selectionInterval {
		return
	}
	g.updateTime = time.Now()
	sessions, rate := g.client.listSessions(), float64(g.recordCount.Swap(0))/elapsed.Seconds()
	count := g.chooseTargetCount(len(sessions), rate)
	g.targets = append(g.targets, make([]logTarget, max(count-len(g.targets), 0))...)[:count]
	var groups []placement.GroupIndex
	var preferredNodes []placement.NodeID
	for index := range g.targets {
		target := &g.targets[index]
		if g.updateTarget(view, target, rate/float64(count)); target.nodes != nil {
			groups, preferredNodes = append(groups, target.group), append(preferredNodes, target.nodes...)
		}
	}
	for index, p := range view.peers {
		setFlag(&p.isPreferred, slices.Contains(preferredNodes, placement.NodeID(index+1)))
	}
	isChanged := !slices.Equal(groups, g.listGroups())
	if isChanged {
		g.groups.Store(&groups)
	}
	for _, s := range sessions {
		if isChanged {
			s.requestRenewal() // That confirms the clock readings of the new members.
		} else if s.isLogGroupDegraded() {
			s.requestCheckpoint()
		}
	}
}

func (g *groupSelector) chooseTargetCount(sessionCount int, rate float64) int {
	if sessionCount < 2 || len(g.targets) == 0 && rate == 0 {
		return 0
	}
	// A target stays until the rate has fallen to half of that which added it.
	return min(max(len(g.targets), 1+int(rate/maxStreamRate)), 1+int(2*rate/maxStreamRate), maxTargetCount)
}

// updateTarget takes two updates for a choice: one asks the candidates for their load, and the next compares the replies.
func (g *groupSelector) updateTarget(view *clusterView, target *logTarget, rate float64) {
	if target.candidates != nil {
		*target = chooseTarget(view, *target, rate)
		return
	}
	if target.nodes != nil && g.client.drawFraction() >= computeSearchProbability(view, target, rate) {
		return
	}
	var nodes []placement.NodeID
	if target.nodes != nil {
		target.candidates, nodes = append(target.candidates, target.group), placement.ListNodes(view.Groups[target.group].Members)
	}
	for range candidateCount {
		group := view.Groups[g.client.generateRandom()%uint64(len(view.Groups))]
		target.candidates, nodes = append(target.candidates, group.Index), append(nodes, placement.ListNodes(group.Members)...)
	}
	slices.Sort(nodes)
	g.client.pingNodes(view, slices.Compact(nodes))
}
