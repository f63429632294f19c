package monitor

import (
	"context"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/monitor/audit"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// lossSearch is the result of audit.SearchLostCommits after the losses up to lossCount.
type lossSearch struct {
	lossCount   uint32
	cleanGroups []placement.GroupIndex
	// positions has those of diskRegistry in each change with a command, which may begin the next loss.
	positions wire.DiskTable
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
	}) && !l.awaitsEarlierDisk()
}

// awaitsEarlierDisk reports whether a node runs on a directory that does not stand for its disk in a search.
func (l *leader) awaitsEarlierDisk() bool {
	return slices.ContainsFunc(l.current.ListSearchedNodes(), func(node placement.NodeID) bool {
		report, hasReport := l.reports[node]
		return hasReport && report.AwaitsEarlierDisk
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
		if !l.awaitsEarlierDisk() {
			l.lossSearch, l.needsPlan = lossSearch{lossCount: current.CountLosses(), cleanGroups: cleanGroups}, true
		}
	}
}

// updateLossState follows the commands of the change.
func (c *change) updateLossState(editor *placement.Editor) {
	switch lossCount := editor.GetMap().CountLosses(); {
	case lossCount > c.base.CountLosses():
		c.skipUndoneLosses(editor)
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
	c.abandonNamedDisks(editor)
	c.abandonUnneededDisks(editor)
	if c.retireDrainedNodes(editor) {
		// A replica must know that the node is no source before an owner reuses the LSNs on its disk.
		raiseAllGenerations(editor)
	}
}

// skipUndoneLosses numbers the losses of this change above those that a restore has undone. A witness that has missed the
// restore reports positions in their ranges, which would pass for incarnations from after the new loss.
func (c *change) skipUndoneLosses(editor *placement.Editor) {
	baseCount := c.base.CountLosses()
	undoneCount := baseCount
	for _, row := range c.base.Nodes {
		if reportedCount := placement.GetRankLossCount(c.lossSearch.positions[row.ID][0].Incarnation); reportedCount > baseCount {
			row = *editor.GetMap().GetNode(row.ID)
			row.UndoneLossCount, undoneCount = reportedCount, max(undoneCount, reportedCount)
			editor.SetNode(row)
		}
	}
	for _, row := range editor.GetMap().Groups {
		if group := *row; group.LossCount > baseCount {
			group.LossCount += undoneCount - baseCount
			editor.SetGroup(group)
		}
	}
}

// isEarlierDiskAwaited reports whether the node waits for m to name its process as placement.Node.ReplacementBootID.
func (c *change) isEarlierDiskAwaited(m *placement.Map, node placement.NodeID) bool {
	report, hasReport := c.reports[node]
	row := m.GetNode(node)
	return hasReport && report.AwaitsEarlierDisk && row != nil && row.IsUp && row.BootID == report.BootID && row.ReplacementBootID != report.BootID
}

// replaceEarlierDisk lets the directory of node stand for its earlier disks in the search, if isEarlierDiskAwaited.
func (c *change) replaceEarlierDisk(editor *placement.Editor, node placement.NodeID) {
	if c.isEarlierDiskAwaited(editor.GetMap(), node) {
		row := *editor.GetMap().GetNode(node)
		row.ReplacementBootID, row.MinDiskIncarnation = row.BootID, max(row.MinDiskIncarnation, c.reports[node].MinDiskIncarnation)
		editor.SetNode(row)
	}
}

// abandonNamedDisks completes each wire.AbandonDisks. The unsearched groups also wait for a disk that its node awaits.
func (c *change) abandonNamedDisks(editor *placement.Editor) {
	for _, command := range c.commands {
		request, isAbandon := command.request.(*wire.AbandonDisks)
		if !isAbandon {
			continue
		}
		result := command.result.(*wire.GroupList)
		if slices.ContainsFunc(request.Nodes, func(node placement.NodeID) bool { return c.isEarlierDiskAwaited(c.base, node) }) {
			for _, group := range c.base.Groups {
				if group.NeedsFullSearch() {
					result.Groups = append(result.Groups, group.Index)
				}
			}
			result.Groups = slices.Compact(slices.Sorted(slices.Values(result.Groups)))
		}
		for _, node := range request.Nodes {
			if existing := editor.GetMap().GetNode(node); existing != nil && request.IsForced && len(result.Groups) > 0 {
				row := *existing
				row.AbandonedLossCount = editor.GetMap().CountLosses()
				editor.SetNode(row)
				c.replaceEarlierDisk(editor, node)
			}
		}
	}
}

// abandonUnneededDisks gives up the disks that nodes await, once no data can depend on them.
func (c *change) abandonUnneededDisks(editor *placement.Editor) {
	current := editor.GetMap()
	nodes := slices.DeleteFunc(slices.Clone(current.Nodes), func(node placement.Node) bool { return !c.isEarlierDiskAwaited(current, node.ID) })
	if len(nodes) == 0 || !current.HasUnsearchedGroup() {
		return
	}
	// Any node may have the only evidence of damage, so the audit must have read each one since its return.
	cluster := c.evaluateAfterAudit(current, current.Nodes)
	// The status counts no unsearched group during an upgrade, in which the search cannot start.
	if cluster != nil && cluster.Groups.Unsearched > 0 && !cluster.MayNeedAbsentDisk() {
		for _, node := range nodes {
			c.replaceEarlierDisk(editor, node.ID)
		}
	}
}

// evaluateAfterAudit returns the status, or nil until an audit has begun after the last change of nodes and of every group.
func (c *change) evaluateAfterAudit(current *placement.Map, nodes []placement.Node) *status.Cluster {
	if c.audit == nil || slices.ContainsFunc(nodes, func(node placement.Node) bool { return node.Version > c.audit.MapVersion }) ||
		slices.ContainsFunc(current.Groups, func(group *placement.Group) bool { return group.Generation > c.audit.MapVersion }) {
		c.isMoveAwaitingAudit = true
		return nil
	}
	reports := status.Reports{}
	for _, node := range current.Nodes {
		if report, hasReport := c.reports[node.ID]; hasReport && node.IsUp {
			reports[node.ID] = report
		}
	}
	return status.Evaluate(current, reports, c.audit)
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
	cluster := c.evaluateAfterAudit(current, candidates)
	if cluster == nil {
		return false
	}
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
