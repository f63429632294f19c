package volume

import (
	"bytes"
	"context"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/platform/coroutine"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// Transaction buffers writes to a volume until Commit. One goroutine uses it at a time.
//
// Bytes that the volume gains without a write are zeros. The bytes of the last
// block that lie past the size are always zeros, so growth need not touch it.
type Transaction struct {
	committer *committer
	size      int64
	// inheritedBlockCount is the number of committed blocks that no truncation
	// has removed. A later block is zeros unless it is dirty.
	inheritedBlockCount uint64
	stream              blockStream
	caller              *coroutine.Coroutine
	// callerContext is nil unless SetContext has been called.
	callerContext context.Context
	prepareRecord func() error
}

// SetPreparation precedes Commit, which calls prepare after the uploads and the wait for the write rate. Until prepare has succeeded, the volume is unchanged.
func (t *Transaction) SetPreparation(prepare func() error) { t.prepareRecord = prepare }

// SetContext precedes Commit. The end of ctx fails a commit that waits for the write rate or uploads chunks, with nothing stored.
func (t *Transaction) SetContext(ctx context.Context) { t.callerContext = ctx }

// SetCoroutine directly precedes Commit, and sets its quorum.Commit.Coroutine. It does nothing
// for a transaction with dirtyBlocks, whose end can wait for a spill file or an upload.
func (t *Transaction) SetCoroutine(caller *coroutine.Coroutine) {
	if !t.stream.isEnded {
		t.caller = caller
	}
}

// Rollback discards the writes. It does nothing if the transaction has finished.
func (t *Transaction) Rollback() {
	if c := t.committer; c.transaction == t {
		if t.stream.isEnded {
			c.dirtyBlocks.reset()
			c.session.ReleaseChunks()
		}
		c.encoder.releaseMemory()
		c.transaction = nil
	}
}

func (t *Transaction) checkOpen() error {
	if t.committer.transaction != t {
		return fmt.Errorf("finished transaction on database %q: %w", t.committer.name, ErrClosed)
	}
	return t.committer.checkOpen()
}

// GetSize returns the size in bytes that a commit would give the volume.
func (t *Transaction) GetSize() int64 { return t.size }

// ReadAt is Volume.ReadAt with the transaction's writes applied.
func (t *Transaction) ReadAt(p []byte, offset int64) (int, error) {
	return readBelowSize(p, offset, t.size, t.readBytes)
}

func (t *Transaction) readBytes(p []byte, offset int64) error {
	if err := t.checkOpen(); err != nil {
		return err
	}
	if err := t.endStream(); err != nil {
		return err
	}
	// p[start:end] is a run of committed blocks, which one request can fetch.
	start, end := 0, 0
	for part := range splitSegments(p, offset) {
		isDirty, err := t.committer.dirtyBlocks.readSegment(part)
		if err != nil {
			return err
		}
		if !isDirty && part.block < t.inheritedBlockCount {
			end += len(part.data)
			continue
		}
		if !isDirty {
			clear(part.data)
		}
		if err := t.committer.reader.readCommitted(p[start:end], offset+int64(start)); err != nil {
			return err
		}
		end += len(part.data)
		start = end
	}
	return t.committer.reader.readCommitted(p[start:end], offset+int64(start))
}

// WriteAt buffers a write, and extends the size if necessary. It may have to read blocks.
func (t *Transaction) WriteAt(p []byte, offset int64) (int, error) {
	if err := t.checkExtent(offset, int64(len(p))); err != nil {
		return 0, err
	}
	count := 0
	for part := range splitSegments(p, offset) {
		if err := t.writeSegment(part); err != nil {
			return count, err
		}
		count += len(part.data)
		t.size = max(t.size, offset+int64(count))
	}
	return count, nil
}

func (t *Transaction) checkExtent(offset, length int64) error {
	if offset < 0 {
		return fmt.Errorf("write to database %q at negative offset %d", t.committer.name, offset)
	}
	if offset > MaxSize-length {
		return fmt.Errorf("%w: offset %d plus %d bytes in database %q is above %d", ErrTooLarge, offset, length, t.committer.name, int64(MaxSize))
	}
	c, end := t.committer, offset+length
	if err := t.checkOpen(); err != nil || end <= t.size || end <= c.state.getSize() {
		return err
	}
	return c.session.CheckGrowth(c.ctx, uint64(end))
}

func (t *Transaction) writeSegment(part segment) error {
	if t.streamSegment(part) {
		return nil
	}
	if err := t.endStream(); err != nil {
		return err
	}
	dirty := &t.committer.dirtyBlocks
	if t.isUnchanged(part) {
		return nil
	}
	if len(part.data) == blockSize {
		return dirty.putBlock(part.block, part.data)
	}
	if content := dirty.contents[part.block]; content != nil {
		copy(content[part.offset:], part.data)
		return nil
	}
	content := t.committer.manager.blockPool.Get().(*[blockSize]byte)
	defer t.committer.manager.blockPool.Put(content)
	if err := t.readBytes(content[:], int64(part.block*blockSize)); err != nil {
		return err
	}
	copy(content[part.offset:], part.data)
	return dirty.putBlock(part.block, content[:])
}

// isUnchanged reports whether the cache shows that part repeats committed bytes of a block that is not dirty.
// SQLite writes whole pages, so most blocks of a large page do. They must not count toward Limits.BufferedBlockCount.
func (t *Transaction) isUnchanged(part segment) (isEqual bool) {
	if c := t.committer; part.block < t.inheritedBlockCount && !c.dirtyBlocks.hasBlock(part.block) {
		c.state.cache.Inspect(c.state.getKey(part.block), func(committed []byte) {
			isEqual = bytes.Equal(committed[part.offset:][:len(part.data)], part.data)
		})
	}
	return isEqual
}

// Truncate sets the size in bytes.
func (t *Transaction) Truncate(size int64) error {
	if err := t.checkExtent(size, 0); err != nil {
		return err
	}
	if err := t.endStream(); err != nil {
		return err
	}
	if size < t.size {
		if tailOffset := int(size % blockSize); tailOffset > 0 {
			tail := segment{block: uint64(size / blockSize), offset: tailOffset, data: make([]byte, blockSize-tailOffset)}
			if err := t.writeSegment(tail); err != nil {
				return err
			}
		}
		blockCount := placement.CountBlocks(uint64(size))
		t.committer.dirtyBlocks.truncateBlocks(blockCount)
		t.inheritedBlockCount = min(t.inheritedBlockCount, blockCount)
	}
	t.size = size
	return nil
}

// Commit makes the writes durable and visible, atomically. It sends nothing if
// they change nothing. After an error the transaction is still open, for
// another Commit or for Rollback.
func (t *Transaction) Commit() error {
	if err := t.checkOpen(); err != nil {
		return err
	}
	if err := t.commitBlocks(); err != nil {
		return fmt.Errorf("commit to database %q: %w", t.committer.name, err)
	}
	t.Rollback()
	return nil
}

func (t *Transaction) commitBlocks() error {
	c := t.committer
	payload, isInline, err := t.encodeDeltas()
	defer c.encoder.releaseReservation()
	if err != nil {
		return err
	}
	if isInline && len(payload) == 0 && t.size == c.state.getSize() {
		return c.session.CheckLease() // Another owner may have changed the bytes that it leaves as they were.
	}
	wait := c.meter.StartCommit()
	err = t.storePayload(payload, isInline)
	wait.FinishCommit(err)
	return err
}

// storePayload makes the result of encodeDeltas durable.
func (t *Transaction) storePayload(payload []byte, isInline bool) (err error) {
	c, ctx := t.committer, t.committer.ctx
	if t.callerContext != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(t.callerContext, cancel)()
	}
	if err := c.checkpointer.waitForCapacity(isInline); err != nil {
		return err
	}
	if !isInline {
		if payload, err = c.uploadChunks(ctx); err != nil {
			return err
		}
	}
	if err := c.session.DelayWrite(ctx, len(payload)); err != nil {
		return err
	}
	if t.prepareRecord != nil {
		if err := t.prepareRecord(); err != nil {
			return err
		}
	}
	return c.appendRecord(quorum.Commit{Size: uint64(t.size), Exists: true, Payload: payload, Coroutine: t.caller})
}

