package node

import (
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	shardDirectory = "shards"
	// maxRecoveryWait is how long a start waits for the replay of the shard log, before it serves commits without its shards.
	maxRecoveryWait = time.Second
	// maxRecoveryRetryDelay bounds the pause between two replays on a full disk.
	maxRecoveryRetryDelay = 16 * time.Second
)

// startShardRecovery returns a channel that is closed once the shard store is recovered.
func (n *Node) startShardRecovery() <-chan struct{} {
	recovered := make(chan struct{})
	n.startTask(func() {
		if err := n.recoverShards(); err == nil {
			close(recovered)
		} else if n.ctx.Err() == nil {
			n.options.OnFatalError(err)
		}
	})
	select {
	case <-recovered:
	case <-n.ctx.Done():
	case <-time.After(maxRecoveryWait):
		n.options.Logger.Info("serving commits while the shard log is replayed; other replicas serve the shards meanwhile")
	}
	return recovered
}

// recoverShards waits for space on a full disk, because the node may already vote.
func (n *Node) recoverShards() error {
	for delay := time.Second; ; delay = min(2*delay, maxRecoveryRetryDelay) {
		err := n.openPastBadSectors(func(discardsBadSectors bool) error { return n.shards.Recover(n.ctx, discardsBadSectors) })
		if !wire.IsDiskFullError(err) {
			return err
		}
		n.options.Logger.Warn("disk is full: the shards cannot be recovered", "retry_delay", delay, "error", err)
		if err := clock.Sleep(n.ctx, delay); err != nil {
			return err
		}
	}
}

func (n *Node) runRepairs(recovered <-chan struct{}) {
	select {
	case <-recovered:
	case <-n.ctx.Done():
		return
	}
	if err := n.disk.BeginShardLogIncarnation(); err != nil {
		n.options.OnFatalError(err)
		return
	}
	n.repairer.Run(n.ctx)
}

// listsShards reports whether the reply to request would present shards that are not recovered yet as absent.
func listsShards(request wire.Message) bool {
	switch request := request.(type) {
	case *wire.ListShards, *wire.ListVersions, *wire.SurveyDisk:
		return true
	case *wire.GetInventory:
		return request.ListsCopies
	}
	return false
}

// getMemoryShare returns the node's part of Options.MemorySize, which it shares evenly with the other nodes of its machine.
func (n *Node) getMemoryShare(clusterMap *placement.Map) int64 {
	nodeCount := int64(1)
	for index := range clusterMap.Nodes {
		if other := &clusterMap.Nodes[index]; other.ID != n.options.ID && other.MachineID != 0 && other.MachineID == n.options.MachineID {
			nodeCount++
		}
	}
	return n.options.MemorySize / nodeCount
}

// checkShardReads fails until the registration, because the monitors may still refuse the disk.
func (n *Node) checkShardReads() error {
	if !n.isRegistered.Load() {
		return fmt.Errorf("%w: the monitors have not registered its process yet", wire.StatusNotReady)
	}
	return nil
}
