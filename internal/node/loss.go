package node

import (
	"cmp"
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

const shardDirectory = "shards"

// An empty file at replacementPath says that the directory has replaced another, which a loss must not give up yet.
const replacementPath = "replacement"

// lossCheck is the state of the comparison between the disk and the cluster's losses.
type lossCheck struct {
	// awaitsEarlierDisk is set while replacementPath exists. The node then votes, but it neither records the loss nor answers a search.
	// So no owner reuses an LSN, and the earlier disk can return, as it does after a start without the volume.
	awaitsEarlierDisk atomic.Bool
	// isDiskUsed says that an earlier process has used the directory.
	isDiskUsed atomic.Bool
	// registeredLossCount is the number of losses in the map that has registered this process.
	registeredLossCount atomic.Uint32
	// isBackupDelayed says that mayBeRefused may have prevented the last backup of the map.
	isBackupDelayed atomic.Bool
}

// checkDiskAgainstLosses wraps ErrLostHistory if the disk is from before a loss, and the node has voted with another state since.
// It must precede the installation of clusterMap, the first one, so that the process serves nothing and keeps the map's backup.
func (n *Node) checkDiskAgainstLosses(clusterMap *placement.Map) error {
	names, err := n.options.FileSystem.ListDirectory(".")
	if err != nil {
		return err
	}
	n.lossCheck.awaitsEarlierDisk.Store(slices.Contains(names, replacementPath))
	// Damage can remove every catch-up generation and incarnation, and leave the shards and hints.
	if n.hasStoredCatchUp() || n.getIncarnation() > 0 || slices.Contains(names, shardDirectory) || slices.Contains(names, hintDirectory) {
		n.lossCheck.isDiskUsed.Store(true)
		return cmp.Or(n.checkLossCount(clusterMap.GetNode(n.options.ID), clusterMap.CountLosses()), n.checkReplacement(clusterMap.GetNode(n.options.ID)))
	}
	if n.mapBackup != nil {
		return nil
	}
	if err := n.markReplacement(clusterMap); err != nil || clusterMap.CountLosses() == 0 {
		return err
	}
	// Until the first catch-up, only the backup shows that the shards of this directory are from after the loss.
	return replaceFile(n.options.FileSystem, mapBackupPath, clusterMap.EncodeUpdate(0))
}

// recheckDiskAgainstLosses must precede the installation of each update from the monitors. Restored monitors may have
// omitted a loss from the first map, and learn the node's reported position from its witnesses only before they register it.
func (n *Node) recheckDiskAgainstLosses(update *placement.Update) error {
	clusterMap := n.clusterMap.Load()
	if clusterMap == nil {
		return nil
	}
	self, lossCount := clusterMap.GetNode(n.options.ID), n.getCheckedLossCount(clusterMap)
	if index := slices.IndexFunc(update.Nodes, func(row placement.Node) bool { return row.ID == n.options.ID }); index >= 0 && update.Version > clusterMap.Version {
		self = &update.Nodes[index]
	}
	if !n.isRegistered.Load() {
		for _, group := range update.Groups {
			lossCount = max(lossCount, group.LossCount)
		}
	}
	return n.checkLossCount(self, lossCount)
}

// checkShardReads fails until the registration, because recheckDiskAgainstLosses may still refuse the disk.
func (n *Node) checkShardReads() error {
	if n.isRegistered.Load() || !n.lossCheck.isDiskUsed.Load() {
		return nil
	}
	return fmt.Errorf("%w: the monitors have not registered its process yet", wire.StatusNotReady)
}

// getCheckedLossCount returns the losses that precede this process's registration. The search after a later one sees this disk.
func (n *Node) getCheckedLossCount(clusterMap *placement.Map) uint32 {
	if !n.isRegistered.Load() {
		return clusterMap.CountLosses()
	}
	return n.lossCheck.registeredLossCount.Load()
}

// getDiskLossCount returns the last loss after which the disk is known to have been in use.
func (n *Node) getDiskLossCount() uint32 {
	count := placement.GetRankLossCount(n.getIncarnation())
	if n.mapBackup != nil {
		// Release 0.2.0 numbers its incarnations without regard to losses.
		count = max(count, n.mapBackup.CountLosses())
	}
	return count
}

// mayBeRefused reports whether checkLossCount can still fail for a loss of clusterMap, in this process or a later one.
// A backup of clusterMap would let the disk pass, also after the search has seen another disk in its place.
func (n *Node) mayBeRefused(clusterMap *placement.Map) bool {
	return n.lossCheck.isDiskUsed.Load() && !n.diskCheck.hasIncarnation.Load() && n.getDiskLossCount() < clusterMap.CountLosses()
}

// checkLossCount wraps ErrLostHistory if the node has voted after one of the first lossCount losses, and this disk has not. Its row self may be nil.
func (n *Node) checkLossCount(self *placement.Node, lossCount uint32) error {
	// Monitors that were restored with all disks have undone the loss. This process may begin an incarnation, so the disk is read second.
	reportedCount := n.getReportedLossCount()
	if !n.lossCheck.isDiskUsed.Load() || self != nil && reportedCount == self.UndoneLossCount || n.getDiskLossCount() >= min(reportedCount, lossCount) {
		return nil
	}
	return fmt.Errorf("%w: it is from before a `picket node abandon` or `accept-old-disk`, and %s has run on a different or later disk since; start the node on that disk, or on an empty directory",
		ErrLostHistory, n.options.ID.GetName())
}

// checkReplacement wraps ErrLostHistory if the row self, which may be nil, says that a later disk has stood for this one in a search.
func (n *Node) checkReplacement(self *placement.Node) error {
	if incarnation := n.getIncarnation(); self == nil || incarnation == 0 || incarnation >= self.MinDiskIncarnation {
		return nil
	}
	return fmt.Errorf("%w: %s has run on a later disk during the search that followed a `picket node abandon` or `accept-old-disk`; start the node on that disk, or on an empty directory",
		ErrLostHistory, n.options.ID.GetName())
}

// markReplacement creates replacementPath in an empty directory, if the node has had another.
func (n *Node) markReplacement(clusterMap *placement.Map) error {
	if self := clusterMap.GetNode(n.options.ID); self == nil || !self.IsInitialized {
		return nil
	}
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

// getIncarnation returns that of the commit log, or of the chunk log if the commit log has lost its manifest.
func (n *Node) getIncarnation() uint64 {
	commitLog, chunkLog := n.locks.GetLogs()
	return cmp.Or(commitLog.GetPosition().Incarnation, chunkLog.GetPosition().Incarnation)
}

// keepsEarlierDisk reports whether the node's earlier disk must still pass checkDiskAgainstLosses.
func (n *Node) keepsEarlierDisk(clusterMap *placement.Map) bool {
	self := clusterMap.GetNode(n.options.ID)
	if !n.lossCheck.awaitsEarlierDisk.Load() || self == nil || self.ReplacementBootID == n.bootID {
		return false
	}
	if !n.diskCheck.hasIncarnation.Load() {
		return true // Without an incarnation, only placement.Node.MinDiskIncarnation can refuse that disk.
	}
	if clusterMap.HasUnsearchedGroup() {
		// An operator may have abandoned that disk while the node was down.
		return self.AbandonedLossCount < clusterMap.CountLosses() || n.getReportedLossCount() >= self.AbandonedLossCount
	}
	// A loss may follow while a group waits.
	return slices.ContainsFunc(n.listMemberships(clusterMap), func(index placement.GroupIndex) bool { return n.locks.GetCatchUpGeneration(index) == 0 })
}

// endReplacementIfDue starts the removal of replacementPath once the earlier disk is given up.
func (n *Node) endReplacementIfDue() {
	if clusterMap := n.getRegisteredMap(); clusterMap != nil && n.lossCheck.awaitsEarlierDisk.Load() && !n.keepsEarlierDisk(clusterMap) {
		n.startTask(n.recordLoss)
	}
}

// getRecordableLossCount returns the loss in whose range a new incarnation must at least be.
func (n *Node) getRecordableLossCount(clusterMap *placement.Map) uint32 {
	if n.keepsEarlierDisk(clusterMap) && clusterMap.HasUnsearchedGroup() {
		return 0
	}
	return clusterMap.CountLosses()
}

// hasUnrecordedLoss reports whether the disk's incarnation is below the range of getRecordableLossCount.
func (n *Node) hasUnrecordedLoss(clusterMap *placement.Map) bool {
	return placement.GetLossRank(placement.GetRankLossCount(n.getIncarnation())) < placement.GetLossRank(n.getRecordableLossCount(clusterMap))
}

// recordLoss begins an incarnation for the last loss. A process that has not voted yet does that in its first catch-up.
// It then removes replacementPath, unless keepsEarlierDisk.
func (n *Node) recordLoss() {
	n.diskCheck.incarnationLock <- struct{}{}
	defer func() { <-n.diskCheck.incarnationLock }()
	clusterMap := n.clusterMap.Load()
	keepsEarlierDisk := n.keepsEarlierDisk(clusterMap)
	var err error
	if n.diskCheck.hasIncarnation.Load() && n.hasUnrecordedLoss(clusterMap) {
		err = n.beginIncarnationLocked(clusterMap.Version)
	}
	if err == nil && !keepsEarlierDisk && n.lossCheck.awaitsEarlierDisk.Swap(false) {
		channels.Notify(n.heartbeatRequest)
		err = errors.Join(n.options.FileSystem.RemoveFile(replacementPath), n.options.FileSystem.SyncDirectory("."))
	}
	if err != nil && n.ctx.Err() == nil {
		n.options.Logger.Warn("cannot record the accepted loss on the disk", "error", err)
	}
}
