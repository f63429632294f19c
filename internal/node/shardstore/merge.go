package shardstore

import (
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

	union    delta.Union
	unions   []byte
	sortKeys []uint64
	merged   []overlayDelta
}

func newMerger() *merger {
	return &merger{output: runWriter{buffer: disk.AllocateAligned(runBufferSize)}}
}

func (s *Store) returnMerger(m *merger) {
	m.output.file.closeFile()
	m.output, m.keptRuns = runWriter{buffer: m.output.buffer}, nil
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

// mergeDeltas sets m.merged to one delta for each slot of w.deltas, in ascending order. It returns the size of their ranges.
// It fails if one needs an unreadable delta, which the new run file would otherwise replace.
func (m *merger) mergeDeltas(w *window) (size int, err error) {
	m.sortKeys, m.merged, m.unions = m.sortKeys[:0], m.merged[:0], m.unions[:0]
	for index := range w.deltas {
		m.sortKeys = append(m.sortKeys, uint64(w.deltas[index].slot)<<32|uint64(index))
	}
	slices.Sort(m.sortKeys)
	for keys := m.sortKeys; len(keys) > 0; {
		count := 1
		for count < len(keys) && keys[count]>>32 == keys[0]>>32 {
			count++
		}
		newest := w.deltas[uint32(keys[count-1])]
		isDamaged, isUnreadable := newest.Checksum == 0, newest.isUnreadable
		if count > 1 {
			for _, key := range keys[:count] {
				change := &w.deltas[uint32(key)]
				isDamaged, isUnreadable = isDamaged || change.Checksum == 0, change.isUnreadable || isUnreadable && !change.IsWhole()
				m.union.AddBlock(change.Block)
			}
			start := len(m.unions)
			m.unions = m.union.Flush(m.unions)
			newest.Block, _, _ = delta.SplitBlock(m.unions[start:]) // Flush appends a valid block.
		}
		if isUnreadable || isDamaged && !newest.IsWhole() {
			if isUnreadable {
				err = w.wrapReadError(newest.slot)
			}
			if !isUnreadable || w.reportsUnreadableBlocks() {
				m.output.store.markDamage(w.shard, newest.slot)
			}
		}
		m.merged, keys = append(m.merged, newest), keys[count:]
		size += len(newest.Ranges)
	}
	return size, err
}
