package status

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// addAudit adds what audit, which may be nil, says about the whole cluster. Nodes must be indexed by ID-1.
func (c *Cluster) addAudit(audit *wire.AuditReport) {
	if c.IsAudited = audit != nil; !c.IsAudited {
		return
	}
	c.DamagedDatabaseCount = int(audit.DamagedDatabaseCount)
	for _, id := range audit.SilentNodes {
		if c.Map.GetNode(id) != nil {
			c.Nodes[id-1].HasMissedAudit = true
		}
	}
}

func (c *Cluster) addFinding(finding wire.Finding) {
	c.UnderReplicatedShardCount += int(finding.ShardCount)
	c.UnderReplicatedLogCount += int(finding.LogCount)
	c.lacksIntactReplica = c.lacksIntactReplica || finding.LacksIntactReplica
	if finding.IsUnverified {
		c.Groups.Unverified++
	}
}

// isUnsearched ignores a loss of release 0.2.0 while a node or the leading monitor has that release. The search cannot start yet,
// the clients have not been upgraded, and each step of the upgrade waits for the status.
func (c *Cluster) isUnsearched(group *placement.Group) bool {
	return group.NeedsFullSearch() && (group.IsLossRanked || !c.hasVersion2Server)
}

// addUnsearchedGroups counts the groups with placement.Group.NeedsFullSearch, and marks the nodes that they lack. Nodes must be indexed by ID-1.
func (c *Cluster) addUnsearchedGroups(reports Reports, audit *wire.AuditReport) {
	c.hasVersion2Server = audit != nil && !audit.SupportsLossSearch
	for _, report := range reports {
		c.hasVersion2Server = c.hasVersion2Server || !report.SupportsLossSearch
	}
	for _, group := range c.Map.Groups {
		if c.isUnsearched(group) {
			c.Groups.Unsearched++
		}
	}
	for _, id := range c.Map.ListSearchedNodes() {
		node := &c.Nodes[id-1]
		node.BlocksFirstOpens = c.Groups.Unsearched > 0 && (!node.IsReachable || reports[id].AwaitsEarlierDisk)
	}
}

// addImpairedMembers reports whether a member of group cannot keep its copies current:
// its disk is full, or a replica cannot reach it. Nodes must be indexed by ID-1.
func (c *Cluster) addImpairedMembers(group *placement.Group, reports Reports) (isImpaired bool) {
	for _, member := range group.Members {
		isImpaired = isImpaired || c.Nodes[member.Node-1].IsDiskFull
		if report := reports[member.Node].groups[group.Index]; report != nil {
			for _, peer := range report.UnreachablePeers {
				if _, isMember := group.FindMember(peer); isMember {
					c.Nodes[peer-1].IsUnreachableByPeer, isImpaired = true, true
				}
			}
		}
	}
	return isImpaired
}

// HasAllShardCopies reports whether three intact replicas are known to hold what each checkpoint requires.
func (c *Cluster) HasAllShardCopies() bool {
	return c.Groups.Unverified == 0 && c.UnderReplicatedShardCount == 0 && !c.isVerifying()
}

// mayNeedFormerHolders reports whether the last copy of some data may be on a node that the map no longer names for it.
func (c *Cluster) mayNeedFormerHolders() bool {
	return c.DamagedDatabaseCount > 0 || c.Groups.Unverified > 0 || c.lacksIntactReplica
}

// MayNeedAbsentDisk reports whether a disk on which no node runs may have the last copy of some data.
func (c *Cluster) MayNeedAbsentDisk() bool {
	// A reachable node blocks first opens only while it awaits such a disk, which is no evidence that the disk is needed.
	isUnread := func(node Node) bool { return node.HasMissedAudit || node.BlocksFirstOpens && !node.IsReachable }
	return c.mayNeedFormerHolders() || c.Groups.Unavailable > c.Groups.FirstOpenBlocked || c.Groups.Waiting > 0 || slices.ContainsFunc(c.Nodes, isUnread)
}

func (c *Cluster) isVerifying() bool {
	return slices.ContainsFunc(c.Nodes, func(node Node) bool { return node.UnverifiedSize > 0 })
}
