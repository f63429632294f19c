package volume

import (
	"bytes"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/platform/prefetch"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	// payloadCopyCount is the number of copies of a payload in memory while it is sent: its own, and one per replica.
	payloadCopyCount = 4
	// largeRecordDivisor leaves room for the garbage of large records, which the collector lets grow as large as the live heap.
	largeRecordDivisor = 2
	// maxRetainedBufferSize caps the buffer that a volume keeps between commits.
	maxRetainedBufferSize = 32 << 10
)

// inlineEncoder turns a transaction's blocks into a payload of kind wire.RecordDeltas.
type inlineEncoder struct {
	*database
	state       *committedState
	dirtyBlocks *dirtyBlocks
	buffer      []byte
	// reservedSize is the part of the manager's memtableSize that the current payload holds.
	reservedSize int64
	// firstContent is the result of the first delta in buffer. It is from the manager's blockPool, and nil between transactions.
	firstContent *[blockSize]byte
}

func (e *inlineEncoder) startPayload() { e.buffer = append(e.buffer[:0], byte(wire.RecordDeltas)) }

// getPayload returns the deltas since startPayload. They are valid until the next call of it.
func (e *inlineEncoder) getPayload() []byte {
	if len(e.buffer) == 1 {
		return nil
	}
	return e.buffer
}

// getUnreservedSize returns the size of the largest payload that needs no reservation.
func (e *inlineEncoder) getUnreservedSize() int {
	limits := &e.manager.limits
	return min(1+limits.ReservationBlockCount*delta.MaxWholeBlockSize, limits.InlinePayloadSize)
}

// tryAppendBlock adds the change to a block, unless the payload would then need a reservation.
func (e *inlineEncoder) tryAppendBlock(index uint64, content []byte) bool {
	extended := e.appendDelta(e.buffer, index, content)
	if len(extended) > e.getUnreservedSize() {
		return false
	}
	e.buffer = extended
	return true
}

// encodeDirtyBlocks returns the payload, unless it is too large for a record or for
// the memory that is free. The caller calls releaseReservation once it is sent.
func (e *inlineEncoder) encodeDirtyBlocks() (payload []byte, isInline bool, err error) {
	dirty, limits := e.dirtyBlocks, &e.manager.limits
	if dirty.getCount() > limits.BufferedBlockCount {
		return nil, false, nil
	}
	e.startPayload()
	unreservedSize := e.getUnreservedSize()
	isInline = true
	indexes := slices.AppendSeq(make([]uint64, 0, 16), dirty.listBlocks())
	err = dirty.visitBlocks(indexes, func(index uint64, content []byte) {
		if isInline {
			e.buffer = e.appendDelta(e.buffer, index, content)
			isInline = len(e.buffer) <= limits.InlinePayloadSize && (len(e.buffer) <= unreservedSize || e.reserveMemory())
		}
	})
	if err != nil || !isInline {
		e.releaseMemory()
		return nil, false, err
	}
	return e.getPayload(), true, nil
}

// reserveMemory reserves room for the largest payload that the dirty blocks can
// give. It never waits: chunks are the alternative, and they leave no deltas in memory.
func (e *inlineEncoder) reserveMemory() bool {
	if e.reservedSize > 0 {
		return true
	}
	manager := e.manager
	maxSize := min(1+e.dirtyBlocks.getCount()*delta.MaxWholeBlockSize, manager.limits.InlinePayloadSize)
	e.reservedSize = int64(payloadCopyCount * maxSize)
	if manager.memtableSize.Add(e.reservedSize) > manager.limits.TotalMemtableSize/largeRecordDivisor {
		e.releaseReservation()
		return false
	}
	e.buffer = slices.Grow(e.buffer, max(maxSize-len(e.buffer), 0)+2*delta.MaxWholeBlockSize) // markPayload copies one delta.
	return true
}

func (e *inlineEncoder) releaseReservation() {
	if e.reservedSize > 0 {
		e.manager.memtableSize.Add(-e.reservedSize)
		e.reservedSize = 0
	}
}

func (e *inlineEncoder) releaseMemory() {
	e.releaseReservation()
	if e.firstContent != nil {
		e.manager.blockPool.Put(e.firstContent)
		e.firstContent = nil
	}
	if cap(e.buffer) > maxRetainedBufferSize {
		e.buffer = nil
	}
}

// growForBlock returns buffer with room for a block's delta. Doubling leaves less garbage than the growth of append.
func growForBlock(buffer []byte) []byte {
	if cap(buffer)-len(buffer) >= delta.MaxWholeBlockSize {
		return buffer
	}
	return append(make([]byte, 0, 2*max(len(buffer), delta.MaxWholeBlockSize)), buffer...)
}

// appendDelta appends the change to a block, if any. It never waits for a read:
// a block that is not cached is logged whole.
func (e *inlineEncoder) appendDelta(dst []byte, index uint64, content []byte) []byte {
	dst = growForBlock(dst)
	start, isCached := len(dst), false
	// The cache can hold stale blocks past the committed size.
	if index < e.state.countBlocks() {
		isCached = e.state.cache.Inspect(e.state.getKey(index), func(previous []byte) {
			// Both blocks are often in another core's cache; see journal/commit-prefetch.md.
			prefetch.LoadBytes(previous)
			prefetch.LoadBytes(content)
			if !bytes.Equal(previous, content) {
				dst = delta.AppendDifferenceWithCopies(dst, index, 0, previous, content)
			}
		})
	}
	if !isCached {
		dst = delta.AppendWholeBlock(dst, index, 0, content)
	}
	// The checksum comes last, so that the comparison overlaps the cache misses of both blocks.
	if len(dst) > start {
		delta.SetChecksum(dst[start:], delta.ComputeChecksum(e.checksumSeed, index, content))
		if start == 1 {
			if e.firstContent == nil {
				e.firstContent = e.manager.blockPool.Get().(*[blockSize]byte)
			}
			copy(e.firstContent[:], content)
		}
	}
	return dst
}
