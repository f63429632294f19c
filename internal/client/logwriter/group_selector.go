package logwriter

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/lease"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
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
)

// groupSelector chooses the groups in which the busy databases of a process keep their logs, and the three members
// of each that receive the records. No server takes part: each process reacts to the load in the nodes' replies.
type groupSelector struct {
	client *cluster.Client
	// groups is nil while logs stay at home.
	groups atomic.Pointer[[]placement.GroupIndex]
	// recordCount counts the small records.
	recordCount atomic.Int64

	// Only the renewal goroutine uses the remaining fields.
	updateTime time.Time
	// updateRecordCount is recordCount at updateTime.
	updateRecordCount int64
	targets           []logTarget
	moves             moveBudget
}

// logTarget is a chosen group.
type logTarget struct {
	group placement.GroupIndex
	// nodes are the preferred members. It is nil before the first choice.
	nodes []placement.NodeID
	// candidates are the groups whose members were asked for their load in the previous update.
	candidates []candidateGroup
}

// candidateGroup is a group with the probes of its members. A node that answers may not vote in the group, and then refuses its probe.
type candidateGroup struct {
	index  placement.GroupIndex
	probes *fanout.Collector
}

func (c candidateGroup) countUsableVoters(view *cluster.View) (count int) {
	for range c.probes.CountPending() {
		c.probes.ReceiveReadyResponses()
	}
	for _, probe := range c.probes.Successes {
		if view.IsUsable(probe.Node) {
			count++
		}
	}
	return count
}

// chooseGroup returns the group for the next record of w. A move waits until it would meet no refusal.
func (g *groupSelector) chooseGroup(view *cluster.View, w *Writer, current placement.GroupIndex, commitCount int) placement.GroupIndex {
	target := g.getTarget(w)
	if target == current || commitCount < minMoveCommitCount {
		return current
	}
	if target == w.lease.HomeGroup {
		return target
	}
	readings, minTime := w.lease.GetTerm().Readings, g.client.Clock()-view.LeaseDuration/2
	for _, member := range view.Groups[target].Members {
		if reading := readings.GetReading(member.Node); view.GetPeer(member.Node).IsPreferred.Load() && view.IsUsable(member.Node) &&
			(reading.Node.BootID == 0 || reading.Client < minTime) {
			return current
		}
	}
	return target
}

func (g *groupSelector) getTarget(w *Writer) placement.GroupIndex {
	if groups := g.ListGroups(); len(groups) > 0 {
		return groups[int(w.lease.HomeGroup)%len(groups)]
	}
	return w.lease.HomeGroup
}

// ListGroups implements lease.GroupSelector.
func (g *groupSelector) ListGroups() []placement.GroupIndex {
	if groups := g.groups.Load(); groups != nil {
		return *groups
	}
	return nil
}

// isLogGroupDegraded reports whether the log has moved to a group that now has fewer usable members than the target.
func (w *Writer) isLogGroupDegraded() bool {
	view, address := w.client.GetView(), w.getLogAddress()
	return address.Group != placement.HomeGroup &&
		view.CountUsableMembers(view.GetLogGroup(address)) < view.CountUsableMembers(view.Groups[w.streams.selector.getTarget(w)])
}

// UpdateTargets implements lease.GroupSelector.
func (g *groupSelector) UpdateTargets(view *cluster.View, leases []*lease.Lease) {
	elapsed := time.Since(g.updateTime)
	if elapsed < timing.SelectionInterval {
		return
	}
	recordCount := g.recordCount.Load()
	rate := float64(recordCount-g.updateRecordCount) / elapsed.Seconds()
	g.updateTime, g.updateRecordCount = time.Now(), recordCount
	count := g.chooseTargetCount(len(leases), rate)
	g.targets = append(g.targets, make([]logTarget, max(count-len(g.targets), 0))...)[:count]
	var groups []placement.GroupIndex
	var preferredNodes []placement.NodeID
	for index := range g.targets {
		target := &g.targets[index]
		if g.updateTarget(view, target, rate/float64(count), leases[0].Name); target.nodes != nil {
			groups, preferredNodes = append(groups, target.group), append(preferredNodes, target.nodes...)
		}
	}
	view.SetPreferredNodes(preferredNodes)
	isChanged := !slices.Equal(groups, g.ListGroups())
	if isChanged {
		g.groups.Store(&groups)
	}
	for _, ownerLease := range leases {
		if isChanged {
			ownerLease.RequestRenewal() // That confirms the clock readings of the new members.
		} else {
			ownerLease.GetLog().CheckGroupHealth()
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
// name is any database that the process may access.
func (g *groupSelector) updateTarget(view *cluster.View, target *logTarget, rate float64, name string) {
	if target.candidates != nil {
		chosen := chooseTarget(view, *target, rate)
		if target.nodes != nil && chosen.group != target.group {
			g.moves.countMove(view, target.group)
		}
		*target = chosen
		return
	}
	if target.nodes != nil && g.client.DrawFraction() >= computeSearchProbability(view, target, rate) {
		return
	}
	addCandidate := func(index placement.GroupIndex) {
		probes := g.client.ProbeMembers(view, cluster.LogAddress{Name: name, Group: view.Layout.GetLogGroup(name, index)})
		target.candidates = append(target.candidates, candidateGroup{index, probes})
	}
	if target.nodes != nil {
		if addCandidate(target.group); !g.moves.permitsMove(view, target.group) {
			return // The stream can still change to other members of its group.
		}
	}
	for range candidateCount {
		addCandidate(placement.GroupIndex(g.client.GenerateRandom() % uint64(len(view.Groups))))
	}
}
