package shardstore

import (
	"cmp"
	"fmt"
	"iter"
	"math/big"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// maxGapBlockCount is the number of unneeded blocks that cost less to read or write than a second request.
const maxGapBlockCount = 4

// span is the slots in [first, end).
type span struct {
	first, end slot
}

func (s span) getSize() int { return int(s.end - s.first) }

// getWindowSpan returns the slots from first to the end of its window, or to limit if that is lower.
func getWindowSpan(first, limit slot) span {
	return span{first, min(first-first%windowSize+windowSize, limit)}
}

// window combines the shard file, the run files and the overlay for a span of slots that share a
// table page. It is the unit of all file I/O.
//
// A fold can write the file while a window reads it. That is harmless: the fold
// only changes bytes and table entries that the reader's deltas replace.
type window struct {
	store *Store
	shard *shard
	file  *shardFile
	// begun is the highest valid stamp. A higher one means that the log has lost entries.
	begun   uint64
	overlay overlay
	// runReaders supply the deltas that precede those of overlay, oldest first.
	runReaders []runReader
	// reportsDamage is false if a block that fails its checksum may be intact on disk.
	reportsDamage bool
	// writesWholeTables makes a write load its window from the first slot, and clear the table entries beyond the span.
	writesWholeTables bool

	// bypassesPageCache makes the large transfers of blocks use unbufferedFile, which is opened on demand.
	bypassesPageCache bool
	unbufferedFile    *shardFile
	// maxIOSize bounds each read and write of unbufferedFile.
	maxIOSize int
	// copiedWindows has the frozen windows that a fold has written to the shard file.
	copiedWindows big.Int

	span
	// frozen is the file that has the span, or nil for the shard file.
	frozen *frozenFile
	// readErr is the latest failure of a read of the span.
	readErr error
	table   [blockSize]byte
	blocks  [windowSize]windowBlock
	deltas  []overlayDelta
	buffer  []byte
	// storedDeltas is reusable memory of loadRunFiles.
	storedDeltas []overlayDelta
}

type windowBlock struct {
	tableEntry
	isOverlaid bool
	// isWhole says that the overlay replaces every byte.
	isWhole bool
	// isSelected is set by the user of the window to request the block's content.
	isSelected bool
	// isPadding requests the block's bytes in the file, unverified, to join two writes or to copy a frozen window.
	isPadding bool
	// isLost says that the block is selected and fails its checksum.
	isLost bool
	// isUnreadable says that a failed read has left the block's content or table entry unknown. It may be intact on disk.
	isUnreadable bool
}

func (s *Store) borrowWindow(shard *shard, file *shardFile, begun uint64, deltas overlay) *window {
	w := s.windows.Get().(*window)
	w.store, w.shard, w.file, w.begun, w.overlay, w.reportsDamage = s, shard, file, begun, deltas, true
	w.maxIOSize = windowSize * blockSize
	if file != nil {
		for _, opened := range file.runFiles {
			w.addRunReaders(opened)
		}
	}
	return w
}

func (s *Store) returnWindow(w *window) {
	w.shard, w.file, w.overlay, w.frozen = nil, nil, nil, nil
	w.unbufferedFile.closeFile()
	w.bypassesPageCache, w.unbufferedFile = false, nil
	w.copiedWindows.SetUint64(0)
	w.excludeOldestRuns(len(w.runReaders))
	clear(w.deltas)
	clear(w.storedDeltas)
	s.windows.Put(w)
}

// addRunReaders reuses the memory of earlier readers.
func (w *window) addRunReaders(source runFile) {
	for _, stored := range source.index.listRuns() {
		w.runReaders = slices.Grow(w.runReaders, 1)[:len(w.runReaders)+1]
		r := &w.runReaders[len(w.runReaders)-1]
		*r = runReader{file: source.file, index: stored, buffer: r.buffer[:0], decoder: r.decoder}
	}
}

// excludeOldestRuns makes the window ignore the first count stored runs.
func (w *window) excludeOldestRuns(count int) {
	readers := w.runReaders
	for position := range readers {
		if position < count {
			readers[position].file, readers[position].index = nil, nil
		} else if count > 0 {
			readers[position-count], readers[position] = readers[position], readers[position-count]
		}
	}
	w.runReaders = readers[:len(readers)-count]
}

// findNextSlot returns a slot at or before the next delta and in its window, or the maximum slot.
// It ignores the windows of run files that start before first.
func (w *window) findNextSlot(first slot) slot {
	next := w.overlay.getNextSlot()
	for position := range w.runReaders {
		next = min(next, w.runReaders[position].index.findNextWindow(first).first)
	}
	return next
}

// getBuffer returns reusable room for the window's content.
func (w *window) getBuffer() []byte {
	w.buffer = resizeAligned(w.buffer, w.getSize()*blockSize)
	return w.buffer
}

// loadTable moves the window forward to blocks, and selects those that satisfy predicate.
func (w *window) loadTable(blocks span, predicate func(*windowBlock) bool) {
	w.loadOverlay(blocks)
	w.loadRunFiles()
	w.selectBlocks(predicate)
}

// loadChanges is loadTable for the blocks that may have changed after version since. If there are none, it reads no run file, and mostly no table.
func (w *window) loadChanges(blocks span, since uint64) {
	isChanged := func(block *windowBlock) bool { return block.checksum == 0 || block.stamp > since }
	var maxStamp uint64
	for position := range w.runReaders {
		maxStamp = max(maxStamp, w.runReaders[position].index.getWindow(blocks.first).maxStamp)
	}
	w.loadOverlay(blocks)
	if maxStamp <= since && w.isTableUnchanged(since) &&
		!slices.ContainsFunc(w.deltas, func(change overlayDelta) bool { return change.stamp > since }) {
		clear(w.blocks[:w.getSize()])
		return
	}
	w.selectBlocks(isChanged)
	w.recordTableStamps()
	if maxStamp > since || slices.ContainsFunc(w.blocks[:w.getSize()], func(block windowBlock) bool { return block.isSelected }) {
		overlayCount := len(w.deltas)
		if w.loadRunFiles(); len(w.deltas) > overlayCount {
			w.selectBlocks(isChanged)
		}
	}
}

// loadOverlay moves the window forward to blocks, and sets w.deltas to their deltas in memory.
func (w *window) loadOverlay(blocks span) {
	clear(w.deltas)
	w.span, w.deltas = blocks, w.overlay.consumeDeltas(w.deltas[:0], blocks.end)
	w.frozen, w.readErr = w.file.findFrozenFile(blocks.first), nil
}

// loadRunFiles inserts the deltas of the run files before w.deltas.
func (w *window) loadRunFiles() {
	clear(w.storedDeltas)
	stored := w.storedDeltas[:0]
	for position := range w.runReaders {
		stored = w.runReaders[position].appendDeltas(stored, w.span)
		w.readErr = cmp.Or(w.runReaders[position].readErr, w.readErr)
	}
	if w.storedDeltas = stored; len(stored) > 0 {
		w.deltas, w.storedDeltas = append(stored, w.deltas...), w.deltas
	}
}

// selectBlocks describes each block by w.deltas or else the table, and selects those that satisfy predicate.
func (w *window) selectBlocks(predicate func(*windowBlock) bool) {
	clear(w.blocks[:w.getSize()])
	for _, change := range w.deltas {
		block := &w.blocks[change.slot-w.first]
		block.tableEntry = tableEntry{change.Checksum, change.stamp}
		block.isOverlaid, block.isWhole = true, block.isWhole || change.IsWhole()
		block.isUnreadable = change.isUnreadable || block.isUnreadable && !change.IsWhole()
	}
	var tableErr error
	if slices.ContainsFunc(w.blocks[:w.getSize()], func(block windowBlock) bool { return !block.isOverlaid }) {
		tableErr = w.readTable()
	}
	for index := range w.getSize() {
		block := &w.blocks[index]
		if !block.isOverlaid {
			w.markUnreadable(index, tableErr)
			if stored := decodeTableEntry(w.table[index*tableEntrySize:]); tableErr == nil && stored.stamp <= w.begun {
				block.tableEntry = stored
			}
		}
		block.isSelected = predicate(block)
	}
}

func selectAll(*windowBlock) bool { return true }

// loadContent puts the selected blocks into content, which starts at the
// window's first slot. It reports the lost and the unreadable ones for repair.
// A caller that stores or sends the result first calls findUnreadableBlock.
func (s *Store) loadContent(w *window, content []byte) (lostCount int) {
	needsRead := func(block *windowBlock) bool { return block.isSelected && !block.isWhole || block.isPadding }
	for first, end := range w.findRanges(needsRead) {
		if w.readRange(content[first*blockSize:end*blockSize], getBlockOffset(w.first+slot(first))) == nil {
			continue
		}
		// A bad sector fails the whole range.
		for index := first; index < end; index++ {
			if needsRead(&w.blocks[index]) {
				w.markUnreadable(index, w.readStored(getBlockContent(content, index), getBlockOffset(w.first+slot(index))))
			}
		}
	}
	for _, change := range w.deltas {
		if index := int(change.slot - w.first); w.blocks[index].isSelected {
			change.Apply(getBlockContent(content, index))
		}
	}
	for index := range w.getSize() {
		block, blockSlot := &w.blocks[index], w.first+slot(index)
		if block.isSelected {
			block.isLost = block.checksum != delta.ComputeChecksum(w.shard.seed, w.shard.getBlockIndex(blockSlot), getBlockContent(content, index))
			block.isUnreadable = block.isUnreadable && block.isLost
		}
		if block.isUnreadable && w.reportsUnreadableBlocks() {
			s.markDamage(w.shard, blockSlot)
		} else if block.isLost && !block.isUnreadable {
			if lostCount++; w.reportsDamage {
				s.markDamage(w.shard, blockSlot)
			}
		}
	}
	return lostCount
}

// loadSlots moves the window forward to the ascending slots, which share a table page, and loads their content into its buffer.
func (w *window) loadSlots(slots []slot) {
	w.loadTable(span{slots[0], slots[len(slots)-1] + 1}, func(*windowBlock) bool { return false })
	for _, index := range slots {
		w.blocks[index-w.first].isSelected = true
	}
	w.store.loadContent(w, w.getBuffer())
}

// computeDigest follows loadContent into the window's buffer, and returns the digest of the selected block at index unless that is lost.
func (w *window) computeDigest(index int) (digest wire.BlockDigest) {
	if !w.blocks[index].isLost {
		digest = wire.ComputeBlockDigest(getBlockContent(w.buffer, index))
	}
	return digest
}

// addPadding marks the blocks between nearby selected ones.
func (w *window) addPadding() {
	for first, end := range w.findRanges(isSelected) {
		for index := first; index < end; index++ {
			w.blocks[index].isPadding = !w.blocks[index].isSelected
		}
	}
}

// storeContent writes the selected blocks with their padding, and then the table.
// A lost block keeps the checksum that it ought to have, and so stays lost.
func (w *window) storeContent(write func(data []byte, offset int64) error) error {
	for first, end := range w.findRanges(func(block *windowBlock) bool { return block.isSelected || block.isPadding }) {
		if err := write(w.buffer[first*blockSize:end*blockSize], getBlockOffset(w.first+slot(first))); err != nil {
			return err
		}
	}
	for index, block := range w.blocks[:w.getSize()] {
		if block.isSelected {
			block.encodeEntry(w.table[index*tableEntrySize:])
		}
	}
	table := w.table[:w.getSize()*tableEntrySize]
	if w.writesWholeTables {
		// The kernel reads a page before it changes a part of it, so only a whole page replaces a bad sector.
		clear(w.table[len(table):])
		table = w.table[:]
	}
	if err := write(table, getTableOffset(w.first)); err != nil {
		return fmt.Errorf("%w of window %d: %w", errTableWrite, w.first/windowSize, err)
	}
	return nil
}

func isSelected(block *windowBlock) bool { return block.isSelected }

// findRanges yields the bounds in w.blocks of each range of blocks that satisfy
// predicate. Ranges that are at most maxGapBlockCount blocks apart are merged.
func (w *window) findRanges(predicate func(*windowBlock) bool) iter.Seq2[int, int] {
	return func(yield func(first, end int) bool) {
		first, end := 0, 0
		for index := range w.getSize() {
			if !predicate(&w.blocks[index]) {
				continue
			}
			if first == end || index > end+maxGapBlockCount {
				if first < end && !yield(first, end) {
					return
				}
				first = index
			}
			end = index + 1
		}
		if first < end {
			yield(first, end)
		}
	}
}

func getBlockContent(content []byte, index int) []byte {
	return content[index*blockSize : (index+1)*blockSize]
}
