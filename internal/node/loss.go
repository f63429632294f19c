package node

import (
	"errors"
	"fmt"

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

// checkDiskAgainstLosses wraps ErrLostHistory if the disk is from before a loss, and the node has voted with another state since.
// It must precede the installation of clusterMap, the first one, so that the process serves nothing and keeps the map's backup.
func (n *Node) checkDiskAgainstLosses(clusterMap *placement.Map) error {
	// Damage resets the catch-up generations, but leaves the shards and the manifest's incarnation.
	if commitLog, _ := n.locks.GetLogs(); !n.hasStoredCatchUp() && commitLog.GetPosition().Incarnation == 0 {
		return nil
	}
	reported := n.diskCheck.raiseReported(wire.DiskPosition{})
	for _, watermark := range n.listWatermarks() {
		if watermark.Registration.BootVersion != 0 {
			reported = reported.MergePosition(watermark.Position)
		}
	}
	// Monitors that were restored with all disks have undone the loss.
	reportedCount, diskCount := min(placement.GetRankLossCount(reported[0].Incarnation), clusterMap.CountLosses()), n.getIncarnationLossCount()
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

func (n *Node) getIncarnationLossCount() uint32 {
	commitLog, _ := n.locks.GetLogs()
	return placement.GetRankLossCount(commitLog.GetPosition().Incarnation)
}

// hasUnrecordedLoss reports whether the disk's incarnation is below the range of the last loss in clusterMap.
func (n *Node) hasUnrecordedLoss(clusterMap *placement.Map) bool {
	return placement.GetLossRank(n.getIncarnationLossCount()) < placement.GetLossRank(clusterMap.CountLosses())
}

// recordLoss begins an incarnation for the last loss. A process that has not voted yet does that in its first catch-up.
func (n *Node) recordLoss() {
	n.diskCheck.incarnationLock <- struct{}{}
	defer func() { <-n.diskCheck.incarnationLock }()
	if !n.diskCheck.hasIncarnation.Load() {
		return
	}
	if err := n.beginIncarnationLocked(n.clusterMap.Load().Version); err != nil && n.ctx.Err() == nil {
		n.options.Logger.Warn("cannot record the accepted loss on the disk", "error", err)
	}
}
