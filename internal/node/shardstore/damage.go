package shardstore

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

var errNoIntactCopy = errors.New("it has lost blocks, and no peer has its version")

// ReportCorruption requests a peer's copy of a block that a reader has rejected.
func (s *Store) ReportCorruption(name string, block uint64) {
	shard := s.findShard(Key{name, s.options.Layout.GetShard(block)})
	if shard != nil && block < shard.getHeader().BlockCount {
		s.markDamage(shard, shard.countSlots(block))
	}
}

// findDamage returns the index in shard.damage of the window of index. The caller holds Store.mutex.
func findDamage(shard *shard, index slot) (damageIndex int, isFound bool) {
	return slices.BinarySearchFunc(shard.damage, index, func(damaged span, target slot) int {
		return int(damaged.first/windowSize) - int(target/windowSize)
	})
}

func (s *Store) markDamage(shard *shard, index slot) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.counters.lostBlocks.Add(1)
	damageIndex, isFound := findDamage(shard, index)
	if isFound {
		damaged := &shard.damage[damageIndex]
		damaged.first, damaged.end = min(damaged.first, index), max(damaged.end, index+1)
		return
	}
	if len(shard.damage) == 0 {
		s.options.Logger.Error("shard replica has a lost block", "database", shard.key.Name, "block", shard.getBlockIndex(index))
		channels.Notify(s.repairSignal)
		s.noteSuspectShard()
	}
	shard.damage = slices.Insert(shard.damage, damageIndex, span{index, index + 1})
}

// isDamagedLocked needs Store.mutex.
func (h *shard) isDamagedLocked() bool { return len(h.damage) > 0 || h.unreadableSince.Load() != nil }

