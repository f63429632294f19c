package node

import (
	"errors"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
)

const (
	// A group's maintenance logs a warning once it has failed for firstWarningDelay, and then once per groupWarningInterval.
	// Earlier failures are routine: after a restart the sources first have to fetch the new map.
	firstWarningDelay    = 3 * time.Second
	groupWarningInterval = 10 * time.Minute
	// nodeWarningInterval separates the warnings of different groups, which mostly have the same cause.
	nodeWarningInterval = 5 * time.Second
)

// runMaintenance starts a goroutine for each group that a new map obliges the node to catch up in or to drop.
func (n *Node) runMaintenance() {
	for visitedVersion := uint64(0); ; {
		select {
		case <-n.mapChanged:
		case <-n.ctx.Done():
			return
		}
		if !n.isRegistered.Load() {
			continue
		}
		clusterMap := n.clusterMap.Load()
		for _, row := range clusterMap.Groups {
			if row.Generation > visitedVersion {
				n.startMaintenance(row.Index, false)
			}
		}
		visitedVersion = clusterMap.Version
	}
}

// startMaintenance starts the group's one maintenance goroutine if there is work for it.
func (n *Node) startMaintenance(index placement.GroupIndex, requestsAntiEntropy bool) {
	if !n.isRegistered.Load() || n.isTrial {
		return
	}
	g := &n.groups[index]
	g.mutex.Lock()
	g.isAntiEntropyDue = g.isAntiEntropyDue || requestsAntiEntropy
	isDue := !g.isBusy && n.planMaintenanceLocked(index) != nil
	g.isBusy = g.isBusy || isDue
	g.mutex.Unlock()
	if isDue {
		n.startTask(func() { n.maintainGroup(index) })
	}
}

// planMaintenanceLocked returns the work that the current map requires in a group, or nil.
func (n *Node) planMaintenanceLocked(index placement.GroupIndex) func() error {
	g, clusterMap := &n.groups[index], n.clusterMap.Load()
	row := clusterMap.Groups[index]
	if _, isMember := row.FindMember(n.options.ID); !isMember {
		if row.ChangeGeneration == 0 && (n.locks.GetCatchUpGeneration(index) > 0 || len(n.locks.ListDatabases(index)) > 0) {
			return func() error { return n.dropGroup(clusterMap, row) }
		}
		return nil
	}
	if g.CatchUpGeneration < clusterMap.GetNode(n.options.ID).OldDisk.Version {
		g.CatchUpGeneration = 0 // The disk was found to be old after that catch-up.
	}
	if work := n.planMergeLocked(clusterMap, row); work != nil {
		return work
	}
	if g.NeedsCatchUp(row, n.options.ID) {
		// The catch-up after a removal can wait indefinitely for a lost disk. The voters restore the copies of their logs meanwhile.
		runsAntiEntropy := g.IsVoter(row, n.options.ID) && g.isAntiEntropyDue
		return func() error {
			err := n.catchUpGroup(clusterMap, row)
			if err != nil && runsAntiEntropy {
				err = errors.Join(err, n.runAntiEntropyPass(clusterMap, index))
			}
			return err
		}
	}
	if g.isAntiEntropyDue {
		return func() error { return n.runAntiEntropyPass(clusterMap, index) }
	}
	return nil
}

func (n *Node) maintainGroup(index placement.GroupIndex) {
	g := &n.groups[index]
	warningTime := time.Now().Add(firstWarningDelay)
	var err error
	for delay := servertiming.FirstMaintenanceDelay; ; {
		g.mutex.Lock()
		work := n.planMaintenanceLocked(index)
		g.isBusy, g.isAntiEntropyDue = work != nil, false
		g.mutex.Unlock()
		// A failed anti-entropy pass is not repeated, so its warning cannot wait.
		if err != nil && (work == nil || time.Now().After(warningTime)) && n.warningLimiter.Allow() {
			n.options.Logger.Warn("cannot catch up in the group", "group", index, "error", err)
			warningTime = time.Now().Add(groupWarningInterval)
		}
		if work == nil {
			return
		}
		if err = work(); err != nil {
			n.options.Logger.Debug("group maintenance failed", "group", index, "error", err)
			if clock.Sleep(n.ctx, delay) != nil {
				return
			}
			delay = min(2*delay, servertiming.MaxMaintenanceDelay)
		}
	}
}
