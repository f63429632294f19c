// Package recovery lets a cluster continue after it has lost more disks than its groups tolerate.
//
// A recovery can take a database's epochs and LSNs back, and later owners reuse them. These invariants keep two
// histories from combining:
//
//  1. Every disk that serves after the commit was surveyed by the committed attempt, or was empty at some later time.
//  2. No owner whose lock or log was in an affected group writes after that survey.
//  3. The home group of each database stores the highest LSN that the survey proves to be committed. A log that ends
//     below it is damaged, and accepts no record but a deletion beyond it.
//  4. An attempt stores only what is true without its commit, so it can abort at any step.
package recovery

import (
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// toleratedDiskCount is the number of unreliable disks with which a group continues without a recovery.
const toleratedDiskCount = 1

// surveys has all pages of the answer of each node that has answered.
type surveys map[placement.NodeID]*wire.DiskSurvey

// getGroup returns an empty survey if the node is absent or has nothing in the group.
func (s surveys) getGroup(node placement.NodeID, index placement.GroupIndex) *wire.GroupSurvey {
	if disk := s[node]; disk != nil {
		compareGroup := func(group wire.GroupSurvey, index placement.GroupIndex) int { return int(group.Group) - int(index) }
		if offset, isFound := slices.BinarySearchFunc(disk.Groups, index, compareGroup); isFound {
			return &disk.Groups[offset]
		}
	}
	return &wire.GroupSurvey{Group: index}
}

// plan is the scope of one attempt. Its lists are in ascending order.
type plan struct {
	// participants include a majority of every group, so that absentNodes cannot serve a client by themselves.
	participants []placement.NodeID
	// absentNodes are the other nodes that have had a disk.
	absentNodes    []placement.NodeID
	affectedGroups []placement.GroupIndex
	// formerHolders have logs of affectedGroups. With them, the merge reads every surveyed log of those groups.
	formerHolders []wire.FormerHolder
}

// createPlan wraps wire.StatusInvalid if the operator must start or name further nodes.
func createPlan(clusterMap *placement.Map, request *wire.Recover, disks surveys) (*plan, error) {
	p := &plan{}
	var unexpectedNodes []placement.NodeID
	for _, node := range clusterMap.Nodes {
		if disks[node.ID] != nil {
			p.participants = append(p.participants, node.ID)
		} else if node.IsInitialized && !node.IsGivenUp() {
			p.absentNodes = append(p.absentNodes, node.ID)
			if !slices.Contains(request.AbandonedNodes, node.ID) {
				unexpectedNodes = append(unexpectedNodes, node.ID)
			}
		}
	}
	if len(unexpectedNodes) > 0 {
		return nil, fmt.Errorf("%w: no answer from %s; start each of these nodes, or give up its disk by naming it after `abandon` or `accept-old-disk --abandon`",
			wire.StatusInvalid, placement.JoinNodeNames(unexpectedNodes))
	}
	for _, group := range clusterMap.Groups {
		absentMembers := slices.DeleteFunc(placement.ListNodes(group.Members), func(node placement.NodeID) bool { return disks[node] != nil })
		if missingCount := group.CountMajority() - len(group.Members) + len(absentMembers); missingCount > 0 {
			return nil, fmt.Errorf("%w: group %d has no running majority; start at least %d of %s, on empty directories if their disks are gone",
				wire.StatusInvalid, group.Index, missingCount, placement.JoinNodeNames(absentMembers))
		}
		if countUnreliableDisks(group, request.OldNodes, disks) > toleratedDiskCount {
			p.affectedGroups = append(p.affectedGroups, group.Index)
		}
	}
	isBlocked := func(index placement.GroupIndex) bool { return isGroupBlocked(clusterMap.Groups[index], disks) }
	if len(request.OldNodes) == 0 && !slices.ContainsFunc(p.affectedGroups, isBlocked) {
		p.affectedGroups = nil // Repair replaces the disks, and no connection has to fail.
	}
	earlierNodes := slices.DeleteFunc(slices.Clone(p.participants), func(node placement.NodeID) bool { return disks[node].IsUpgraded })
	if (len(p.affectedGroups) > 0 || clusterMap.HasLegacyLoss()) && len(earlierNodes) > 0 {
		return nil, fmt.Errorf("%w: release 0.3.0 would omit logs and damage from a recovery; upgrade %s first", wire.StatusInvalid, placement.JoinNodeNames(earlierNodes))
	}
	p.addFormerHolders(clusterMap, disks)
	return p, nil
}

func (p *plan) addFormerHolders(clusterMap *placement.Map, disks surveys) {
	for _, index := range p.affectedGroups {
		holders := clusterMap.Groups[index].ListLogHolders()
		for _, node := range p.participants {
			if len(disks.getGroup(node, index).Logs) > 0 && !slices.Contains(holders, node) {
				p.formerHolders = append(p.formerHolders, wire.FormerHolder{Group: index, Node: node})
			}
		}
	}
}

// countUnreliableDisks includes the former members of an unfinished change, which can have the only copy of a commit.
// A member that waits counts too, because nothing proves that its disk is current.
func countUnreliableDisks(group *placement.Group, oldNodes []placement.NodeID, disks surveys) (count int) {
	for _, node := range group.ListLogHolders() {
		if survey := disks.getGroup(node, group.Index); !survey.IsSource || survey.IsWaiting || slices.Contains(oldNodes, node) {
			count++
		}
	}
	return count
}

// isGroupBlocked reports whether a member has failed to catch up, or is bound to.
func isGroupBlocked(group *placement.Group, disks surveys) bool {
	sourceCount := 0
	for _, node := range group.ListLogHolders() {
		if survey := disks.getGroup(node, group.Index); survey.IsWaiting {
			return true
		} else if survey.IsSource {
			sourceCount++
		}
	}
	return sourceCount < group.CountMajority()
}

func (p *plan) isAffected(index placement.GroupIndex) bool {
	_, isFound := slices.BinarySearch(p.affectedGroups, index)
	return isFound
}

// fenceOwners fails the leases with a lock or a log in an affected group. It raises every generation,
// so that such an owner must fetch the map before it writes to a shard in any other group.
func (p *plan) fenceOwners(editor *placement.Editor, editGroup func(*placement.Group)) {
	settings := editor.GetMap().Settings
	editor.SetSettings(settings) // The map now has the new version.
	for _, row := range editor.GetMap().Groups {
		group := *row
		if p.isAffected(group.Index) {
			group.LossVersion, settings.LossVersion = editor.GetMap().Version, editor.GetMap().Version
			group.IsNewMemberPassive = false // The recovery waits for votes while the planner ends no change.
		}
		editGroup(&group)
		editor.SetGroup(group)
	}
	editor.SetSettings(settings)
}

// beginRecovery also ends the registrations of the absent nodes, so that nobody copies from one that still runs.
func (p *plan) beginRecovery(editor *placement.Editor) {
	p.fenceOwners(editor, func(*placement.Group) {})
	p.registerAbsentNodes(editor, placement.DeregisteredBootID)
}

// commitRecovery lets the members vote that have merged their logs at generation. It fences the clients
// again: one that waits for an affected log group may have read its lock object before that had the required LSN.
func (p *plan) commitRecovery(editor *placement.Editor, generation, recoveryID uint64) {
	p.fenceOwners(editor, func(group *placement.Group) {
		if group.IsLossMigrated = group.LossCount > 0; p.isAffected(group.Index) {
			group.RecoveredGeneration = generation
		}
	})
	p.registerAbsentNodes(editor, placement.GivenUpBootID)
	editor.AppendRecoveryTimeline(recoveryID)
}

func (p *plan) registerAbsentNodes(editor *placement.Editor, bootID uint64) {
	for _, node := range p.absentNodes {
		row := *editor.GetMap().GetNode(node)
		row.IsUp, row.BootID, row.BootVersion, row.Predecessor = false, bootID, editor.GetMap().Version, placement.Registration{}
		editor.SetNode(row)
	}
}

// checkSameProcesses returns an error if a node may run on another disk in current than in earlier, or has found its disk old since.
func checkSameProcesses(earlier, current *placement.Map) error {
	for _, node := range current.Nodes {
		previous := earlier.GetNode(node.ID)
		if node.IsInitialized && (previous == nil || previous.GetRegistration() != node.GetRegistration() || previous.OldDisk != node.OldDisk) {
			return fmt.Errorf("%s has started, or has found its disk old", node.ID.GetName())
		}
	}
	return nil
}
