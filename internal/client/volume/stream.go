package volume

import (
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// blockStream is the state of a transaction that has so far written only whole blocks, in
// ascending order and without holes, as most commits of SQLite do. Each block is compared when
// it is written and only its delta is kept, which saves a copy; see journal/client-commit-path.md.
// The deltas are in the encoder's buffer, and dirtyBlocks is empty.
type blockStream struct {
	isEnded bool
	// nextBlock follows the last block that was written.
	nextBlock  uint64
	blockCount int
}

// PrepareWrites prepares the processor's cache for comparing blocks with their committed content.
func (v *Volume) PrepareWrites(blocks []uint64) {
	v.state.cache.PrepareLookups(v.state.namespace.Load(), blocks)
}

// StreamBlock is WriteAt for one whole block that can continue the stream, and so needs
// neither a copy nor a read. It reports false, and writes nothing, for any other write.
func (t *Transaction) StreamBlock(content []byte, offset int64) (isWritten bool) {
	if len(content) != blockSize || offset%blockSize != 0 || t.checkExtent(offset, blockSize) != nil ||
		!t.streamSegment(segment{block: uint64(offset / blockSize), data: content}) {
		return false
	}
	t.size = max(t.size, offset+blockSize)
	return true
}

// streamSegment encodes part, unless the stream has to end first.
func (t *Transaction) streamSegment(part segment) (isEncoded bool) {
	stream := &t.stream
	if stream.isEnded || len(part.data) < blockSize || part.block < stream.nextBlock ||
		part.block > placement.CountBlocks(uint64(t.size)) || stream.blockCount == t.committer.manager.limits.BufferedBlockCount ||
		!t.committer.encoder.tryAppendBlock(part.block, part.data) {
		return false
	}
	stream.nextBlock = part.block + 1
	stream.blockCount++
	return true
}

// endStream rebuilds the streamed blocks in dirtyBlocks. It has to fetch a block only if the
// cache has evicted it since the comparison. After an error the stream continues.
func (t *Transaction) endStream() error {
	if t.stream.isEnded {
		return nil
	}
	c := t.committer
	if err := c.bufferDeltas(c.encoder.getPayload()); err != nil {
		c.dirtyBlocks.reset()
		return err
	}
	t.stream.isEnded = true
	return nil
}

func (c *committer) bufferDeltas(payload []byte) error {
	decoded, err := decodePayload(payload, c.layout, nil)
	if err != nil {
		return err
	}
	content := c.manager.blockPool.Get().(*[blockSize]byte)
	defer c.manager.blockPool.Put(content)
	for _, streamed := range decoded.changes {
		if !streamed.isWhole {
			if err := c.reader.readCommitted(content[:], int64(streamed.Index*blockSize)); err != nil {
				return err
			}
		}
		streamed.Apply(content[:])
		if err := c.dirtyBlocks.putBlock(streamed.Index, content[:]); err != nil {
			return err
		}
	}
	return nil
}
