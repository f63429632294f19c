package placement

import "slices"

// Each loss has its own range of epochs and LSNs, above all that were in use before it.
// A shard file holds 48 bits of an LSN, of which the losses use at most half the range.
const (
	rankCountPerLoss = 1 << 38
	maxLossCount     = 1 << 9
)

const (
	// MaxRank is the highest epoch or LSN.
	MaxRank = 1<<48 - 1
	// MaxPurgedRank is the highest rank that a tombstone passes on to the other names of its group, which leaves them most
	// of the range before the first loss. A name with a higher one, which 16 years of commits would give it, is not purged.
	MaxPurgedRank = 3 * rankCountPerLoss / 4
	// MaxFloor is above every floor that a purge or a loss can cause.
	MaxFloor = (maxLossCount + 1) * rankCountPerLoss
)

// CountLosses returns the highest Group.LossCount.
func (m *Map) CountLosses() (count uint32) {
	for _, group := range m.Groups {
		count = max(count, group.LossCount)
	}
	return count
}

// RecordLoss notes that the loss with the number lossCount concerns g.
func (g *Group) RecordLoss(lossCount uint32) {
	g.LossCount, g.IsLossRanked, g.IsLossSearched = lossCount, true, false
}

// NeedsFullSearch reports whether the first open after the last loss of g needs all of Map.ListSearchedNodes.
func (g *Group) NeedsFullSearch() bool { return g.LossCount > 0 && !g.IsLossSearched }

// HasUnsearchedGroup reports whether a group has Group.NeedsFullSearch.
func (m *Map) HasUnsearchedGroup() bool {
	return slices.ContainsFunc(m.Groups, (*Group).NeedsFullSearch)
}

// GetLossRank returns a rank above every epoch and LSN from before the loss with the number lossCount.
func GetLossRank(lossCount uint32) uint64 {
	return uint64(min(lossCount, maxLossCount)) * rankCountPerLoss
}

// GetRankLossCount returns the number of the loss in whose range rank lies.
func GetRankLossCount(rank uint64) uint32 { return uint32(rank / rankCountPerLoss) }

// GetVerifiedEpoch returns the epoch with which an owner records that its log was complete after the losses up to lossCount.
func GetVerifiedEpoch(lossCount uint32) uint64 { return GetLossRank(lossCount) + rankCountPerLoss/2 }

// IsEpochVerified reports whether a lock at epoch needs no verification for the losses up to lossCount.
func IsEpochVerified(epoch uint64, lossCount uint32) bool {
	return lossCount == 0 || lossCount <= maxLossCount && epoch >= GetVerifiedEpoch(lossCount)
}

// IsLogVerified is IsEpochVerified for a log that ends at lastLSN. One that has begun after those losses reuses no LSN.
func IsLogVerified(epoch, lastLSN uint64, lossCount uint32) bool {
	return IsEpochVerified(epoch, lossCount) || lossCount <= maxLossCount && lastLSN > GetLossRank(lossCount)
}

// GetLogLossCount returns the highest Group.LossCount of the home group of name and of logGroups.
func (m *Map) GetLogLossCount(name string, logGroups ...LogGroup) uint32 {
	count := m.Groups[m.Layout.GetLockGroup(name)].LossCount
	for _, group := range logGroups {
		count = max(count, m.Groups[m.Layout.ResolveLogGroup(name, group)].LossCount)
	}
	return count
}

// NeedsFullSearch reports whether the home group of name, or logGroup, has Group.NeedsFullSearch.
func (m *Map) NeedsFullSearch(name string, logGroup LogGroup) bool {
	return m.Groups[m.Layout.GetLockGroup(name)].NeedsFullSearch() || m.Groups[m.Layout.ResolveLogGroup(name, logGroup)].NeedsFullSearch()
}

// ListSearchedNodes returns the nodes that may have the only trace of a lost commit: all that are up, or may return with their disks.
// Such a replica would pass as a prefix of the new history, once that has reused its LSNs.
func (m *Map) ListSearchedNodes() (nodes []NodeID) {
	for _, node := range m.Nodes {
		if node.IsUp || node.IsInitialized && node.State != NodeRetired {
			nodes = append(nodes, node.ID)
		}
	}
	return nodes
}

// ListRetirementCandidates returns each draining node that is down and in no group, if a group needs the full search.
func (m *Map) ListRetirementCandidates() (nodes []Node) {
	if !slices.ContainsFunc(m.Groups, (*Group).NeedsFullSearch) {
		return nil
	}
	for _, node := range m.Nodes {
		hasRole := func(group *Group) bool {
			return group.Leaving == node.ID || findMemberIndex(group.Members, node.ID) >= 0 || findMemberIndex(group.Replaced, node.ID) >= 0
		}
		if node.State == NodeDraining && !node.IsUp && !slices.ContainsFunc(m.Groups, hasRole) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// HasLossSince reports whether the home group of name, or one of logGroups, has had a loss after the map earlier.
func (m *Map) HasLossSince(earlier *Map, name string, logGroups ...LogGroup) bool {
	if m.RestoreCount > earlier.RestoreCount {
		return true
	}
	for _, group := range append([]LogGroup{HomeGroup}, logGroups...) {
		if index := m.Layout.ResolveLogGroup(name, group); m.Groups[index].LossCount > earlier.Groups[index].LossCount {
			return true
		}
	}
	return false
}
