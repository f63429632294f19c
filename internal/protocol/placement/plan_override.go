package placement

import "slices"

// AbandonDisks lowers the SourceCount of each group that cannot catch up without
// the disks of nodes, and returns those groups. Commits that only those disks
// held are lost. Plan restores the count when the members have caught up.
func AbandonDisks(editor *Editor, observer Observer, nodes []NodeID) []GroupIndex {
	var overridden []GroupIndex
	lossCount := editor.current.CountLosses() + 1
	for _, row := range editor.current.Groups {
		group := *row
		var awaitedNodes []NodeID
		for _, member := range group.Members {
			awaitedNodes = append(awaitedNodes, observer.GetProgress(&group, member).AwaitedNodes...)
		}
		// The members would continue without the commits of a removed node that is only stopped.
		isAwaited := func(removed Member) bool {
			return slices.Contains(awaitedNodes, removed.Node) && !slices.Contains(nodes, removed.Node)
		}
		if group.HasRemovedSource && slices.ContainsFunc(group.Replaced, isAwaited) {
			continue
		}
		remainingCount, isReplacementUp := len(group.Members), false
		for _, member := range group.Members {
			if slices.Contains(nodes, member.Node) && slices.Contains(awaitedNodes, member.Node) {
				remainingCount--
				isReplacementUp = isReplacementUp || editor.current.GetNode(member.Node).IsUp
			}
		}
		// An abandoned node that returns with an empty disk must read every remaining member,
		// and then serves as their source. Only a majority can continue without it.
		sourceCount := remainingCount
		if remainingCount >= group.CountMajority() && !isReplacementUp {
			sourceCount--
		}
		if remainingCount < len(group.Members) && sourceCount < int(group.SourceCount) {
			group.SourceCount = uint8(sourceCount)
			group.RecordLoss(lossCount)
			editor.SetGroup(group)
			overridden = append(overridden, group.Index)
		}
	}
	return overridden
}
