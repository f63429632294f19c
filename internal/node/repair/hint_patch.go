package repair

import (
	"context"
	"maps"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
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
	page, unions := &wire.ChangePage{}, map[uint64]*delta.Union{}
	addPart := func(hint *wire.Hint) error {
		for rest := hint.Part.Deltas; len(rest) > 0; {
			block, following, err := delta.ParseBlock(rest)
			if rest = following; err != nil {
				return err
			} else if block.Index < firstBlock || block.Index >= endBlock {
				continue
			}
			if unions[block.Index] == nil {
				unions[block.Index] = &delta.Union{}
			}
			unions[block.Index].AddBlock(block)
		}
		page.State = getHintState(hint)
		return nil
	}
	for own, _ := r.store.GetState(t.key); page.State.AppliedLSN < own.AppliedLSN; {
		holder, err := t.hints.findHolder(page.State.AppliedLSN)
		if err == nil {
			err = r.visitHintParts(ctx, t.key, holder, page.State.AppliedLSN, func(hint *wire.Hint) error {
				return r.throttle.runPage(ctx, func() (int, error) { return len(hint.Part.Deltas), addPart(hint) })
			})
		}
		if err != nil {
			return err
		}
	}
	for _, index := range slices.Sorted(maps.Keys(unions)) {
		if index < page.State.BlockCount {
			page.Deltas = unions[index].Flush(page.Deltas)
		}
	}
	return r.store.PatchBlocks(t.key, firstBlock, page)
}
