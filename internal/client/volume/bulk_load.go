package volume

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// maxBulkLoadAttemptCount bounds the batches for one shard. A batch fails when a replica restarts
// while another is lagging, so one rolling restart can take three.
const maxBulkLoadAttemptCount = 8

// BulkLoad fills an empty volume by writing to its shards directly, which stores each byte three
// times instead of six. Until Commit the blocks lie beyond the volume's size, where nothing reads them.
//
// An intent record precedes the batches, and its LSN is their version. The next record decides: a
// commit adopts the blocks, and any other, such as a barrier, lets a checkpoint remove them.
// No checkpoint runs in between. See journal/load.md.
type BulkLoad struct {
	committer *committer
	// target has the LSN of the intent and the size of the content.
	target wire.Position
	// startTime is that of the intent.
	startTime time.Time
}

// StageBulkLoad stores the first size bytes of source, which must allow concurrent reads. Each shard is then on as
// many replicas as after a checkpoint. A bulk load that is not committed keeps its space until a checkpoint after the next record.
func (v *Volume) StageBulkLoad(ctx context.Context, source io.ReaderAt, size int64) (*BulkLoad, error) {
	if size > MaxSize {
		return nil, fmt.Errorf("%w: %d bytes for database %q, expected at most %d", ErrTooLarge, size, v.name, int64(MaxSize))
	}
	if size <= 0 || v.GetSize() > 0 {
		return nil, fmt.Errorf("bulk load of %d bytes into database %q of %d bytes, expected content for an empty one", size, v.name, v.GetSize())
	}
	if err := v.checkOpen(); err != nil {
		return nil, err
	}
	v.AbortTransaction()
	load := &BulkLoad{committer: v.committer, target: wire.Position{Size: uint64(size)}}
	err := load.appendIntent(ctx)
	if err == nil {
		err = load.writeShards(ctx, source)
	}
	if err != nil {
		return nil, fmt.Errorf("bulk load of database %q: %w", v.name, err)
	}
	return load, nil
}

// emptyShards ends an earlier bulk load of an empty volume, and stores a checkpoint.
func (c *committer) emptyShards(ctx context.Context) (head wire.Position, err error) {
	head, isIntent := c.state.getHead()
	if isIntent {
		if err := c.appendRecord(quorum.Commit{Exists: head.Exists}); err != nil {
			return head, err
		}
	}
	return head, c.checkpointer.runCheckpoint(ctx)
}

func (l *BulkLoad) appendIntent(ctx context.Context) error {
	c := l.committer
	if err := c.session.CheckGrowth(ctx, l.target.Size); err != nil {
		return err
	}
	// The commit drops the memtable, which may still have to shrink shards that the bulk load does not write.
	head, err := c.emptyShards(ctx)
	if err != nil {
		return err
	}
	// The clone of an empty database needs an intent too, whose size must be positive.
	intent := wire.EncodeBulkLoadIntent(max(l.target.Size, 1), c.session.GenerateNonce())
	err = c.appendRecord(quorum.Commit{Exists: head.Exists, Payload: intent})
	l.target.LSN, l.startTime = c.session.GetStatus().LSN, time.Now()
	return err
}

func (l *BulkLoad) writeShards(ctx context.Context, source io.ReaderAt) error {
	writers, ctx := errgroup.WithContext(ctx)
	for shard := range placement.ShardIndex(l.committer.layout.CountShards(l.target.Size)) {
		writers.Go(func() error { return l.writeShard(ctx, shard, source) })
	}
	return writers.Wait()
}

// writeShard sends every block of shard, whatever the replicas have.
func (l *BulkLoad) writeShard(ctx context.Context, shard placement.ShardIndex, source io.ReaderAt) error {
	c := l.committer
	var chunks []wire.ChunkReference
	for block, end := uint64(0), placement.CountBlocks(l.target.Size); block < end; block = c.findTransfer(block).End {
		if c.layout.GetShard(block) == shard {
			chunks = append(chunks, wire.ChunkReference{FirstBlock: block, LastBlock: min(c.findTransfer(block).End, end) - 1})
		}
	}
	source = paddedReader{io.NewSectionReader(source, 0, int64(l.target.Size))}
	for attemptCount := 1; ; attemptCount++ {
		plan := &batchPlan{shard: shard, target: l.target, cursors: []cursor{{chunks: chunks, source: source}}}
		err := c.checkpointer.batches.writeBatch(ctx, plan)
		if !errors.Is(err, quorum.ErrUnavailable) || !plan.hasProgressed || attemptCount == maxBulkLoadAttemptCount {
			return err
		}
	}
}

// RestoreCopies directly precedes Commit. It writes each shard again that has lost a copy since its batch, which may be hours old.
// source has the staged content.
func (l *BulkLoad) RestoreCopies(ctx context.Context, source io.ReaderAt) error {
	c := l.committer
	owner, isOwned := c.session.(quorumSession)
	if !isOwned || time.Since(l.startTime) < timing.FirstAttemptTimeout {
		return nil
	}
	writers, ctx := errgroup.WithContext(ctx)
	for shard := range placement.ShardIndex(c.layout.CountShards(l.target.Size)) {
		writers.Go(func() error {
			if hasCopies, err := owner.HasShardCopies(ctx, shard, l.target.LSN); hasCopies || err != nil {
				return err
			}
			return l.writeShard(ctx, shard, source)
		})
	}
	return writers.Wait()
}

// Commit makes the content visible, atomically. It fails if another record has followed the intent.
func (l *BulkLoad) Commit() error {
	l.committer.abortTransaction()
	return l.committer.checkpointer.adoptBulkLoad(l.appendCommit)
}

func (l *BulkLoad) appendCommit() error {
	c := l.committer
	if err := c.checkOpen(); err != nil {
		return err
	}
	if head, _ := c.state.getHead(); head.LSN != l.target.LSN {
		return fmt.Errorf("%w: record %d of database %q has followed the bulk load at LSN %d", ErrClosed, head.LSN, c.name, l.target.LSN)
	}
	if err := c.appendRecord(quorum.Commit{Size: l.target.Size, Exists: true, Payload: wire.EncodeBulkLoadCommit()}); err != nil {
		return fmt.Errorf("commit to database %q: %w", c.name, err)
	}
	return nil
}

// paddedReader extends a section with zeros.
type paddedReader struct{ section *io.SectionReader }

func (r paddedReader) ReadAt(p []byte, offset int64) (int, error) {
	size := int(min(int64(len(p)), r.section.Size()-offset))
	clear(p[size:])
	if count, err := r.section.ReadAt(p[:size], offset); count < size {
		return count, err
	}
	return len(p), nil
}
