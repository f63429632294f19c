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

func (c *Cluster) isVerifying() bool {
	return slices.ContainsFunc(c.Nodes, func(node Node) bool { return node.UnverifiedSize > 0 })
}

// addUnsearchedGroups counts the groups with placement.Group.IsUnsearched, and marks the nodes that they lack. Nodes must be indexed by ID-1.
func (c *Cluster) addUnsearchedGroups() {
	for _, group := range c.Map.Groups {
		if group.IsUnsearched() {
			c.Groups.Unsearched++
		}
	}
	for index, row := range c.Map.Nodes {
		c.Nodes[index].BlocksFirstOpens = c.Groups.Unsearched > 0 && row.IsInitialized && !row.IsGivenUp() && !c.Nodes[index].IsReachable
	}
}
