package shardstore

import (
	"math/bits"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
)

// merger combines the deltas of a fold per block, and moves those to a new run file that do not justify a block write yet.
type merger struct {
	output runWriter
	// fileExtent is that of the header. Blocks from there on extend the shard file.
	fileExtent slot
	// keptRuns are the stored runs that the fold does not merge.
	keptRuns []*runIndex
	// writesWholeWindows is that of the foldPlan.
	writesWholeWindows bool

	ranges rangeMerger
	// unions holds the ranges of the elements of merged that combine several deltas.
	unions []byte
	merged []overlayDelta
	// latestLinks has for each slot of a window the link to its newest delta, and previousLinks
	// for each delta the link to the previous one of its slot. A link is an index plus 1, or 0.
	latestLinks   [windowSize]int32
	previousLinks []int32
}

// rangeMerger is the reusable memory with which the deltas of one block are merged.
type rangeMerger struct {
	// merged is the result so far, which may alias an input or buffers[0].
	merged  []byte
	buffers [2][]byte
}

// prependRanges adds ranges that apply before all those in merged. The oldest are mostly the largest, and are so copied only once.
func (r *rangeMerger) prependRanges(older []byte) {
	r.merged = delta.AppendMergedRanges(r.buffers[1][:0], older, r.merged)
	r.buffers[0], r.buffers[1] = r.merged, r.buffers[0]
}

func newMerger() *merger {
	return &merger{output: runWriter{buffer: disk.AllocateAligned(runBufferSize)}}
}

func (s *Store) returnMerger(m *merger) {
	m.output.file.closeFile()
	m.output, m.keptRuns, m.ranges.merged = runWriter{buffer: m.output.buffer}, nil, nil
	clear(m.merged[:cap(m.merged)])
	s.mergers.Put(m)
}

// divertDeltas leaves in w.deltas only what the fold must write to the shard file.
func (m *merger) divertDeltas(w *window) error {
	size, err := m.mergeDeltas(w)
	if err != nil {
		return err
	}
	// A delta in a run that stays would apply on top of the newer block.
	var shadowed runWindow
	for _, kept := range m.keptRuns {
		shadowed.addWindow(kept.getWindow(w.first))
	}
	// Large deltas wait for a merge of both files, where they share table writes and flushes. In a frozen window one would copy all blocks.
	writesLargeDeltas := len(m.keptRuns) == 0 && w.file.findFrozenFile(w.first) == nil
	isBlockDue := func(change overlayDelta) bool {
		return change.slot >= m.fileExtent || writesLargeDeltas && len(change.Ranges) >= largeDeltaSize
	}
	isWindowDue := size >= getWriteBackSize(w.span) || m.writesWholeWindows && slices.ContainsFunc(m.merged, isBlockDue)
	clear(w.deltas)
	w.deltas = w.deltas[:0]
	for index := range m.merged {
		change := &m.merged[index]
		if (isWindowDue || isBlockDue(*change)) && !shadowed.hasSlot(change.slot) {
			w.deltas = append(w.deltas, *change)
		} else if err := m.output.appendDelta(change); err != nil {
			return err
		}
	}
	return nil
}

// divertBlockedWindow moves the deltas of a window that readErr has kept from the shard file to the run file, which needs no
// read. It returns readErr if the run file has other deltas of the window already.
func (m *merger) divertBlockedWindow(w *window, readErr error) error {
	if len(w.deltas) < len(m.merged) {
		return readErr
	}
	// Added blocks are whole deltas, so they need no bytes of the shard file. That must still reach FileExtent, or it would count as truncated.
	if end := m.merged[len(m.merged)-1].slot + 1; end > m.fileExtent && w.frozen == nil {
		if err := w.file.extendToSlots(end); err != nil {
			return err
		}
	}
	w.copiedWindows.SetBit(&w.copiedWindows, int(w.first/windowSize), 0)
	for index := range m.merged {
		if err := m.output.appendDelta(&m.merged[index]); err != nil {
			return err
		}
	}
	return nil
}

// mergeDeltas sets m.merged to one delta for each slot of w.deltas, in ascending order. It returns the size of their ranges.
// It fails if one needs an unreadable delta, which the new run file would otherwise replace.
func (m *merger) mergeDeltas(w *window) (size int, err error) {
	m.merged, m.unions, m.previousLinks = m.merged[:0], m.unions[:0], m.previousLinks[:0]
	var present runWindow
	for index := range w.deltas {
		deltaSlot := w.deltas[index].slot
		m.previousLinks = append(m.previousLinks, m.latestLinks[deltaSlot%windowSize])
		m.latestLinks[deltaSlot%windowSize] = int32(index + 1)
		present.addSlot(deltaSlot)
	}
	for wordIndex, word := range present.bitmap {
		for ; word != 0; word &= word - 1 {
			latest := &m.latestLinks[wordIndex*64+bits.TrailingZeros64(word)]
			m.merged = append(m.merged, w.deltas[*latest-1])
			result := &m.merged[len(m.merged)-1]
			isDamaged, isUnreadable := m.mergeOlderDeltas(result, w.deltas, m.previousLinks[*latest-1])
			if *latest = 0; isUnreadable {
				err = w.wrapReadError(result.slot)
			}
			if isUnreadable && w.reportsUnreadableBlocks() || !isUnreadable && isDamaged && !result.IsWhole() {
				w.store.markDamage(w.shard, result.slot)
			}
			size += len(result.Ranges)
		}
	}
	return size, err
}

// mergeOlderDeltas adds the ranges of the deltas from link on to newest. It reports whether any of them is
// damaged, and whether any is unreadable, without later ones that replace the whole block.
func (m *merger) mergeOlderDeltas(newest *overlayDelta, deltas []overlayDelta, link int32) (isDamaged, isUnreadable bool) {
	isDamaged, isUnreadable = newest.Checksum == 0, newest.isUnreadable
	for m.ranges.merged = newest.Ranges; link != 0; {
		older := &deltas[link-1]
		isDamaged = isDamaged || older.Checksum == 0
		isUnreadable = isUnreadable || older.isUnreadable && !(delta.Block{Ranges: m.ranges.merged}).IsWhole()
		if link = m.previousLinks[link-1]; link != 0 {
			m.ranges.prependRanges(older.Ranges)
		} else {
			start := len(m.unions)
			m.unions = delta.AppendMergedRanges(m.unions, older.Ranges, m.ranges.merged)
			newest.Ranges = m.unions[start:]
		}
	}
	return isDamaged, isUnreadable
}
