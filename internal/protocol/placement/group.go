package placement

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

const (
	// ReplicaCount is the number of copies of a record or stripe, and the minimum group size.
	ReplicaCount = 3
	// MaxMemberCount is the size of a group in a cluster with that many nodes or more.
	MaxMemberCount = 5
	// InitialVersion is the version of a new cluster's map.
	InitialVersion = 1
)

// Member is a node's membership in a group.
type Member struct {
	Node NodeID
	// Joined is the generation at which Node became a member.
	Joined uint64
}

// CodeFields implements codec.Value.
func (m *Member) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &m.Node)
	codec.CodeInteger(c, &m.Joined)
}

// Group is one row of the placement table.
type Group struct {
	Index GroupIndex
	// Generation is the map version at which the row last changed or a member last restarted.
	Generation uint64
	// Members store lock objects and commit logs. The first ReplicaCount are the
	// replicas, which also store shards; the others are standbys.
	Members []Member
	// Leaving is a former replica that still receives checkpoints while its
	// successor copies the shards, or 0.
	Leaving NodeID
	// ChangeGeneration is the generation of the unfinished change to the set of
	// members, or 0. Every member catches up at that generation or a later one.
	ChangeGeneration uint64
	// Replaced lists the nodes that the unfinished change has swapped out: more than one if
	// a new member was swapped again. They keep their data and answer the new member's catch-up. See also HasRemovedSource.
	Replaced []Member
	// SourceCount is the number of other members that a catch-up must read; see CountCatchUpSources.
	SourceCount uint8
	// LossCount numbers the cluster's losses: the commands with which an operator has abandoned disks or accepted old ones. It is the
	// number of the last one that concerned a member, or 0. After the first, a missing lock object may be lost instead of purged,
	// so the group keeps its tombstones.
	LossCount uint32
	// Demotions has an element for each standby that will regain its replica role.
	Demotions []Demotion
	// IsLossRanked is false if release 0.2.0 has accepted the last loss, or has copied the row since. Only the status may depend on it.
	IsLossRanked bool
	// IsLossSearched says that the monitors have found no trace of commits that the last loss has removed; see NeedsFullSearch.
	// Release 0.2.0 drops the field, so false must be the safe value.
	IsLossSearched bool
	// HasRemovedSource says that the unfinished change is the removal of the only node in Replaced, which answers every member's catch-up.
	// Release 0.2.0 drops the field, and can keep a swapped-out node in Replaced when it removes the successor.
	HasRemovedSource bool
}

// CodeFields implements codec.Value. A new field goes at the end of the section.
func (g *Group) CodeFields(c *codec.Codec) {
	codec.CodeSection(c, func() {
		g.codeFormat1Fields(c)
		codec.CodeInteger(c, &g.LossCount)
		codec.CodeValues(c, &g.Demotions)
		codec.CodeBool(c, &g.IsLossRanked)
		codec.CodeBool(c, &g.IsLossSearched)
		codec.CodeBool(c, &g.HasRemovedSource)
	})
}

// IsRemoval reports whether the group has an unfinished change without a new member.
func (g *Group) IsRemoval() bool {
	return g.ChangeGeneration != 0 && !slices.ContainsFunc(g.Members, func(member Member) bool { return member.Joined == g.ChangeGeneration })
}

// CountMajority returns the size of a majority of the members.
func (g *Group) CountMajority() int { return len(g.Members)/2 + 1 }

// CountCatchUpSources returns how many other members of a group of memberCount
// intersect every majority that contains the member that catches up. While a group
// shrinks, its SourceCount stays that of the previous size.
func CountCatchUpSources(memberCount int) uint8 { return uint8((memberCount + 1) / 2) }

// FindMember returns the membership of node.
func (g *Group) FindMember(node NodeID) (Member, bool) {
	for _, member := range g.Members {
		if member.Node == node {
			return member, true
		}
	}
	return Member{}, false
}

// ListNodes returns the node of each member.
func ListNodes(members []Member) []NodeID {
	nodes := make([]NodeID, len(members))
	for index, member := range members {
		nodes[index] = member.Node
	}
	return nodes
}

// ListShardHolders returns the nodes that receive the group's checkpoints: the
// replicas, then Leaving.
func (g *Group) ListShardHolders() []NodeID {
	holders := make([]NodeID, 0, ReplicaCount+1)
	for _, member := range g.Members[:ReplicaCount] {
		holders = append(holders, member.Node)
	}
	if g.Leaving != 0 && !slices.Contains(holders, g.Leaving) {
		holders = append(holders, g.Leaving)
	}
	return holders
}
