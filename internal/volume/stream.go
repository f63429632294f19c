package volume

import (
	"github.com/pumice-fleetworks/picket/internal/placement"
)

// blockStream is the state of a transaction that has so far written only whole blocks, in
// ascending order and without holes, as most commits of SQLite do. Each block is compared when
// it is written and only its delta is kept, which saves a copy; see journal/delta-encoding.md.
// The deltas are in the encoder's buffer, and dirtyBlocks is empty.
type blockStream struct {
	isEnded bool
	// nextBlock follows the last block that was written.
	nextBlock  uint64
	blockCount int
}

// BeginExclusive is Begin for a caller that ignores what Volume.ReadAt returns until the transaction
// has finished. The stream then updates each cached block while it compares it, and not after the commit.
func (v *Volume) BeginExclusive() *Transaction {
	transaction := v.Begin()
	v.encoder.undo = append(v.encoder.undo, formatDeltas)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.overlay.isCacheAhead = true
	return transaction
}

// revertCache gives the cached blocks their committed content again, if the transaction is exclusive.
func (v *Volume) revertCache() {
	if len(v.encoder.undo) == 0 {
		return
	}
	changes, err := decodeDeltas(v.encoder.undo, nil)
	if err != nil {
		v.DropCache()
	}
	for _, reverting := range changes {
		v.cache.Visit(v.getKey(reverting.Index), reverting.Apply)
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.endExclusionLocked()
}

func (v *Volume) endExclusionLocked() {
	v.encoder.undo, v.overlay.isCacheAhead = v.encoder.undo[:0], false
}

// streamSegment encodes part, unless the stream has to end first.
func (t *Transaction) streamSegment(part segment) (isEncoded bool) {
	stream := &t.stream
	if stream.isEnded || len(part.data) < blockSize || part.block < stream.nextBlock ||
		part.block > placement.CountBlocks(uint64(t.size)) || stream.blockCount == t.volume.manager.limits.BufferedBlockCount ||
		!t.volume.encoder.tryAppendBlock(part.block, part.data) {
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
	v := t.volume
	v.revertCache()
	if err := v.bufferDeltas(v.encoder.getPayload()); err != nil {
		v.dirtyBlocks.reset()
		return err
	}
	t.stream.isEnded = true
	return nil
}

func (v *Volume) bufferDeltas(payload []byte) error {
	decoded, err := decodePayload(payload, v.layout, nil)
	if err != nil {
		return err
	}
	content := v.manager.blockPool.Get().(*[blockSize]byte)
	defer v.manager.blockPool.Put(content)
	for _, streamed := range decoded.changes {
		if !streamed.isWhole {
			if err := v.readCommitted(content[:], int64(streamed.Index*blockSize)); err != nil {
				return err
			}
		}
		streamed.Apply(content[:])
		if err := v.dirtyBlocks.putBlock(streamed.Index, content[:]); err != nil {
			return err
		}
	}
	return nil
}