// encodeDeltas returns the payload, unless the commit needs chunks.
func (t *Transaction) encodeDeltas() (payload []byte, isInline bool, err error) {
	c := t.committer
	if !t.stream.isEnded {
		return c.encoder.getPayload(), true, nil
	}
	if err := t.fillHoles(); err != nil {
		return nil, false, err
	}
	c.dirtyBlocks.sortBuffered()
	return c.encoder.encodeDirtyBlocks()
}

// fillHoles writes zeros to the new blocks that the transaction skipped, so
// that a block that a replica lacks is always an error.
func (t *Transaction) fillHoles() error {
	dirty := &t.committer.dirtyBlocks
	blockCount := placement.CountBlocks(uint64(t.size))
	checkLimit := func(changedCount uint64) error {
		if changedCount*blockSize > MaxTransactionSize {
			return fmt.Errorf("%w: the transaction changes %d bytes, above %d", ErrTooLarge, changedCount*blockSize, int64(MaxTransactionSize))
		}
		return nil
	}
	if err := checkLimit(blockCount - t.inheritedBlockCount); err != nil {
		return err
	}
	for index := t.inheritedBlockCount; index < blockCount; index++ {
		if !dirty.hasBlock(index) {
			var zeros [blockSize]byte
			if err := dirty.putBlock(index, zeros[:]); err != nil {
				return err
			}
		}
	}
	return checkLimit(uint64(dirty.getCount()))
}
