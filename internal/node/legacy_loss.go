package node

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// legacyProtocolVersion is the highest one of release 0.2.1.
const legacyProtocolVersion wire.ProtocolVersion = 3

// hasReplacementFile returns wire.DiskSurvey.AwaitsEarlierDisk.
func (n *Node) hasReplacementFile() (bool, error) {
	names, err := n.options.FileSystem.ListDirectory(".")
	return slices.Contains(names, "replacement"), err
}

// checkLegacyLosses wraps ErrLostHistory if release 0.2.1 has given up the disk. clusterMap is the process's first map.
// The recovery that follows the upgrade would otherwise take the disk for the node's current one.
func (n *Node) checkLegacyLosses(clusterMap *placement.Map) error {
	self := clusterMap.GetNode(n.options.ID)
	if self.IsRetired() {
		return fmt.Errorf("%w: %s was drained and stopped after `picket node abandon` or `accept-old-disk`; disable its service, or add its machine as a new node with an empty directory",
			ErrLostHistory, self.ID.GetName())
	}
	commitLog, chunkLog := n.locks.GetLogs()
	incarnation := cmp.Or(commitLog.GetPosition().Incarnation, chunkLog.GetPosition().Incarnation)
	if self == nil || !clusterMap.HasLegacyLoss() || incarnation == 0 && n.mapBackup == nil {
		return nil
	}
	diskLossCount := placement.GetRankLossCount(incarnation)
	if n.mapBackup != nil {
		diskLossCount = max(diskLossCount, n.mapBackup.CountLosses())
	}
	reportedLossCount := placement.GetRankLossCount(n.disk.GetReportedPosition()[0].Incarnation)
	hasMissedLoss := reportedLossCount != self.UndoneLossCount && diskLossCount < min(reportedLossCount, clusterMap.CountLosses())
	if hasMissedLoss || incarnation > 0 && incarnation < self.MinDiskIncarnation {
		return fmt.Errorf("%w: %s has run on a later disk since a `picket node abandon` or `accept-old-disk`; start the node on that disk, or on an empty directory",
			ErrLostHistory, self.ID.GetName())
	}
	return nil
}

// checkClientVersion refuses a client of release 0.2.1 after a recovery. It would keep its lease, and ignore the required LSNs.
func checkClientVersion(clusterMap *placement.Map, peer *transport.Peer) error {
	if clusterMap.GetLossVersion() > 0 && peer.ProtocolVersion == legacyProtocolVersion {
		return fmt.Errorf("%w: the cluster has had a `picket node abandon` or `accept-old-disk`, after which clients need release 0.3.0 or later", wire.StatusDenied)
	}
	return nil
}
