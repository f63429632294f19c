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
//
// Each member has a slot. An unfinished change concerns only one of them, the changing slot, which can
// pass through several nodes and be vacant in between. The nodes of a host have had at most two slots.
//
// Invariant: at every step of every change, the loss of any one host leaves enough slots for each catch-up.
// The group therefore has a majority as soon as three nodes can be its members, and its lost members can be replaced.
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
	// Replaced lists the former members of the changing slot, each with the Joined of its first
	// membership. They keep their data and answer catch-ups. See also ListsAllReplaced.
	Replaced []Member
	// SourceCount is the number of other members that a catch-up must read; see CountCatchUpSources.
	SourceCount uint8
	// LossCount is the number of the last loss that release 0.2.0 or 0.2.1 has accepted in the group, or 0; see HasLegacyLoss.
	LossCount uint32
	// Demotions has an element for each standby that will regain its replica role.
	Demotions []Demotion
	// IsLossRanked and IsLossSearched are set by release 0.2.1. The second says that its search has found no damaged database.
	IsLossRanked, IsLossSearched bool
	// IsLossMigrated says that a recovery has followed the loss LossCount.
	IsLossMigrated bool
	// LossVersion is the last map version at which a recovery that affects the group began or was committed, or 0.
	// Every earlier lease with a lock or a log in the group has failed.
	LossVersion uint64
	// RecoveredGeneration is the generation at which the last committed one of those recoveries has merged the logs.
	RecoveredGeneration uint64
	// ListsAllReplaced says that Replaced and EarlierJoined cover every membership of the changing slot that may have voted, also one that a removal has ended.
	// Release 0.2.1 sets it only for the removal of a single node, and would misread any other case.
	ListsAllReplaced bool
	// EarlierJoined is the Joined that the new member had in Replaced if it has returned from there, or 0.
	EarlierJoined uint64
	// IsNewMemberPassive says that the new member refuses every request that needs a voter until the change ends.
	//
	// Invariant: while it is set, the new member has acknowledged nothing since it joined, in any process. So no disk of that
	// membership can have lost a vote. It is set only together with the membership, and clearing it is always safe.
	IsNewMemberPassive bool
}

// CodeFields implements codec.Value. A new field goes at the end of the section.
func (g *Group) CodeFields(c *codec.Codec) {
	codec.CodeSection(c, func() {
		g.codeFormat1Fields(c)
		codec.CodeInteger(c, &g.LossCount)
		codec.CodeValues(c, &g.Demotions)
		codec.CodeBool(c, &g.IsLossRanked)
		codec.CodeBool(c, &g.IsLossSearched)
		codec.CodeBool(c, &g.ListsAllReplaced)
		codec.CodeBool(c, &g.IsLossMigrated)
		codec.CodeInteger(c, &g.LossVersion)
		codec.CodeInteger(c, &g.RecoveredGeneration)
		codec.CodeInteger(c, &g.EarlierJoined)
		codec.CodeBool(c, &g.IsNewMemberPassive)
	})
}

// IsRemoval reports whether the group has an unfinished change without a new member.
func (g *Group) IsRemoval() bool {
	return g.ChangeGeneration != 0 && !slices.ContainsFunc(g.Members, func(member Member) bool { return member.Joined == g.ChangeGeneration })
}

// IsPassive reports whether IsNewMemberPassive applies to member.
func (g *Group) IsPassive(member Member) bool {
	return g.IsNewMemberPassive && member.Joined == g.ChangeGeneration
}

// HasNeverVoted reports whether member has acknowledged nothing in the changing slot, also in an earlier membership.
func (g *Group) HasNeverVoted(member Member) bool { return g.IsPassive(member) && g.EarlierJoined == 0 }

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
