package repair

import (
	"context"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// maxPatchBlockCount covers a damaged range of the store, which lies within 1 MiB.
const maxPatchBlockCount = 1 << 20 / placement.BlockSize

// hasCompleteHints reports whether hints alone take an empty replica to the version of this one.
func (r *Repairer) hasCompleteHints(t *task) bool {
	state, _ := r.store.GetState(t.key)
	return state.AppliedLSN > 0 && wire.ComputeReachableVersion(0, t.hints.ranges) >= state.AppliedLSN
}

// patchFromHints builds the damaged range at firstBlock from all hints since version 0. It requires hasCompleteHints.
func (r *Repairer) patchFromHints(ctx context.Context, t *task, firstBlock uint64) error {
	layout := r.options.Layout
	// A stripe of the shard recurs after those of all other shards.
	endBlock := firstBlock + (maxPatchBlockCount+uint64(layout.StripeBlockCount))*uint64(layout.ShardCount)
	own, _ := r.store.GetState(t.key)
	union, err := r.mergeHints(ctx, t, 0, own.AppliedLSN, firstBlock, endBlock)
	if err != nil {
		return err
	}
	return r.store.PatchBlocks(t.key, firstBlock, &wire.ChangePage{State: union.state, Deltas: union.flushBlocks(union.listBlocks())})
}
