package node

import (
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/clock"
	"github.com/pumice-fleetworks/picket/internal/placement"
)

const (
	firstMaintenanceDelay = 5 * time.Millisecond
	maxMaintenanceDelay   = 500 * time.Millisecond
)

// runMaintenance starts a goroutine for each group that a new map obliges the node to merge or to drop.
func (n *Node) runMaintenance() {
	for {
		select {
		case <-n.mapChanged:
		case <-n.ctx.Done():
			return
		}
		if !n.isRegistered.Load() {
			continue
		}
		for index := range n.groups {
			g := &n.groups[index]
			g.mutex.Lock()
			isDue := !g.isBusy && n.planMaintenanceLocked(placement.GroupIndex(index)) != nil
			g.isBusy = g.isBusy || isDue
			g.mutex.Unlock()
			if isDue {
				n.startTask(func() { n.maintainGroup(placement.GroupIndex(index)) })
			}
		}
	}
}

// planMaintenanceLocked returns the work that the current map requires in a group, or nil.
func (n *Node) planMaintenanceLocked(index placement.GroupIndex) func() error {
	g, clusterMap := &n.groups[index], n.clusterMap.Load()
	row := &clusterMap.Groups[index]
	if _, isMember := row.FindMember(n.options.ID); !isMember {
		if row.ChangeGeneration == 0 && (n.locks.GetMergedGeneration(index) > 0 || len(n.locks.ListDatabases(index)) > 0) {
			return func() error { return n.dropGroup(index) }
		}
		return nil
	}
	// After a removal, every remaining member merges, so that each record is on a quorum of the smaller group.
	isRemoval := !slices.ContainsFunc(row.Members, func(member placement.Member) bool { return member.Joined == row.ChangeGeneration })
	if !g.isVoterLocked(row, n.options.ID) || isRemoval && g.mergedGeneration < row.ChangeGeneration {
		return func() error { return n.mergeGroup(clusterMap, row) }
	}
	return nil
}

func (n *Node) maintainGroup(index placement.GroupIndex) {
	g := &n.groups[index]
	for delay := firstMaintenanceDelay; ; {
		g.mutex.Lock()
		work := n.planMaintenanceLocked(index)
		g.isBusy = work != nil
		g.mutex.Unlock()
		if work == nil {
			notify(n.heartbeatRequest)
			return
		}
		if err := work(); err != nil {
			n.options.Logger.Debug("group maintenance will be retried", "group", index, "error", err)
			if clock.Sleep(n.ctx, delay) != nil {
				return
			}
			delay = min(2*delay, maxMaintenanceDelay)
		}
	}
}

// dropGroup deletes the lock objects of a group that the node has left and its successor has merged.
func (n *Node) dropGroup(index placement.GroupIndex) error {
	g := &n.groups[index]
	g.mutex.Lock()
	g.mergedGeneration, g.leases, g.awaitedNodes = 0, nil, nil
	g.mutex.Unlock()
	return n.locks.DropGroup(index)
}
