package placement

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

// Demotion records that the standby Node lost its replica role because it was down, and that Successor has
// that role now. Node keeps its shards, and regains the role if it returns before it is lost.
type Demotion struct {
	Node, Successor NodeID
}

// CodeFields implements codec.Value.
func (d *Demotion) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &d.Node)
	codec.CodeInteger(c, &d.Successor)
}

// IsDemoted reports whether node is a standby that will regain its replica role.
func (g *Group) IsDemoted(node NodeID) bool {
	return slices.ContainsFunc(g.Demotions, func(demotion Demotion) bool { return demotion.Node == node })
}

// updateDemotions returns the demotions of group after m, which results in members.
func (p *planner) updateDemotions(group *Group, m move, members []Member) (demotions []Demotion) {
	var source NodeID
	if m.index < ReplicaCount {
		source = group.Members[m.index].Node
	}
	candidates := slices.Clone(group.Demotions)
	if index := slices.IndexFunc(candidates, func(demotion Demotion) bool { return demotion.Successor == source }); index >= 0 {
		candidates[index].Successor = m.target
	} else if source != 0 && !p.base.GetNode(source).IsUp {
		candidates = append(candidates, Demotion{Node: source, Successor: m.target})
	}
	for _, demotion := range candidates {
		if p.isRestorable(demotion, members) {
			demotions = append(demotions, demotion)
		}
	}
	return demotions
}

func (p *planner) isRestorable(demotion Demotion, members []Member) bool {
	return findMemberIndex(members, demotion.Node) >= ReplicaCount && p.base.GetNode(demotion.Node).State == NodeActive &&
		findMemberIndex(members[:ReplicaCount], demotion.Successor) >= 0
}

// restoreReplica returns its role to a demoted node that votes again. It deletes
// the demotion instead if that node is lost, draining or full, or would raise the penalty.
func (p *planner) restoreReplica(group Group) bool {
	for demotionIndex, demotion := range group.Demotions {
		if p.isRestorable(demotion, group.Members) {
			if member, _ := group.FindMember(demotion.Node); !p.isVoting(&group, member) {
				continue
			}
			index := findMemberIndex(group.Members, demotion.Successor)
			restoration := p.findMove(group.Members, index, moveFilter{standbys: []NodeID{demotion.Node}})
			if p.isTarget[restoration.target] && restoration.penalty <= p.computePenalty(group.Members) {
				if !restoration.isReversal(&group) && !p.canMoveReplica(&group, index) {
					continue
				}
				// maxIncomingCount does not apply, since the node copies only what it has missed.
				p.startMove(group, restoration)
				return true
			}
		}
		group.Demotions = slices.Concat(group.Demotions[:demotionIndex], group.Demotions[demotionIndex+1:])
		p.editor.SetGroup(group)
		return true
	}
	return false
}

// isReversal reports whether m exchanges group.Leaving with its successor, which keeps the set of shard holders.
func (m move) isReversal(group *Group) bool {
	return m.index == incomingReplicaIndex && m.target == group.Leaving
}
