package volume

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
)

// A record's deltas may have copies, which are right only on the block's exact previous content. A replica may have any content
// from the checkpoint on, so batches have final values only. The owner takes those from its cache when it installs the record.
// Other changes, such as those of a recovery, keep their copies until a checkpoint reads their blocks.

// resolveConcurrency bounds the reads of one batch.
const resolveConcurrency = 8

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

// omitAppliedChanges returns the changes that follow the content with checksum.
func (h history) omitAppliedChanges(checksum uint64) history {
	if index := slices.IndexFunc(h, func(c *change) bool { return c.Checksum == checksum }); index >= 0 && h.hasCopies() {
		return h[:index]
	}
	return h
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
	pieces, start := make([][]byte, 2*len(blocks)), 0
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(resolveConcurrency)
	for index, block := range blocks {
		pieces[2*index], start = part[start:block.offset], block.offset
		reads.Go(func() (err error) {
			defer panics.Capture(&err)
			pieces[2*index+1], err = w.appendResolvedBlock(ctx, plan, nil, block.changes)
			return err
		})
	}
	err := reads.Wait()
	return slices.Concat(append(pieces, part[start:])...), err
}

// appendResolvedBlock appends the union of changes, which have copies, with the values that the block has at the plan's target.
func (w *batchWriter) appendResolvedBlock(ctx context.Context, plan *batchPlan, part []byte, changes history) ([]byte, error) {
	content := w.manager.blockPool.Get().(*[blockSize]byte)
	defer w.manager.blockPool.Put(content)
	attempt := fetch{
		reader: &reader{database: w.database}, snapshot: snapshot{head: plan.target},
		mode: fetchUncached, receive: func(uint64, []byte) {}, scratch: content[:], pending: []pendingBlock{{changes[0].Index, changes}},
	}
	if !changes.isComplete() || !attempt.completeBlock(attempt.pending[0], nil, 0) {
		if err := attempt.readReplicas(ctx, plan.base); errors.Is(err, ErrCorrupt) {
			// The checksum alone keeps the block lost. An error would fail every checkpoint, and so stop all commits.
			w.manager.logger.Error("a changed block is lost on every replica", "database", w.name, "error", err)
			return delta.AppendBlock(part, delta.Block{Index: changes[0].Index, Checksum: changes[0].Checksum}), nil
		} else if err != nil {
			return part, fmt.Errorf("read block %d to resolve its copies: %w", changes[0].Index, err)
		}
	}
	var union delta.Union
	var ranges []byte
	for _, added := range slices.Backward(changes) {
		ranges = added.AppendFinalRanges(ranges[:0], content[:])
		union.AddBlock(delta.Block{Index: added.Index, Checksum: added.Checksum, Ranges: ranges})
	}
	return union.Flush(part), nil
}
