// Package audit counts the copies of everything that a cluster has committed.
//
// An audit first reads from all nodes what is required: the checkpoints and the ends
// of the logs. Only then does it read the copies, which are written before either,
// so concurrent commits and checkpoints cause no finding. Each stored object is
// listed a fixed number of times, however many nodes there are.
package audit

import (
	"context"
	"maps"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// Result is the outcome of an audit.
type Result struct {
	Report wire.AuditReport
	// Repairs restore the missing copies in the groups whose members have all answered.
	Repairs []Repair
	// EntryCount is the number of list entries that the audit has read, as a measure of its cost.
	EntryCount int
}

// Repair is a request for a node that lacks a copy.
type Repair struct {
	Node    placement.NodeID
	Request wire.RepairGroup
}

// Run audits the nodes that are up. getMap returns the current map, because data moves during an audit.
func Run(ctx context.Context, network transport.Network, getMap func() *placement.Map) Result {
	clusterMap := getMap()
	reader := &inventoryReader{network: network, getMap: getMap, inventories: inventories{}}
	reader.readNodes(ctx, listUpNodes(clusterMap), false)
	allAudits := createGroupAudits(clusterMap, reader.inventories)
	// audits are those with a finding.
	var audits []*groupAudit
	nodes := listUpNodes(getMap())
	for delay := servertiming.FirstRecheckDelay; ; delay *= servertiming.RecheckDelayFactor {
		silentCount := len(reader.silentNodes)
		reader.readNodes(ctx, nodes, true)
		// A home group answers again for the moved records that only the newly silent nodes have listed.
		hasNewSilentNode := len(reader.silentNodes) > silentCount
		current, moved := getMap(), reader.inventories.listMovedLogs()
		rule := placement.NewCopyRule(current)
		audits = slices.DeleteFunc(slices.Clone(allAudits), func(a *groupAudit) bool {
			if a.followMovedTrims(current, moved) || !a.isComplete || hasNewSilentNode {
				a.isComplete = a.countCopies(current, rule, reader.inventories, moved)
			}
			return a.isComplete
		})
		nodes = nil
		for _, repair := range listRepairs(audits) {
			nodes = append(nodes, repair.Node)
			if group := current.Groups[repair.Request.Group]; acceptsTwoCopies(group) {
				// A later trim on one member raises what is required of the others.
				nodes = append(nodes, placement.ListNodes(group.Members)...)
			}
		}
		if len(nodes) == 0 || delay > servertiming.LastRecheckDelay || clock.Sleep(ctx, delay) != nil {
			break
		}
	}
	report := wire.AuditReport{MapVersion: clusterMap.Version, SilentNodes: reader.silentNodes}
	isDamaged := map[wire.NameHash]bool{}
	for _, a := range audits {
		report.Findings = append(report.Findings, a.finding)
		for _, database := range a.damagedDatabases {
			isDamaged[database] = true
		}
	}
	report.DamagedDatabaseCount = uint32(len(isDamaged))
	return Result{Report: report, Repairs: listRepairs(audits), EntryCount: reader.entryCount}
}

func listUpNodes(clusterMap *placement.Map) (nodes []placement.NodeID) {
	for _, node := range clusterMap.Nodes {
		if node.IsUp {
			nodes = append(nodes, node.ID)
		}
	}
	return nodes
}

func listRepairs(audits []*groupAudit) (repairs []Repair) {
	for _, a := range audits {
		for _, node := range slices.Sorted(maps.Keys(a.laggingNodes)) {
			repairs = append(repairs, Repair{node, wire.RepairGroup{Group: a.finding.Group, Databases: a.laggingNodes[node]}})
		}
	}
	return repairs
}
