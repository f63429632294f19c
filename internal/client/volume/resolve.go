package volume

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// A record's deltas may have copies, which are right only on the block's exact previous content. A replica may have any content
// from the checkpoint on, so batches have final values only. The owner takes those from its cache when it installs the record.
// Other changes, such as those of a recovery, keep their copies until a checkpoint reads their blocks.

// resolveConcurrency bounds the reads of one batch.
const resolveConcurrency = 2

// applyToCachedBlock applies changed to content, and replaces its copies by final values. Those are valid until the next record.
func (c *committer) applyToCachedBlock(changed *change, content []byte) {
	if changed.Apply(content); changed.HasCopies() {
		start := len(c.finalRanges)
		c.finalRanges = changed.AppendFinalRanges(c.finalRanges, content)
		changed.Ranges = c.finalRanges[start:]
	}
}

func (h history) hasCopies() bool {
	return slices.ContainsFunc(h, func(c *change) bool { return c.HasCopies() })
}

// unresolvedBlock is a block with copies whose delta belongs at offset in a part.
type unresolvedBlock struct {
	offset  int
	changes history
}

// insertResolvedBlocks returns part with the deltas of blocks.
func (w *batchWriter) insertResolvedBlocks(ctx context.Context, plan *batchPlan, part []byte, blocks []unresolvedBlock) ([]byte, error) {
	if len(blocks) == 0 {
		return part, nil
	}
	pieces, histories, start := make([][]byte, 2*len(blocks)), make([]history, len(blocks)), 0
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(resolveConcurrency)
	for index, block := range blocks {
		pieces[2*index], start = part[start:block.offset], block.offset
		histories[index] = block.changes
	}
	for firstIndex := 0; firstIndex < len(blocks); firstIndex += wire.MaxListedBlockCount {
		reads.Go(func() (err error) {
			defer panics.Capture(&err)
			selected := histories[firstIndex:min(firstIndex+wire.MaxListedBlockCount, len(blocks))]
			return w.resolveHistories(ctx, plan, selected, func(index int, resolved []byte) { pieces[2*(firstIndex+index)+1] = resolved })
		})
	}
	err := reads.Wait()
	return slices.Concat(append(pieces, part[start:])...), err
}

// appendResolvedBlock appends the union of changes, which have copies, with the values that the block has at the plan's target.
func (w *batchWriter) appendResolvedBlock(ctx context.Context, plan *batchPlan, part []byte, changes history) ([]byte, error) {
	err := w.resolveHistories(ctx, plan, []history{changes}, func(_ int, resolved []byte) { part = append(part, resolved...) })
	return part, err
}

// resolveHistories passes the index of each of histories, and its delta without copies, to receive. Their
// blocks are ascending. Those whose history is incomplete are read in one request.
func (w *batchWriter) resolveHistories(ctx context.Context, plan *batchPlan, histories []history, receive func(index int, resolved []byte)) error {
	scratch := w.manager.blockPool.Get().(*[blockSize]byte)
	defer w.manager.blockPool.Put(scratch)
	findIndex := func(block uint64) int {
		return slices.IndexFunc(histories, func(changes history) bool { return changes[0].Index == block })
	}
	attempt := fetch{reader: &reader{database: w.database}, snapshot: snapshot{head: plan.target}, mode: fetchUncached, scratch: scratch[:]}
	attempt.receive = func(block uint64, content []byte) {
		index := findIndex(block)
		receive(index, histories[index].appendResolvedUnion(nil, content))
	}
	for _, changes := range histories {
		if block := (pendingBlock{changes[0].Index, changes}); !changes.isComplete() || !attempt.completeBlock(block, replicaBlock{}) {
			attempt.pending, attempt.blocks.List = append(attempt.pending, block), append(attempt.blocks.List, block.index)
		}
	}
	if len(attempt.pending) == 0 {
		return nil
	}
	switch err := attempt.readReplicas(ctx, plan.base); {
	case err == nil:
		return nil
	case !errors.Is(err, ErrCorrupt):
		return fmt.Errorf("read %d blocks from block %d on to resolve their copies: %w", len(attempt.blocks.List), attempt.blocks.List[0], err)
	case len(histories) == 1:
		// No content has the checksum 0, so the block stays lost. An error would fail every checkpoint, and so stop all commits.
		w.manager.logger.Error("a changed block is lost on every replica", "database", w.name, "error", err)
		receive(0, delta.AppendBlock(nil, delta.Block{Index: histories[0][0].Index}))
		return nil
	}
	// A replica refuses a whole request for one corrupt block.
	for _, block := range attempt.pending {
		if err := w.resolveHistories(ctx, plan, []history{block.history}, func(_ int, resolved []byte) { receive(findIndex(block.index), resolved) }); err != nil {
			return err
		}
	}
	return nil
}

// appendResolvedUnion appends one delta that sets the ranges of h to their values in content.
func (h history) appendResolvedUnion(part, content []byte) []byte {
	var union delta.Union
	var ranges []byte
	for _, added := range slices.Backward(h) {
		ranges = added.AppendFinalRanges(ranges[:0], content)
		union.AddBlock(delta.Block{Index: added.Index, Checksum: added.Checksum, Ranges: ranges})
	}
	return union.Flush(part)
}
