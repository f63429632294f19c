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
	slots := s.listUnsavedSlots(shard, next, added)
	if len(slots) == 0 {
		return
	}
	err := walwire.CheckUnreservedSpace(s.fileSystem, uint64(len(slots))*blockSize)
	isDiskFull := wire.IsDiskFullError(err)
	if err == nil || isDiskFull && len(slots) <= maxMemoryBlockCount {
		err = s.visitStoredBlocks(shard, slots, func(index slot, block windowBlock, content []byte) error {
			if block.isUnreadable {
				return fmt.Errorf("block %d is unreadable", shard.getBlockIndex(index))
			}
			// A lost block keeps the checksum that it ought to have, and so stays lost.
			if !isDiskFull {
				err := s.saveBlock(shard, index, block.checksum, content)
				if isDiskFull = wire.IsDiskFullError(err); !isDiskFull {
					return err
				}
			}
			s.saveBlockInMemory(shard, index, block.checksum, content)
			return nil
		})
	}
	if err != nil {
		s.options.Logger.Warn("the pins of a shard end early", "database", shard.key.Name, "shard", shard.key.Shard, "cause", err)
		s.dropPins(shard.key)
	}
}

// needsSlot reports whether a change of the block in a slot must be saved in v. If
// v ends before that slot, an older version needs nothing either: it has saved the block when that was cut off.
func (v *pinnedVersion) needsSlot(index slot) bool {
	_, isSaved := v.savedBlocks[index]
	return index < v.slotCount && !isSaved
}

// findSavedBlock returns the block that the first change after v has saved.
func (v *pinnedVersion) findSavedBlock(index slot) (saved savedBlock, isSaved bool) {
	for ; v != nil && !isSaved; v = v.next {
		saved, isSaved = v.savedBlocks[index]
	}
	return saved, isSaved
}

// listSavedSlots returns the slots that have changed since v, in ascending order.
func (v *pinnedVersion) listSavedSlots() (slots []slot) {
	for ; v != nil; v = v.next {
		slots = slices.AppendSeq(slots, maps.Keys(v.savedBlocks))
	}
	slices.Sort(slots)
	return slices.Compact(slots)
}

// getNewestLocked returns nil if the shard has no pin.
func (t *pinTable) getNewestLocked(key Key) *pinnedVersion {
	if versions := t.versions[key]; len(versions) > 0 {
		return versions[len(versions)-1]
	}
	return nil
}

// listUnsavedSlots returns the slots for preservePinnedBlocks in ascending order.
func (s *Store) listUnsavedSlots(shard *shard, next *header, added *run) (slots []slot) {
	s.pins.mutex.Lock()
	defer s.pins.mutex.Unlock()
	newest := s.pins.getNewestLocked(shard.key)
	if newest == nil {
		return nil
	}
	end := shard.countSlots(shard.header.BlockCount)
	removed := span{min(shard.countSlots(next.BlockCount), end), end}
	if added != nil {
		for _, element := range added.index[:len(added.index)-len(added.findElements(removed.first))] {
			slots = append(slots, element.slot)
		}
	}
	for index := removed.first; index < removed.end; index++ {
		slots = append(slots, index)
	}
	return slices.DeleteFunc(slots, func(index slot) bool { return !newest.needsSlot(index) })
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
	if err != nil {
		t.undo.releaseBlock(saved)
		return err
	}
	s.addSavedBlockLocked(shard.key, index, saved)
	return nil
}

func (s *Store) saveBlockInMemory(shard *shard, index slot, checksum uint64, content []byte) {
	defer s.closeUnusedUndoFile()
	s.pins.mutex.Lock()
	defer s.pins.mutex.Unlock()
	s.addSavedBlockLocked(shard.key, index, s.pins.undo.copyToMemory(checksum, content))
}

// addSavedBlockLocked gives saved to the newest version of a shard, and ends pins while their blocks exceed a limit.
func (s *Store) addSavedBlockLocked(key Key, index slot, saved savedBlock) {
	t := &s.pins
	if newest := t.getNewestLocked(key); newest != nil && newest.needsSlot(index) {
		newest.savedBlocks[index] = saved
	} else {
		t.undo.releaseBlock(saved)
	}
	for (t.undo.referenceCount > s.options.SavedBlockCount || t.undo.memoryBlockCount > maxMemoryBlockCount) && len(t.versions) > 0 {
		t.removeOldestVersionLocked(t.findLargestShardLocked())
	}
}

// findLargestShardLocked returns the shard with the most saved blocks, so that one slow reader does not fail the others.
func (t *pinTable) findLargestShardLocked() Key {
	return slices.MaxFunc(slices.SortedFunc(maps.Keys(t.versions), Key.Compare), func(a, b Key) int { return t.countSavedBlocksLocked(a) - t.countSavedBlocksLocked(b) })
}

func (t *pinTable) countSavedBlocksLocked(key Key) (count int) {
	for _, version := range t.versions[key] {
		count += len(version.savedBlocks)
	}
	return count
}

// readSavedBlock fills content if version has a saved copy of the block in a slot. checksum is 0 if that copy is lost.
func (s *Store) readSavedBlock(version *pinnedVersion, index slot, block uint64, content []byte) (checksum uint64, isSaved bool, err error) {
	s.pins.mutex.Lock()
	saved, isSaved := version.findSavedBlock(index)
	file := s.pins.undo.file
	s.pins.mutex.Unlock()
	if saved.content != nil {
		copy(content, saved.content)
	} else if !isSaved || file == nil {
		return 0, isSaved, nil
	} else if _, err := file.ReadAt(content, saved.page*blockSize); err != nil {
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
	if result := s.ReadPointBlocks(request); result != nil {
		return result, nil
	}
	return s.ReadBlocks(request)
}
