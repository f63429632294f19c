package placement

import "slices"

// AbandonDisks lowers the SourceCount of each group that cannot merge without
// the disks of nodes, and returns those groups. Commits that only those disks
// held are lost. Plan restores the count when the members have merged.
func AbandonDisks(editor *Editor, observer Observer, nodes []NodeID) []GroupIndex {
	var overridden []GroupIndex
	for _, group := range editor.current.Groups {
		// The count suits the member with the most sources; it then becomes a source for the others.
		sourceCount := -1
		for _, member := range group.Members {
			awaitedNodes := observer.GetProgress(&group, member).AwaitedNodes
			isAbandoned := func(other Member) bool {
				return slices.Contains(awaitedNodes, other.Node) && slices.Contains(nodes, other.Node)
			}
			if abandonedCount := countOthers(group.Members, -1, isAbandoned); abandonedCount > 0 {
				sourceCount = max(sourceCount, len(group.Members)-1-abandonedCount)
			}
		}
		if sourceCount >= 0 && sourceCount < int(group.SourceCount) {
			group.SourceCount = uint8(sourceCount)
			editor.SetGroup(group)
			overridden = append(overridden, group.Index)
		}
	}
	return overridden
}
