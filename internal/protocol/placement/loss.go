package placement

import "slices"

// A recovery gives these values to Node.BootID of an absent node. They are even, and that of a process is odd.
const (
	// DeregisteredBootID says that the recovery has begun. The node can still return with its disk, which aborts the recovery.
	DeregisteredBootID = 2
	// GivenUpBootID says that the recovery is committed.
	GivenUpBootID = 4
)

// IsDeregistered reports whether the node was absent at a recovery, and has not registered since.
func (n *Node) IsDeregistered() bool { return n.BootID == DeregisteredBootID || n.IsGivenUp() }

// IsGivenUp reports whether no disk that the node has had may serve again.
func (n *Node) IsGivenUp() bool { return n.BootID == GivenUpBootID || n.IsRetired() }

// ListLogHolders returns the members, and the former members that keep their logs during an unfinished change.
func (g *Group) ListLogHolders() []NodeID { return ListNodes(slices.Concat(g.Members, g.Replaced)) }

// GetLossVersion returns the highest Group.LossVersion. No recovery has taken an LSN back between two maps with the same value.
func (m *Map) GetLossVersion() uint64 { return m.Settings.LossVersion }

// HasLossSince reports whether the home group of name, or one of logGroups, may have lost commits after the map earlier.
func (m *Map) HasLossSince(earlier *Map, name string, logGroups ...LogGroup) bool {
	if m.RestoreCount > earlier.RestoreCount {
		return true
	}
	for _, group := range append([]LogGroup{HomeGroup}, logGroups...) {
		index := m.Layout.ResolveLogGroup(name, group)
		if row, earlierRow := m.Groups[index], earlier.Groups[index]; row.LossVersion > earlierRow.LossVersion || row.LossCount > earlierRow.LossCount {
			return true
		}
	}
	return false
}
