package repair

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// maxUnionBlockCount bounds the memory of a hintUnion to about 36 MiB.
const maxUnionBlockCount = 8192

// hintUnion is one batch in place of successive hinted ones, for the blocks from firstBlock to below endBlock.
// Its deltas are right for a block at any version between the first hint's base and state.
type hintUnion struct {
	firstBlock, endBlock uint64
	blocks               map[uint64]*delta.Union
	state                wire.ShardState
}

// addPart lowers endBlock if the union would exceed maxUnionBlockCount.
func (u *hintUnion) addPart(hint *wire.Hint) error {
	for rest := hint.Part.Deltas; len(rest) > 0; {
		block, following, err := delta.ParseBlock(rest)
		if rest = following; err != nil {
			return err
		} else if block.Index < u.firstBlock || block.Index >= u.endBlock {
			continue
		}
		if u.blocks[block.Index] == nil {
			u.blocks[block.Index] = &delta.Union{}
		}
		if u.blocks[block.Index].AddBlock(block); len(u.blocks) > maxUnionBlockCount {
			u.endBlock = slices.Sorted(maps.Keys(u.blocks))[maxUnionBlockCount/2]
			maps.DeleteFunc(u.blocks, func(index uint64, _ *delta.Union) bool { return index >= u.endBlock })
		}
	}
	u.state = getHintState(hint)
	return nil
}

// listBlocks returns the changed blocks that the shard still has, in ascending order.
func (u *hintUnion) listBlocks() []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(u.blocks)), func(index uint64) bool { return index >= u.state.BlockCount })
}

func (u *hintUnion) flushBlocks(indexes []uint64) (deltas []byte) {
	for _, index := range indexes {
		deltas = u.blocks[index].Flush(deltas)
	}
	return deltas
}

// mergeHints returns the union of the hints that lead from version base to target or beyond.
func (r *Repairer) mergeHints(ctx context.Context, t *task, base, target, firstBlock, endBlock uint64) (*hintUnion, error) {
	union := &hintUnion{firstBlock, endBlock, map[uint64]*delta.Union{}, wire.ShardState{AppliedLSN: base}}
	for union.state.AppliedLSN < target {
		if err := r.mergeNextBatch(ctx, t, union); err != nil {
			return nil, err
		}
	}
	return union, nil
}

// mergeNextBatch asks a further holder only if the previous one has sent no part, because their batches can end at different versions.
func (r *Repairer) mergeNextBatch(ctx context.Context, t *task, union *hintUnion) (err error) {
	version := union.state.AppliedLSN
	for _, holder := range r.listHintHolders(t, version) {
		hasPart := false
		err = r.visitHintParts(ctx, t.key, holder, version, func(hint *wire.Hint) error {
			hasPart = true
			return r.runHintPage(ctx, holder, hint, func() error { return union.addPart(hint) })
		})
		if hasPart {
			break
		}
	}
	return err
}

// replayUnion applies the hints up to target as one batch. Unlike a single hint, that needs no proof of the version
// to which an unfinished transfer has taken a block, because no later hint depends on the result.
func (r *Repairer) replayUnion(ctx context.Context, t *task, target uint64) error {
	transfer := r.store.StartTransfer(t.key)
	transfer.RequireWholeAddedBlocks()
	base := transfer.GetRequest().Since
	for firstBlock := uint64(0); !transfer.IsComplete(); {
		union, err := r.mergeHints(ctx, t, base, target, firstBlock, math.MaxUint64)
		if err != nil {
			return err
		}
		if firstBlock == 0 {
			target = union.state.AppliedLSN // The last batch can end beyond it.
		} else if union.state.AppliedLSN != target {
			return fmt.Errorf("%w: the hints end at version %d, expected %d", wire.StatusOutOfSequence, union.state.AppliedLSN, target)
		}
		indexes := union.listBlocks()
		for hasNextPage := true; hasNextPage; {
			count := min(len(indexes), maxPatchBlockCount)
			hasNextPage = count < len(indexes)
			page := &wire.ChangePage{State: union.state, IsLastPage: !hasNextPage && union.endBlock >= union.state.BlockCount}
			if err := r.addNeededDeltas(t.key, page, union.flushBlocks(indexes[:count]), true); err != nil {
				return err
			}
			if err := transfer.ApplyPage(page); err != nil {
				return err
			}
			indexes = indexes[count:]
		}
		firstBlock = union.endBlock
	}
	r.replayCount.Add(1)
	return nil
}
