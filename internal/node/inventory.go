package node

import (
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/node/logstore"
	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// inventoryPageSize is the size in bytes after which a wire.Inventory gets no further group.
const inventoryPageSize = 1 << 20

// getInventory returns once all that it lists is durable.
func (n *Node) getInventory(request *wire.GetInventory) (*wire.Inventory, error) {
	clusterMap, page := n.clusterMap.Load(), &wire.Inventory{}
	var lastSequence wal.Sequence
	page.IsLastPage = n.fillGroupPage(request.FirstGroup, func(index placement.GroupIndex) codec.Value {
		list, sequence := n.getGroupInventory(clusterMap, index, request.ListsCopies)
		page.Groups, lastSequence = append(page.Groups, list), max(lastSequence, sequence)
		return &list
	})
	return page, n.locks.WaitDurable(lastSequence)
}

// fillGroupPage calls addGroup for the stored groups from firstGroup on, until the results fill a page.
func (n *Node) fillGroupPage(firstGroup placement.GroupIndex, addGroup func(placement.GroupIndex) codec.Value) (isLastPage bool) {
	var encoding []byte
	for _, index := range n.listStoredGroups(n.clusterMap.Load()) {
		if len(encoding) >= inventoryPageSize {
			return false
		}
		if index >= firstGroup {
			encoding = codec.AppendValue(encoding, addGroup(index))
		}
	}
	return true
}

// listStoredGroups returns the groups of which the node is a member or still has data, in ascending order.
func (n *Node) listStoredGroups(clusterMap *placement.Map) []placement.GroupIndex {
	indexes := slices.Concat(n.listMemberships(clusterMap), n.repairer.ListStoredGroups(), n.locks.ListGroups())
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

func (n *Node) getGroupInventory(
	clusterMap *placement.Map, index placement.GroupIndex, listsCopies bool,
) (list wire.GroupInventory, lastSequence wal.Sequence) {
	wasVoter := n.isVoter(index)
	for _, database := range n.locks.ListDatabases(index) {
		log := database.SummarizeLog(listsCopies)
		log.IsHome = clusterMap.Layout.GetLockGroup(database.GetName()) == index
		if state := n.getStoredState(index, database.GetName()); log.IsHome && state.Floors.Epoch > 0 {
			log.IsDeleted = state.IsTombstone() || !state.HasHistory()
		}
		list.Logs = append(list.Logs, log)
		if listsCopies {
			lastSequence = max(lastSequence, database.GetSequence())
		} else if checkpoint := readRequiredCheckpoint(database, clusterMap.Layout); log.IsHome && checkpoint.LSN > 0 {
			list.Checkpoints = append(list.Checkpoints, wire.CheckpointSummary{Name: database.GetName(), Checkpoint: checkpoint})
		}
	}
	if listsCopies {
		list.HasUnreadHints = !n.hints.IsLoaded()
		list.Hints, list.Shards = n.hints.ListRanges(index), n.repairer.SummarizeShards(index)
	}
	list.PurgedFloor = n.locks.GetFloors(index).Purged
	// The node may have left the group and dropped its logs meanwhile.
	list.Group, list.IsVoter = index, wasVoter && n.isVoter(index)
	return list, lastSequence
}

func (n *Node) isVoter(index placement.GroupIndex) bool {
	g := &n.groups[index]
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.IsVoter(n.clusterMap.Load().Groups[index], n.options.ID)
}

// readRequiredCheckpoint returns the stored checkpoint, or the one that the commit of a bulk load implies.
func readRequiredCheckpoint(database *logstore.Database, layout placement.Layout) wire.Checkpoint {
	_, checkpoint, last := database.GetState()
	commitLSN := checkpoint.GetBulkLoadCommitLSN()
	if checkpoint.Size > 0 || last.LSN < commitLSN {
		return checkpoint
	}
	page, err := database.ReadLog(commitLSN, commitLSN, true)
	if err != nil {
		return checkpoint // The node has left the group, or is stopping.
	}
	for _, entry := range page.Entries {
		// The checksum identifies the payload without a read from the disk.
		entry.Record.RestoreBulkLoadCommit()
		if implied := page.Checkpoint.FindBulkLoad(layout, entry.Record); implied != nil {
			return *implied
		}
	}
	return page.Checkpoint
}

// startRepair makes the node copy what an audit has found it to lack.
func (n *Node) startRepair(request *wire.RepairGroup) error {
	if int(request.Group) >= len(n.groups) {
		return fmt.Errorf("%w: group %d of %d", wire.StatusInvalid, request.Group, len(n.groups))
	}
	n.repairer.RequestComparison(request.Group)
	if len(request.Databases) > 0 {
		g := &n.groups[request.Group]
		g.mutex.Lock()
		g.incompleteLogs = request.Databases
		g.mutex.Unlock()
		n.startMaintenance(request.Group, true)
	}
	return nil
}

// takeIncompleteLogs returns a predicate for the databases of the group's latest wire.RepairGroup, and forgets them.
func (n *Node) takeIncompleteLogs(index placement.GroupIndex) (isIncomplete func(name string) bool) {
	g := &n.groups[index]
	g.mutex.Lock()
	defer g.mutex.Unlock()
	databases := g.incompleteLogs
	g.incompleteLogs = nil
	return func(name string) bool {
		_, isFound := slices.BinarySearch(databases, wire.HashName(name))
		return isFound
	}
}
