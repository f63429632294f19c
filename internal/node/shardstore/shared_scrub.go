package shardstore

import "slices"

// getScrubRole tells the user of a frozen window whether it verifies that window for all
// other users, or else whether the user that does so has found it intact.
func (r *fileReferences) getScrubRole(reference *frozenFile, windowIndex int) (isVerifier, isVerified bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	users := r.frozenFiles[reference.name]
	hasWindow := func(other *frozenFile) bool { return other.windows.Bit(windowIndex) != 0 }
	if first := slices.IndexFunc(users.references, hasWindow); users.references[first] == reference {
		return slices.ContainsFunc(users.references[first+1:], hasWindow), false
	}
	return false, users.intactWindows.Bit(windowIndex) != 0
}

func (r *fileReferences) setWindowIntact(reference *frozenFile, windowIndex int, isIntact bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	intact := &r.frozenFiles[reference.name].intactWindows
	if intact.SetBit(intact, windowIndex, 0); isIntact {
		intact.SetBit(intact, windowIndex, 1)
	}
}

// scrubWindow verifies blocks, but reads the blocks of a shared window for only one of its
// users. The others check their tables and the blocks that their own deltas change, and all blocks once that window has damage.
// It fails if a block is neither verified nor reported for repair.
func (s *Store) scrubWindow(w *window, blocks span) error {
	w.useBackgroundIO()
	w.loadTable(blocks, selectAll)
	w.recordTableStamps()
	windowIndex, isVerifier, isVerified := int(blocks.first/windowSize), false, false
	if w.frozen != nil {
		isVerifier, isVerified = s.references.getScrubRole(w.frozen, windowIndex)
	}
	if isVerified && !w.hasUnknownChecksum() {
		// A merge that has met a damaged run page leaves a delta that lacks ranges, which only the content reveals.
		for index := range w.getSize() {
			w.blocks[index].isSelected = w.blocks[index].isOverlaid
		}
	}
	s.loadContent(w, w.getBuffer())
	if _, err := w.findUnreadableBlock(); err != nil && !w.reportsUnreadableBlocks() {
		return err
	}
	if s.markVerified(w.shard, blocks); isVerifier {
		// The shard's own deltas and size can hide damage that another user would see.
		clear(w.deltas)
		w.span, w.deltas, w.reportsDamage = getWindowSpan(slot(windowIndex)*windowSize, w.frozen.extent), w.deltas[:0], false
		w.selectBlocks(selectAll)
		s.references.setWindowIntact(w.frozen, windowIndex, s.loadContent(w, w.getBuffer()) == 0 && w.readErr == nil)
	}
	return nil
}

func (w *window) hasUnknownChecksum() bool {
	return slices.ContainsFunc(w.deltas, func(change overlayDelta) bool { return change.Checksum == 0 }) ||
		slices.ContainsFunc(w.blocks[:w.getSize()], func(block windowBlock) bool { return block.checksum == 0 })
}
