package node

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Owners reuse the LSNs of lost commits once a search has found no trace of those. A disk that the search has not seen
// must therefore never serve again. Incarnations have a range for each loss, as epochs do, so a wire.DiskPosition
// names the last loss after which a disk has been in use.

// ErrLostHistory is the fatal error of a process whose disk may have commits that the cluster has given up.
var ErrLostHistory = errors.New("the data directory may have lost commits, which would replace newer ones")

// checkRetirement wraps ErrLostHistory if the row self, which may be nil, is that of a retired node.
func checkRetirement(self *placement.Node) error {
	if !self.IsRetired() {
		return nil
	}
	return fmt.Errorf("%w: %s was drained and stopped after `picket node abandon` or `accept-old-disk`; disable its service, or add its machine as a new node with an empty directory",
		ErrLostHistory, self.ID.GetName())
}

// An empty file at replacementPath says that the directory was empty after a loss, and that the node's earlier disk is not given up yet.
const replacementPath = "replacement"

// lossCheck is the state of the comparison between the disk and the cluster's losses.
type lossCheck struct {
	// awaitsEarlierDisk is set while replacementPath exists. The node then votes, but it neither records the loss nor answers a search.
	// So no owner reuses an LSN, and the earlier disk can return, as it does after a start without the volume.
	awaitsEarlierDisk atomic.Bool
}

// checkDiskAgainstLosses wraps ErrLostHistory if the disk is from before a loss, and the node has voted with another state since.
// It must precede the installation of clusterMap, the first one, so that the process serves nothing and keeps the map's backup.
func (n *Node) checkDiskAgainstLosses(clusterMap *placement.Map) error {
	names, err := n.options.FileSystem.ListDirectory(".")
	if err != nil {
		return err
	}
	n.lossCheck.awaitsEarlierDisk.Store(slices.Contains(names, replacementPath))
	// Damage resets the catch-up generations, but leaves the shards and the manifest's incarnation.
	if commitLog, _ := n.locks.GetLogs(); !n.hasStoredCatchUp() && commitLog.GetPosition().Incarnation == 0 {
		if n.mapBackup != nil {
			return nil
		}
		return n.markReplacement(clusterMap)
	}
	// Monitors that were restored with all disks have undone the loss.
	reportedCount, diskCount := min(n.getReportedLossCount(), clusterMap.CountLosses()), n.getIncarnationLossCount()
	if n.mapBackup != nil {
		// Release 0.2.0 numbers its incarnations without regard to losses.
		diskCount = max(diskCount, n.mapBackup.CountLosses())
	}
	if diskCount >= reportedCount {
		return nil
	}
	return fmt.Errorf("%w: it is from before a `picket node abandon` or `accept-old-disk`, and %s has run on a different or later disk since; start the node on that disk, or on an empty directory",
		ErrLostHistory, n.options.ID.GetName())
}

// markReplacement creates replacementPath in an empty directory, if the search after the last loss may still need the node's earlier disk.
func (n *Node) markReplacement(clusterMap *placement.Map) error {
	self := clusterMap.GetNode(n.options.ID)
	if self == nil || !self.IsInitialized || max(self.AbandonedLossCount, n.getReportedLossCount()) >= clusterMap.CountLosses() ||
		!slices.ContainsFunc(clusterMap.Groups, (*placement.Group).NeedsFullSearch) {
		return nil
	}
	n.options.Logger.Warn("the data directory is empty after an accepted loss; first opens wait while a damaged database may need this node's earlier disk")
	n.lossCheck.awaitsEarlierDisk.Store(true)
	return replaceFile(n.options.FileSystem, replacementPath, nil)
}

// getReportedLossCount returns the last loss after which the node is known to have voted, on any disk.
func (n *Node) getReportedLossCount() uint32 {
	reported := n.diskCheck.raiseReported(wire.DiskPosition{})
	for _, watermark := range n.listWatermarks() {
		if watermark.Registration.BootVersion != 0 {
			reported = reported.MergePosition(watermark.Position)
		}
	}
	return placement.GetRankLossCount(reported[0].Incarnation)
}

func (n *Node) getIncarnationLossCount() uint32 {
	commitLog, _ := n.locks.GetLogs()
	return placement.GetRankLossCount(commitLog.GetPosition().Incarnation)
}

// keepsEarlierDisk reports whether the node's earlier disk must still pass checkDiskAgainstLosses.
func (n *Node) keepsEarlierDisk(clusterMap *placement.Map) bool {
	self := clusterMap.GetNode(n.options.ID)
	return n.lossCheck.awaitsEarlierDisk.Load() && self != nil && self.AbandonedLossCount < clusterMap.CountLosses()
}

// getRecordableLossCount returns the loss in whose range a new incarnation must at least be.
func (n *Node) getRecordableLossCount(clusterMap *placement.Map) uint32 {
	if n.keepsEarlierDisk(clusterMap) {
		return 0
	}
	return clusterMap.CountLosses()
}

// hasUnrecordedLoss reports whether the disk's incarnation is below the range of getRecordableLossCount.
func (n *Node) hasUnrecordedLoss(clusterMap *placement.Map) bool {
	return placement.GetLossRank(n.getIncarnationLossCount()) < placement.GetLossRank(n.getRecordableLossCount(clusterMap))
}

// recordLoss begins an incarnation for the last loss. A process that has not voted yet does that in its first catch-up.
func (n *Node) recordLoss() {
	n.diskCheck.incarnationLock <- struct{}{}
	defer func() { <-n.diskCheck.incarnationLock }()
	clusterMap := n.clusterMap.Load()
	if n.keepsEarlierDisk(clusterMap) {
		return
	}
	var err error
	if n.diskCheck.hasIncarnation.Load() {
		err = n.beginIncarnationLocked(clusterMap.Version)
	}
	if err == nil && n.lossCheck.awaitsEarlierDisk.Swap(false) {
		channels.Notify(n.heartbeatRequest)
		err = errors.Join(n.options.FileSystem.RemoveFile(replacementPath), n.options.FileSystem.SyncDirectory("."))
	}
	if err != nil && n.ctx.Err() == nil {
		n.options.Logger.Warn("cannot record the accepted loss on the disk", "error", err)
	}
}
