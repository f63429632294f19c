package shardstore

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/node/walwire"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// preservePinnedBlocks saves what the shard's pins need of the blocks that added, which may be nil, changes or
// that next cuts off. If it cannot, the pins end: a reader never fails a write. The caller holds writeLock.
func (s *Store) preservePinnedBlocks(shard *shard, next *header, added *run) {
	slots, err := s.listUnsavedSlots(shard, next, added)
	if err == nil && len(slots) > 0 {
		err = walwire.CheckUnreservedSpace(s.fileSystem, uint64(len(slots))*blockSize)
	}
	if err == nil {
		err = s.visitStoredBlocks(shard, slots, func(index slot, block windowBlock, content []byte) error {
			if block.isUnreadable {
				return fmt.Errorf("block %d is unreadable", shard.getBlockIndex(index))
			}
			// A lost block keeps the checksum that it ought to have, and so stays lost.
			return s.saveBlock(shard, index, block.checksum, content)
		})
	}
	if err != nil {
		s.options.Logger.Warn("the pins of a shard end early", "database", shard.key.Name, "shard", shard.key.Shard, "cause", err)
		s.dropPins(shard.key)
	}
}

func (v *pinnedVersion) needsSlot(shard *shard, index slot) bool {
	return index < shard.countSlots(v.state.BlockCount) && v.savedBlocks[index] == nil
}

// listUnsavedSlots returns the slots for preservePinnedBlocks in ascending order.
func (s *Store) listUnsavedSlots(shard *shard, next *header, added *run) (slots []slot, err error) {
	s.pins.mutex.Lock()
	defer s.pins.mutex.Unlock()
	versions := s.pins.versions[shard.key]
	if len(versions) == 0 {
		return nil, nil
	}
	end := shard.countSlots(shard.header.BlockCount)
	removed := span{min(shard.countSlots(next.BlockCount), end), end}
	if removed.getSize() > maxSavedBlockCountPerPart {
		return nil, fmt.Errorf("the shard shrinks by %d blocks, limit %d", removed.getSize(), maxSavedBlockCountPerPart)
	}
	if added != nil {
		for _, element := range added.index[:len(added.index)-len(added.findElements(removed.first))] {
			slots = append(slots, element.slot)
		}
	}
	for index := removed.first; index < removed.end; index++ {
		slots = append(slots, index)
	}
	return slices.DeleteFunc(slots, func(index slot) bool {
		return !slices.ContainsFunc(versions, func(version *pinnedVersion) bool { return version.needsSlot(shard, index) })
	}), nil
}

func (s *Store) saveBlock(shard *shard, index slot, checksum uint64, content []byte) error {
	t := &s.pins
	t.mutex.Lock()
	saved := t.undo.allocateBlock(checksum)
	t.mutex.Unlock()
	file, err := s.openUndoFile()
	if err == nil {
		_, err = file.WriteAt(content, saved.page*blockSize)
	}
	defer s.closeUnusedUndoFile()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, version := range t.versions[shard.key] {
		if err == nil && version.needsSlot(shard, index) {
			version.savedBlocks[index] = saved
			t.undo.retainBlock(saved)
		}
	}
	t.undo.releaseBlock(saved)
	for t.undo.referenceCount > s.options.SavedBlockCount && len(t.versions) > 0 {
		t.evictLargestVersionLocked()
	}
	return err
}

// evictLargestVersionLocked ends the pins of the version with the most saved blocks, so that one slow reader does not fail the others.
func (t *pinTable) evictLargestVersionLocked() {
	var candidates []*pinnedVersion
	for _, key := range slices.SortedFunc(maps.Keys(t.versions), Key.Compare) {
		candidates = append(candidates, t.versions[key]...)
	}
	largest := slices.MaxFunc(candidates, func(a, b *pinnedVersion) int { return len(a.savedBlocks) - len(b.savedBlocks) })
	for id := range largest.pinIDs {
		t.removePinLocked(GetKey(&largest.state), id)
	}
}

// readSavedBlock fills content if version has a saved copy of the block in a slot. checksum is 0 if that copy is lost.
func (s *Store) readSavedBlock(version *pinnedVersion, index slot, block uint64, content []byte) (checksum uint64, isSaved bool, err error) {
	s.pins.mutex.Lock()
	saved, file := version.savedBlocks[index], s.pins.undo.file
	s.pins.mutex.Unlock()
	if saved == nil || file == nil {
		return 0, saved != nil, nil
	}
	if _, err := file.ReadAt(content, saved.page*blockSize); err != nil {
		return 0, true, fmt.Errorf("%w: read the saved block %d of %v: %w", wire.StatusPinLost, block, GetKey(&version.state), err)
	}
	if saved.checksum != delta.ComputeChecksum(delta.GetSeed(version.state.Name), block, content) {
		clear(content) // The page may already hold a block of another database.
		return 0, true, nil
	}
	return saved.checksum, true, nil
}

// readCurrentBlocks reads at any version.
func (s *Store) readCurrentBlocks(name string, firstBlock uint64, blockCount uint32) (*wire.BlockRange, error) {
	request := &wire.ReadBlocks{Route: wire.Route{Name: name}, FirstBlock: firstBlock, BlockCount: blockCount, MaxVersion: math.MaxUint64}
	if blockCount <= MaxPointReadBlockCount {
		if result, err := s.readBlocks(request, readPoint, nil); err == nil && !slices.Contains(result.Checksums, 0) {
			return result, nil
		}
	}
	return s.ReadBlocks(request)
}
