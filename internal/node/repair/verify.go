package repair

import (
	"context"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// runVerification reads the unverified blocks until ctx ends. The cluster is not healthy while a holder has any.
func (r *Repairer) runVerification(ctx context.Context) {
	for ctx.Err() == nil {
		ranges := r.store.ListUnverifiedRanges()
		for _, remaining := range ranges {
			if err := r.verifyRange(ctx, remaining); err != nil && ctx.Err() == nil && !r.isUnreadable(remaining.Key) {
				r.options.Logger.Warn("verifying a shard failed", "database", remaining.Name, "shard", remaining.Shard, "error", err)
			}
		}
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

// verifyRange reads at full speed, or half of the time while the node serves commits.
func (r *Repairer) verifyRange(ctx context.Context, remaining shardstore.UnverifiedRange) (err error) {
	for count := -1; err == nil && count != 0 && remaining.BlockCount > 0; remaining.BlockCount -= count {
		start := time.Now()
		if remaining.FirstBlock, count, err = r.store.VerifyBlocks(remaining.Key, remaining.FirstBlock); err != nil {
			return err
		}
		if err = ctx.Err(); r.options.IsServingCommits() {
			err = clock.Sleep(ctx, time.Since(start))
		}
	}
	return err
}

// measureUnverifiedBytes covers the groups of which the node is a holder. A verified shard that awaits its repair counts as one block.
func (r *Repairer) measureUnverifiedBytes() (size uint64) {
	clusterMap := r.options.GetMap()
	for _, remaining := range r.store.ListUnverifiedRanges() {
		group := r.options.Layout.GetShardGroup(remaining.Name, remaining.Shard)
		if remaining.HasVersion && (clusterMap == nil || isHolder(clusterMap.Groups[group], r.options.NodeID)) {
			size += uint64(max(remaining.BlockCount, 1)) * placement.BlockSize
		}
	}
	return size
}
