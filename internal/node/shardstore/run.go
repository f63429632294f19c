package shardstore

import (
	"fmt"
	"math"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// run holds the deltas of one part or of consecutive ones, in ascending slot order. It is immutable once published.
type run struct {
	// firstSerial and serial are those of the first and the last part.
	firstSerial, serial uint64
	// stamp is the highest stamp of a delta.
	stamp uint64
	// loggedSize is the size of the partCount log entries.
	partCount, loggedSize int64
	deltas                []byte
	index                 []runElement
}

const (
	// runFixedSize and runElementSize are the bytes of memory that a run uses beside its deltas.
	runFixedSize   = 320
	runElementSize = 12
)

type runElement struct {
	slot slot
	// offset is that of the block's delta in run.deltas.
	offset uint32
	// age is the distance from the delta's stamp to run.stamp.
	age uint32
}

// parseRun validates and indexes deltas, which the result aliases. It returns nil if there are none.
func (h *shard) parseRun(deltas []byte, stamp uint64) (*run, error) {
	if len(deltas) == 0 {
		return nil, nil
	}
	result := &run{stamp: stamp, partCount: 1, deltas: deltas}
	minIndex, index := uint64(0), make([]runElement, 0, 2*windowSize)
	for remaining := deltas; len(remaining) > 0; {
		block, rest, err := delta.ParseBlock(remaining)
		if err != nil {
			return nil, fmt.Errorf("%w: deltas for %v: %w", wire.StatusInvalid, h.key, err)
		}
		if block.HasCopies() {
			return nil, fmt.Errorf("%w: delta for block %d of %v has copies, expected final values", wire.StatusInvalid, block.Index, h.key)
		}
		if block.Index < minIndex || block.Index >= maxBlockCount || h.layout.GetShard(block.Index) != h.key.Shard {
			return nil, fmt.Errorf("%w: delta for block %d, expected a block of %v in [%d, %d)",
				wire.StatusInvalid, block.Index, h.key, minIndex, uint64(maxBlockCount))
		}
		index = append(index, runElement{slot: h.countSlots(block.Index), offset: uint32(len(deltas) - len(remaining))})
		minIndex, remaining = block.Index+1, rest
	}
	result.index = slices.Clone(index) // Growth can leave half of the capacity unused.
	return result, nil
}

func (r *run) getMemorySize() int64 {
	return max(int64(runFixedSize+len(r.deltas)+cap(r.index)*runElementSize)+r.partCount*loggedPartSize, r.loggedSize/maxLogToMemoryRatio)
}

func getRunsMemorySize(runs []*run) (size int64) {
	for _, r := range runs {
		size += r.getMemorySize()
	}
	return size
}

// getDeltaSize returns the size of the encoding of the delta at r.index[elementIndex].
func (r *run) getDeltaSize(elementIndex int) int {
	if elementIndex+1 == len(r.index) {
		return len(r.deltas) - int(r.index[elementIndex].offset)
	}
	return int(r.index[elementIndex+1].offset - r.index[elementIndex].offset)
}

func (r *run) getEnd() slot { return r.index[len(r.index)-1].slot + 1 }

func (r *run) getStamp(element runElement) uint64 { return r.stamp - uint64(element.age) }

// getBlock decodes the delta of an element, which parseRun has validated.
func (r *run) getBlock(element runElement) delta.Block {
	block, _, _ := delta.SplitBlock(r.deltas[element.offset:])
	return block
}

// findElements returns the elements from slot first on.
func (r *run) findElements(first slot) []runElement {
	elementIndex, _ := slices.BinarySearchFunc(r.index, first, func(element runElement, target slot) int {
		return int(element.slot) - int(target)
	})
	return r.index[elementIndex:]
}

// getRunsEnd returns the end of the slots that have a delta in runs.
func getRunsEnd(runs []*run) (end slot) {
	for _, r := range runs {
		end = max(end, r.getEnd())
	}
	return end
}

// overlay iterates over the deltas of several runs in ascending spans of slots.
type overlay []runCursor

type runCursor struct {
	run       *run
	remaining []runElement
}

type overlayDelta struct {
	delta.Block
	slot  slot
	stamp uint64
	// isUnreadable marks the substitute for a delta that a failed read has left unknown.
	isUnreadable bool
}

// newOverlay covers the deltas of runs within blocks.
func newOverlay(runs []*run, blocks span) overlay {
	var cursors overlay
	for _, r := range runs {
		if remaining := r.findElements(blocks.first); len(remaining) > 0 && remaining[0].slot < blocks.end {
			cursors = append(cursors, runCursor{r, remaining})
		}
	}
	return cursors
}

// getNextSlot returns the lowest slot with an unconsumed delta, or the maximum slot.
func (o overlay) getNextSlot() slot {
	next := slot(math.MaxUint32)
	for _, cursor := range o {
		if len(cursor.remaining) > 0 {
			next = min(next, cursor.remaining[0].slot)
		}
	}
	return next
}

// consumeDeltas appends the deltas below end to deltas, oldest run first.
func (o overlay) consumeDeltas(deltas []overlayDelta, end slot) []overlayDelta {
	for index := range o {
		cursor := &o[index]
		for ; len(cursor.remaining) > 0 && cursor.remaining[0].slot < end; cursor.remaining = cursor.remaining[1:] {
			element := cursor.remaining[0]
			deltas = append(deltas, overlayDelta{Block: cursor.run.getBlock(element), slot: element.slot, stamp: cursor.run.getStamp(element)})
		}
	}
	return deltas
}
