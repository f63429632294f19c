package placement

import "slices"

// Release 0.2.1 numbered the commands that accepted a loss, and gave each its own range of epochs, LSNs and incarnations.
const legacyRanksPerLoss = 1 << 38

// GetRankLossCount returns the number of the loss of release 0.2.1 in whose range rank lies.
func GetRankLossCount(rank uint64) uint32 { return uint32(rank / legacyRanksPerLoss) }

// CountLosses returns the highest Group.LossCount.
func (m *Map) CountLosses() (count uint32) {
	for _, group := range m.Groups {
		count = max(count, group.LossCount)
	}
	return count
}

// HasLegacyLoss reports whether an earlier release has accepted a loss in g, and no recovery has stored the required LSNs since.
func (g *Group) HasLegacyLoss() bool { return g.LossCount > 0 && !g.IsLossMigrated }

// HasLegacyLoss reports whether a group has Group.HasLegacyLoss.
func (m *Map) HasLegacyLoss() bool { return slices.ContainsFunc(m.Groups, (*Group).HasLegacyLoss) }

// IsUnsearched reports whether a log in g can look intact although that loss has damaged it.
func (g *Group) IsUnsearched() bool { return g.HasLegacyLoss() && !g.IsLossSearched }