// ListDamagedShards returns the shards of group that await a patch or have an unreadable file.
func (s *Store) ListDamagedShards(group placement.GroupIndex) []Key {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var keys []Key
	for key, shard := range s.groups[group] {
		if shard.isDamagedLocked() {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, Key.Compare)
	return keys
}

// FindDamage returns the first block of the first range of blocks that awaits a
// patch and starts at or after firstBlock.
func (s *Store) FindDamage(key Key, firstBlock uint64) (block uint64, isFound bool) {
	shard := s.findShard(key)
	if shard == nil {
		return 0, false
	}
	first := shard.countSlots(firstBlock)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	damageIndex, _ := findDamage(shard, first)
	for _, damaged := range shard.damage[damageIndex:] {
		if damaged.first >= first {
			return shard.getBlockIndex(damaged.first), true
		}
	}
	return 0, false
}

// PatchBlocks replaces the damaged range that starts at firstBlock with the intact
// blocks of page, a peer's changes since version 0 from firstBlock on. It wraps
// wire.StatusCorrupt if lost blocks remain there.
func (s *Store) PatchBlocks(key Key, firstBlock uint64, page *wire.ChangePage) error {
	deltaSize := len(page.Deltas)
	if block, isBlocking := s.FindBlockingDamage(key); isBlocking && firstBlock == block {
		deltaSize = 0
	}
	shard, err := s.lockForPeer(key, page, deltaSize)
	if err != nil {
		return err
	}
	first := shard.countSlots(firstBlock)
	err = s.applyPatch(shard, first, page)
	shard.writeLock.release()
	if err != nil {
		return err
	}
	// Damage such as a truncated file continues in the next window.
	damaged := getWindowSpan(first-first%windowSize, maxBlockCount)
	lostCount, err := s.verifyWindow(shard, damaged.first)
	if err == nil {
		_, err = s.verifyWindow(shard, damaged.end)
	}
	if err == nil && lostCount > 0 {
		return fmt.Errorf("%w: %v still has %d lost blocks near block %d", wire.StatusCorrupt, key, lostCount, firstBlock)
	}
	return err
}

func (s *Store) applyPatch(shard *shard, first slot, page *wire.ChangePage) error {
	next := shard.header
	if page.State.AppliedLSN < next.AppliedLSN {
		return fmt.Errorf("%w: the peer has version %d of %v, below %d", wire.StatusShardBehind, page.State.AppliedLSN, shard.key, next.AppliedLSN)
	}
	offered, err := shard.parseRun(page.Deltas, page.State.MaxWrittenLSN)
	if err != nil {
		return err
	}
	var damaged span
	s.mutex.Lock()
	if damageIndex, isFound := findDamage(shard, first); isFound {
		damaged = shard.damage[damageIndex]
	}
	s.mutex.Unlock()
	var deltas []byte
	if offered != nil {
		for _, element := range offered.findElements(damaged.first) {
			if block := offered.getBlock(element); element.slot < damaged.end && block.IsWhole() {
				deltas = delta.AppendBlock(deltas, block)
			}
		}
	}
	if blocking := shard.blockingWindow.Load(); blocking != nil && *blocking == first-first%windowSize {
		deltas = shard.appendLostBlocks(deltas, span{max(damaged.first, shard.countSlots(page.State.BlockCount)), min(damaged.end, shard.extent)})
		deltas = shard.omitBufferedBlocks(deltas)
	}
	if len(deltas) > 0 {
		patch, err := shard.parseRun(deltas, page.State.MaxWrittenLSN)
		if err != nil {
			return err
		}
		next.MaxWrittenLSN = max(next.MaxWrittenLSN, page.State.MaxWrittenLSN)
		if err := s.applyRun(shard, next, patch, next.BlockCount, true); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if damageIndex, isFound := findDamage(shard, first); isFound && shard.damage[damageIndex] == damaged {
		shard.damage = slices.Delete(shard.damage, damageIndex, damageIndex+1)
		s.requestRecordSave()
	}
	return nil
}

// appendLostBlocks appends whole deltas with checksum 0, which a fold stores without a read. They stand in for the
// blocks that a peer's version has cut off: no peer can supply those, and every later version lacks or replaces them.
func (h *shard) appendLostBlocks(deltas []byte, blocks span) []byte {
	var zeros [blockSize]byte
	for index := blocks.first; index < blocks.end; index++ {
		deltas = delta.AppendWholeBlock(deltas, h.getBlockIndex(index), 0, zeros[:])
	}
	return deltas
}

// omitBufferedBlocks returns the whole deltas that differ from their block's newest delta in memory. Repair repeats a patch
// that leaves the fold blocked, and neither a fold nor the memory limit bounds its log entries. The caller holds writeLock.
func (h *shard) omitBufferedBlocks(deltas []byte) (changed []byte) {
	for block, rest, isComplete := delta.SplitBlock(deltas); isComplete; block, rest, isComplete = delta.SplitBlock(rest) {
		if !h.isNewestDelta(block) {
			changed = delta.AppendBlock(changed, block)
		}
	}
	return changed
}

// isNewestDelta reports whether block equals the newest delta of its slot in runs.
func (h *shard) isNewestDelta(block delta.Block) bool {
	index := h.countSlots(block.Index)
	for _, r := range slices.Backward(h.runs) {
		if elements := r.findElements(index); len(elements) > 0 && elements[0].slot == index {
			newest := r.getBlock(elements[0])
			return newest.Checksum == block.Checksum && bytes.Equal(newest.Ranges, block.Ranges)
		}
	}
	return false
}

// DiscardVersion empties a damaged replica, unless its version is no longer the given one. The epoch remains.
func (s *Store) DiscardVersion(key Key, version uint64) error {
	return s.modifyShard(key, func(shard *shard) error {
		if shard.header.AppliedLSN != version {
			return nil
		}
		if err := s.resetShard(shard, errNoIntactCopy); err != nil {
			return fmt.Errorf("discard version %d of %v: %w", version, key, err)
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		shard.damage = nil
		return nil
	})
}

// VerifyBlocks checks about 1 MiB of a shard's blocks from firstBlock on, and
// reports the lost and the unreadable ones for repair. It returns the block at which to continue, and
// a blockCount of 0 at the end of the shard.
func (s *Store) VerifyBlocks(key Key, firstBlock uint64) (nextBlock uint64, blockCount int, err error) {
	shard, err := s.getReadableShard(key)
	if err != nil {
		return 0, 0, err
	}
	first := shard.countSlots(firstBlock)
	if first == 0 {
		shard.evictRunIndexes()
	}
	blockCount, err = s.readWindow(shard, first, s.scrubWindow)
	if err != nil {
		return firstBlock, 0, err
	}
	return shard.getBlockIndex(first + slot(blockCount)), blockCount, nil
}

func (s *Store) verifyWindow(shard *shard, first slot) (lostCount int, err error) {
	_, err = s.readWindow(shard, first, func(w *window, blocks span) error {
		w.loadTable(blocks, selectAll)
		lostCount = s.loadContent(w, w.getBuffer())
		_, err := w.findUnreadableBlock()
		return err
	})
	return lostCount, err
}

// readWindow calls read for the blocks from first to the end of its window, if there are any.
func (s *Store) readWindow(shard *shard, first slot, read func(*window, span) error) (blockCount int, err error) {
	err = s.readSnapshot(shard, getWindowSpan(first, maxBlockCount), readOnce, func(w *window, blocks span) error {
		if blocks.first < blocks.end {
			blockCount = blocks.getSize()
			return read(w, blocks)
		}
		return nil
	})
	return blockCount, err
}
