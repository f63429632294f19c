package monitor

import (
	"context"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/monitor/audit"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// lossSearch is the result of audit.SearchLostCommits after the losses up to lossCount.
type lossSearch struct {
	lossCount   uint32
	cleanGroups []placement.GroupIndex
}

// canSearchLostCommits reports whether a group needs the search, and every searched node refuses the owners from before the last loss.
func (l *leader) canSearchLostCommits() bool {
	if !slices.ContainsFunc(l.current.Groups, (*placement.Group).NeedsFullSearch) {
		return false
	}
	// A loss raises every generation, so the lowest one is not below its map version.
	minVersion := l.current.Version
	for _, group := range l.current.Groups {
		minVersion = min(minVersion, group.Generation)
	}
	return !slices.ContainsFunc(l.current.ListSearchedNodes(), func(node placement.NodeID) bool {
		report, hasReport := l.reports[node]
		return !l.current.GetNode(node).IsUp || !hasReport || report.MapVersion < minVersion
	})
}

// searchLostCommits passes its result to the next change.
func (m *Monitor) searchLostCommits(ctx context.Context, l *leader) {
	m.mutex.Lock()
	current, canSearch := l.current, l.canSearchLostCommits()
	m.mutex.Unlock()
	if !canSearch {
		return
	}
	if cleanGroups := audit.SearchLostCommits(ctx, m.options.Network, current); len(cleanGroups) > 0 {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		l.lossSearch, l.needsPlan = lossSearch{current.CountLosses(), cleanGroups}, true
	}
}

// updateLossState follows the commands of the change.
func (c *change) updateLossState(editor *placement.Editor) {
	switch lossCount := editor.GetMap().CountLosses(); {
	case lossCount > c.base.CountLosses():
		// An owner whose log has had the loss must fetch the map, and so fail, before it writes to any other group.
		raiseAllGenerations(editor)
	case lossCount == c.lossSearch.lossCount:
		for _, index := range c.lossSearch.cleanGroups {
			if group := *editor.GetMap().Groups[index]; group.NeedsFullSearch() {
				group.IsLossSearched = true
				editor.SetGroup(group)
			}
		}
	}
	if c.retireDrainedNodes(editor) {
		// A replica must know that the node is no source before an owner reuses the LSNs on its disk.
		raiseAllGenerations(editor)
	}
}

// retireDrainedNodes retires the candidates that the status calls drained, and reports whether there is one.
// The disk of any other may have the last copy of some data.
func (c *change) retireDrainedNodes(editor *placement.Editor) (isChanged bool) {
	current := editor.GetMap()
	candidates := current.ListRetirementCandidates()
	if len(candidates) == 0 {
		return false
	}
	// Only an audit that began after the candidates had stopped and left their groups shows that no copy depends on them.
	if c.audit == nil || slices.ContainsFunc(candidates, func(node placement.Node) bool { return node.Version > c.audit.MapVersion }) ||
		slices.ContainsFunc(current.Groups, func(group *placement.Group) bool { return group.Generation > c.audit.MapVersion }) {
		c.isMoveAwaitingAudit = true
		return false
	}
	reports := status.Reports{}
	for _, node := range current.Nodes {
		if report, hasReport := c.reports[node.ID]; hasReport && node.IsUp {
			reports[node.ID] = report
		}
	}
	cluster := status.Evaluate(current, reports, c.audit)
	for _, node := range candidates {
		if cluster.GetNode(node.ID).State == status.NodeDrained {
			node.State, isChanged = placement.NodeRetired, true
			editor.SetNode(node)
		}
	}
	return isChanged
}

func raiseAllGenerations(editor *placement.Editor) {
	for _, group := range editor.GetMap().Groups {
		editor.SetGroup(*group)
	}
}
