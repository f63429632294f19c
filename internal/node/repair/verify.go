package repair

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// maxVerifierCount saturates a disk of several GB/s. A verifier waits for the disk about half of its time.
const maxVerifierCount = 16

// runVerification reads the unverified blocks that cannot wait for the scrubber, until ctx ends.
func (r *Repairer) runVerification(ctx context.Context) {
	for ctx.Err() == nil {
		ranges := r.store.ListUnverifiedRanges()
		var workers errgroup.Group
		workers.SetLimit(min(2*r.options.CoreCount, maxVerifierCount))
		for _, remaining := range ranges {
			workers.Go(func() error {
				if err := r.verifyRange(ctx, remaining); err != nil && ctx.Err() == nil && !r.isUnreadable(remaining.Key) {
					r.options.Logger.Warn("verifying a shard failed", "database", remaining.Name, "shard", remaining.Shard, "error", err)
				}
				return nil
			})
		}
		_ = workers.Wait() // They log their errors.
		var retry <-chan time.Time
		if len(ranges) > 0 {
			retry = time.After(inspectionRetryDelay)
		}
		select {
		case <-ctx.Done():
		case <-r.store.GetVerificationSignal():
		case <-retry:
		}
	}
}

func (r *Repairer) verifyRange(ctx context.Context, remaining shardstore.UnverifiedRange) (err error) {
	for count := -1; err == nil && count != 0 && remaining.BlockCount > 0; remaining.BlockCount -= count {
		err = r.verificationThrottle.runPage(ctx, func() (size int, err error) {
			remaining.FirstBlock, count, err = r.store.VerifyBlocks(remaining.Key, remaining.FirstBlock)
			return count * placement.BlockSize, err
		})
	}
	return err
}

// measureUnverifiedBytes covers the required verifications in the groups of which the node is a holder. The cluster is not healthy until they end.
// A verified shard that awaits its repair counts as one block.
func (r *Repairer) measureUnverifiedBytes() (size uint64) {
	clusterMap := r.options.GetMap()
	for _, remaining := range r.store.ListUnverifiedRanges() {
		group := r.options.Layout.GetShardGroup(remaining.Name, remaining.Shard)
		if remaining.IsRequired && remaining.HasVersion && (clusterMap == nil || isHolder(clusterMap.Groups[group], r.options.NodeID)) {
			size += uint64(max(remaining.BlockCount, 1)) * placement.BlockSize
		}
	}
	return size
}

// requestAwaitedVerifications verifies the holder's shards of which a peer waits to delete its copy:
// one that has handed the shard over, or one whose damaged copy is ahead of this one.
func (r *Repairer) requestAwaitedVerifications(inventory *groupInventory) {
	for _, answer := range inventory.listings {
		hasHandedOver := !isHolder(inventory.group, answer.node.ID) && !inventory.group.IsDemoted(answer.node.ID)
		for _, state := range answer.shards {
			if key := shardstore.GetKey(&state); hasHandedOver || answer.isDamaged[key] && r.isBehind(&task{key: key, version: state.AppliedLSN}) {
				r.store.RequestVerification(key)
			}
		}
	}
}
