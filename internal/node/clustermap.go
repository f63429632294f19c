package node

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// memberships lists the groups of which the node is a member in one map version.
type memberships struct {
	mapVersion uint64
	indexes    []placement.GroupIndex
}

// listMemberships returns the node's groups in ascending order. The caller must not change the result.
func (n *Node) listMemberships(clusterMap *placement.Map) []placement.GroupIndex {
	if cached := n.memberships.Load(); cached != nil && cached.mapVersion == clusterMap.Version {
		return cached.indexes
	}
	var indexes []placement.GroupIndex
	for _, row := range clusterMap.Groups {
		if _, isMember := row.FindMember(n.options.ID); isMember {
			indexes = append(indexes, row.Index)
		}
	}
	n.memberships.Store(&memberships{clusterMap.Version, indexes})
	return indexes
}

// handleMonitorUpdate takes the answer to a heartbeat.
func (n *Node) handleMonitorUpdate(reply *wire.MapUpdate) (err error) {
	switch {
	case n.clusterMap.Load() == nil:
		err = n.installFirstMap(reply)
	case reply.Update.Layout == placement.Layout{}:
		reply.Update = placement.Update{} // The leader is too busy to send one.
	default:
		err = n.disk.FollowMonitors(reply.Update.GetHistory())
	}
	if err != nil {
		return err
	}
	n.disk.SetKey(reply.HistoryKey)
	// The check of the disk precedes the map that registers this process.
	n.handleDiskRecords(reply.Disks)
	if err := n.installMap(&reply.Update); err != nil || n.isInitialized.Load() {
		return err
	}
	return n.initializeDisk()
}

func (n *Node) installFirstMap(reply *wire.MapUpdate) error {
	clusterMap, err := n.mapBackup.ApplyServerUpdate(&reply.Update)
	if err != nil || clusterMap == nil {
		return fmt.Errorf("first cluster map, version %d: %w", reply.Update.Version, err)
	}
	if err := n.disk.Join(&clusterMap.History); err != nil {
		return err
	}
	n.handleDiskRecords(reply.Disks)
	if err := cmp.Or(n.checkLegacyLosses(clusterMap), n.checkDiskSize(clusterMap.GetNode(n.options.ID))); err != nil {
		return err
	}
	if err := n.openShards(clusterMap.Layout); err != nil {
		return err
	}
	if self := clusterMap.GetNode(n.options.ID); self != nil {
		n.disk.ExtendWatermark(self)
	}
	n.shards.SetMemorySize(n.getMemoryShare(clusterMap))
	if n.isTrial {
		n.disk.StartChecks(n.shards)
		n.clusterMap.Store(clusterMap)
		n.startTask(n.runTrial)
		return nil
	}
	recovered := n.startShardRecovery()
	n.disk.StartChecks(n.shards)
	n.clusterMap.Store(clusterMap)
	n.startTask(func() { n.runRepairs(recovered) })
	n.startTask(n.loadHints)
	n.startTask(n.runAntiEntropy)
	return nil
}

// initializeDisk makes a node that has never voted a catch-up source for its
// initial groups: it equals a member that has missed every message. The monitors
// record that before the node votes, so that a later empty disk counts as lost data.
func (n *Node) initializeDisk() error {
	clusterMap := n.clusterMap.Load()
	self := clusterMap.GetNode(n.options.ID)
	if self == nil || n.awaitsPredecessor(self) {
		return nil
	}
	n.isFirstProcess.Store(!self.IsInitialized)
	var sequence wal.Sequence
	for _, row := range clusterMap.Groups {
		if member, _ := row.FindMember(self.ID); !self.IsInitialized && member.Joined == placement.InitialVersion {
			n.disk.AllowWrites()
			var err error
			if sequence, err = n.setCatchUpGeneration(row.Index, placement.InitialVersion); err != nil {
				return err
			}
		}
	}
	if err := n.locks.WaitDurable(sequence); err != nil {
		return err
	}
	n.isInitialized.Store(true)
	channels.Notify(n.heartbeatRequest)
	return nil
}

// installMap advances the cluster map, which must not be nil.
func (n *Node) installMap(update *placement.Update) error {
	if err := n.disk.AdoptHistory(update.GetHistory()); err != nil || update.Version <= n.clusterMap.Load().Version {
		return err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	clusterMap, err := n.clusterMap.Load().ApplyServerUpdate(update)
	if err != nil {
		return err
	}
	self := clusterMap.GetNode(n.options.ID)
	if err := n.prepareRegistration(self); err != nil {
		n.options.OnFatalError(err)
		return err
	}
	n.clusterMap.Store(clusterMap)
	if self != nil && self.BootID == n.bootID && !n.isRegistered.Load() {
		n.disk.RecordRegistration(self)
		n.registrationTime.Store(new(time.Now()))
		n.isRegistered.Store(true)
	}
	channels.Notify(n.mapChanged)
	channels.Notify(n.mapBackupRequest)
	n.repairer.NotifyMapChanged()
	n.shards.SetMemorySize(n.getMemoryShare(clusterMap))
	return nil
}

// getRegisteredMap returns the cluster map, or nil until it has the generations that this process's start has raised.
func (n *Node) getRegisteredMap() *placement.Map {
	if !n.isRegistered.Load() {
		return nil
	}
	return n.clusterMap.Load()
}

// fetchMapFromNode asks a node that has a newer map for it, so that a catch-up does not depend on this node reaching a monitor.
func (n *Node) fetchMapFromNode(id placement.NodeID) {
	channels.Notify(n.heartbeatRequest)
	source := n.clusterMap.Load().GetNode(id)
	if source == nil || !n.isFetchingMap.CompareAndSwap(false, true) {
		return
	}
	n.startTask(func() {
		defer n.isFetchingMap.Store(false)
		if err := n.fetchMap(transport.GetNodeEndpoint(source), servertiming.CatchUpRequestTimeout); err != nil {
			n.options.Logger.Debug("cannot fetch the cluster map", "node", id.GetName(), "error", err)
		}
	})
}

// fetchMap advances the cluster map, which must not be nil, to that of a node or of the leading monitor.
func (n *Node) fetchMap(source transport.Endpoint, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(n.ctx, timeout)
	defer cancel()
	body, err := transport.Fetch[*wire.MapUpdate](ctx, n.options.Network, source, transport.ClassControl, &wire.GetMap{Since: n.clusterMap.Load().Version})
	if err != nil {
		return err
	}
	return n.installMap(&body.Update)
}

// checkRequester returns status unless the node's map has registered the process bootID of peer. A node that has missed
// a restore would otherwise be a source for the restored ones, whatever its map version. Other requesters send a bootID of 0.
func (n *Node) checkRequester(peer *transport.Peer, bootID uint64, status wire.Status) error {
	clusterMap := n.clusterMap.Load()
	if row := clusterMap.GetNode(peer.Node); bootID == 0 || row != nil && row.BootID == bootID {
		return nil
	}
	n.fetchMapFromNode(peer.Node)
	return fmt.Errorf("%w: map version %d has not registered process %016x as %s", status, clusterMap.Version, bootID, peer.Node.GetName())
}
