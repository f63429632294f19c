package repair

import (
	"context"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

const (
	defaultInspectedBlockCount = 256 << 20 / placement.BlockSize
	inspectionRetryDelay       = time.Second
)

// inspectShards finds the files that were removed, replaced or truncated while the node was stopped.
// The node's replicas do not count as copies until it has finished.
func (r *Repairer) inspectShards(ctx context.Context) {
	remainingCount := r.options.InspectedBlockCount
	for _, state := range r.store.ListShards(r.store.ListGroups()) {
		for ctx.Err() == nil {
			verifiedCount, err := r.inspectShard(ctx, shardstore.GetKey(&state), remainingCount)
			if remainingCount -= verifiedCount; err == nil || r.isUnreadable(shardstore.GetKey(&state)) {
				break
			}
			r.options.Logger.Warn("inspecting a shard failed", "database", state.Name, "shard", state.Shard, "error", err)
			_ = clock.Sleep(ctx, inspectionRetryDelay) // The loop checks ctx.
		}
	}
	r.isInspected.Store(ctx.Err() == nil)
}

// inspectShard verifies every block of a truncated file, and about blockLimit blocks of any other.
func (r *Repairer) inspectShard(ctx context.Context, key shardstore.Key, blockLimit int) (verifiedCount int, err error) {
	wasTruncated, err := r.store.InspectFile(key)
	for block, count := uint64(0), -1; err == nil && ctx.Err() == nil && count != 0 && (wasTruncated || verifiedCount < blockLimit); {
		block, count, err = r.store.VerifyBlocks(key, block)
		verifiedCount += count
	}
	return verifiedCount, err
}
