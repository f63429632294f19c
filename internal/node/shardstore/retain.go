package shardstore

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// A fold costs a block read and a block write however small the block's deltas are. It therefore
// retains the smallest ones in the log, where they can meet later ones; see journal/shard-storage.md.
const (
	// maxRetainedDeltaSize bounds the bytes of one retained block's deltas.
	maxRetainedDeltaSize = blockSize / 8
	// retainedShareDivisor is the ratio of a shard's unfolded memory to the most that a fold retains.
	retainedShareDivisor = 4
	// maxRetainedSize leaves room in one log entry for the deltas that arrive during the fold.
	maxRetainedSize = wire.MaxPayloadSize / 2
)

type slotSet map[slot]bool

// selectRetainedSlots returns the slots below end whose deltas in runs are smallest.
func selectRetainedSlots(runs []*run, end slot) slotSet {
	sizes := make(map[slot]int)
	for _, r := range runs {
		for elementIndex, element := range r.index {
			sizes[element.slot] += r.getDeltaSize(elementIndex)
		}
	}
	maps.DeleteFunc(sizes, func(index slot, size int) bool { return index >= end || size > maxRetainedDeltaSize })
	type candidate struct {
		size  int
		index slot
	}
	candidates := make([]candidate, 0, len(sizes))
	for index, size := range sizes {
		candidates = append(candidates, candidate{size, index})
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Or(a.size-b.size, cmp.Compare(a.index, b.index)) })
	retained, availableSize := make(slotSet), min(int(getRunsMemorySize(runs)/retainedShareDivisor)-runFixedSize, maxRetainedSize)
	for _, next := range candidates {
		if availableSize -= next.size + runElementSize; availableSize < 0 {
			break
		}
		retained[next.index] = true
	}
	return retained
}

// excludeSlots returns views of runs without the deltas of excluded.
func excludeSlots(runs []*run, excluded slotSet) []*run {
	var views []*run
	for _, r := range runs {
		view := *r
		view.index = slices.DeleteFunc(slices.Clone(r.index), func(element runElement) bool { return excluded[element.slot] })
		if len(view.index) > 0 {
			views = append(views, &view)
		}
	}
	return views
}

// mergeRetainedSlots returns one run with the union of all deltas of the retained slots. It can
// follow any of the shard's runs, since it has their final bytes. The caller holds writeLock.
func (h *shard) mergeRetainedSlots(retained slotSet) (*run, error) {
	type source struct {
		runElement
		runIndex int
	}
	var sources []source
	var stamp uint64
	for runIndex, r := range h.runs {
		for _, element := range r.index {
			if retained[element.slot] {
				sources, stamp = append(sources, source{element, runIndex}), max(stamp, r.stamp)
			}
		}
	}
	slices.SortFunc(sources, func(a, b source) int { return cmp.Or(cmp.Compare(a.slot, b.slot), a.runIndex-b.runIndex) })
	var union delta.Union
	var deltas []byte
	for sourceIndex, next := range sources {
		union.AddBlock(h.runs[next.runIndex].getBlock(next.runElement))
		if sourceIndex+1 == len(sources) || sources[sourceIndex+1].slot != next.slot {
			deltas = union.Flush(deltas)
		}
		if len(deltas) > wire.MaxPayloadSize {
			return nil, fmt.Errorf("the retained deltas of %v have grown above %d bytes", h.key, wire.MaxPayloadSize)
		}
	}
	return h.parseRun(deltas, stamp)
}
