package shardstore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// These limits bound the time for which ReadChanges delays a writer.
const (
	maxScannedWindowCount = 256
	maxScannedDeltaCount  = 16 * windowSize
)

type readMode int

const (
	// readByPath opens the file, and reports damage.
	readByPath readMode = iota
	// readOnce is readByPath that displaces nothing from the page cache.
	readOnce
)

// readSnapshot calls read with a window on the slots of blocks below the
// replica's BlockCount. The replica's state does not change during the call.
func (s *Store) readSnapshot(shard *shard, blocks span, mode readMode, read func(*window, span) error) error {
	shard.mutex.RLock()
	err := s.readSnapshotLocked(shard, blocks, mode, read)
	shard.mutex.RUnlock()
	return s.handleReadError(shard, err)
}

// handleReadError resets the shard if err, which may be nil, reports an invalid file. The caller holds no lock.
func (s *Store) handleReadError(shard *shard, err error) error {
	if errors.Is(err, errInvalidFile) {
		return errors.Join(fmt.Errorf("%w: read %v: %w", wire.StatusCorrupt, shard.key, err), s.modifyShard(shard.key, s.resetIfInvalid))
	}
	return err
}

func (s *Store) readSnapshotLocked(shard *shard, blocks span, mode readMode, read func(*window, span) error) (err error) {
	var file *shardFile
	if shard.header.FileExtent > 0 {
		var flags disk.OpenFlags
		if mode == readOnce {
			flags = disk.OpenRandom | disk.OpenUncached
		}
		if file, err = s.openFile(shard, &shard.header, flags); err != nil {
			return err
		}
		defer file.closeFile()
	}
	blocks.end = min(blocks.end, shard.countSlots(shard.header.BlockCount))
	buffer := s.borrowWindow(shard, file, shard.header.MaxWrittenLSN, newOverlay(shard.runs, blocks))
	defer s.returnWindow(buffer)
	return read(buffer, blocks)
}

// getReadableShard returns the shard of key. An absent shard is empty and at version 0.
func (s *Store) getReadableShard(key Key) (*shard, error) {
	if !s.IsRecovered() {
		return nil, ErrRecovering
	}
	if shard := s.findShard(key); shard != nil {
		return shard, nil
	}
	return newShard(key, s.options.Layout), s.validateKey(key)
}

// ReadBlocks returns one snapshot of consecutive blocks of a stripe. A block that
// is lost, or beyond the replica's BlockCount, has checksum 0. An unreadable block fails the request.
func (s *Store) ReadBlocks(request *wire.ReadBlocks) (*wire.BlockRange, error) {
	s.counters.blockingReads.Add(1)
	layout, first, count := s.options.Layout, request.FirstBlock, uint64(request.BlockCount)
	if count == 0 || count > wire.MaxPayloadSize/blockSize || first > maxBlockCount-count ||
		layout.GetStripe(first) != layout.GetStripe(first+count-1) {
		return nil, fmt.Errorf("%w: read of %d blocks from block %d, expected 1 to %d blocks within a stripe of %d",
			wire.StatusInvalid, count, first, wire.MaxPayloadSize/blockSize, layout.StripeBlockCount)
	}
	shard, err := s.getReadableShard(Key{request.Name, layout.GetShard(first)})
	if err != nil {
		return nil, err
	}
	s.countRead(shard)
	var result *wire.BlockRange
	firstSlot := shard.countSlots(first)
	err = s.readSnapshot(shard, span{firstSlot, firstSlot + slot(count)}, readByPath, func(w *window, blocks span) error {
		state := &shard.header
		if state.AppliedLSN < request.MinVersion {
			return s.refuseBehind(shard, request.MinVersion, request.MinVersion)
		}
		if state.MaxWrittenLSN > request.MaxVersion {
			return fmt.Errorf("%w: %v has begun version %d, above %d", wire.StatusShardAhead, shard.key, state.MaxWrittenLSN, request.MaxVersion)
		}
		result = &wire.BlockRange{AppliedLSN: state.AppliedLSN, MaxWrittenLSN: state.MaxWrittenLSN, Checksums: make([]uint64, count), Data: make([]byte, count*blockSize)}
		for next := blocks.first; next < blocks.end; next = w.end {
			offset := int(next - firstSlot)
			w.loadTable(getWindowSpan(next, blocks.end), selectAll)
			s.loadContent(w, result.Data[offset*blockSize:])
			if _, err := w.findUnreadableBlock(); err != nil {
				return err
			}
			for index, block := range w.blocks[:w.getSize()] {
				if !block.isLost {
					result.Checksums[offset+index] = block.checksum
				} else {
					clear(getBlockContent(result.Data, offset+index)) // The bytes may be those of a relative.
				}
			}
		}
		return nil
	})
	return result, err
}

// ReadChanges returns one snapshot of a page of the blocks that may have changed
// after request.Since. A lost block is a delta without ranges whose checksum is
// that of the correct content, or 0 if that is unknown. A page ends before
// an unreadable block, and a request that starts there fails.
func (s *Store) ReadChanges(request *wire.ReadChanges) (*wire.ChangePage, error) {
	shard, err := s.getReadableShard(Key{request.Name, request.Shard})
	if err != nil {
		return nil, err
	}
	if len(request.KnownDigests) > 0 {
		return s.readDifferences(shard, request)
	}
	page := &wire.ChangePage{}
	next := shard.countSlots(request.FirstBlock)
	scanned := span{next, getWindowSpan(next, maxBlockCount).end + (maxScannedWindowCount-1)*windowSize}
	err = s.readSnapshot(shard, scanned, readByPath, func(w *window, blocks span) error {
		w.useBackgroundIO()
		deltaCount, limit := 0, s.options.PageBlockCount
		for blockCount := 0; next < blocks.end && blockCount < limit && deltaCount < maxScannedDeltaCount; next = w.end {
			w.loadChanges(getWindowSpan(next, min(blocks.end, next+slot(limit))), request.Since)
			deltaCount += len(w.deltas)
			s.loadContent(w, w.getBuffer())
			addedCount, err := w.appendSelectedBlocks(page)
			if blockCount += addedCount; err != nil {
				return shard.finishShortPage(page, blocks.first, w.end, err)
			}
		}
		shard.finishPage(page, next)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return page, nil
}

// finishShortPage is finishPage for a page from the slot first that readErr has ended at next.
func (h *shard) finishShortPage(page *wire.ChangePage, first, next slot, readErr error) error {
	if next == first {
		return readErr
	}
	h.finishPage(page, next)
	return nil
}

// appendSelectedBlocks follows loadContent into the window's buffer. After an error, w ends before the first unreadable block.
func (w *window) appendSelectedBlocks(page *wire.ChangePage) (blockCount int, err error) {
	w.end, err = w.findUnreadableBlock()
	for _, block := range w.blocks[:w.getSize()] {
		if block.isSelected {
			blockCount++
		}
	}
	page.Deltas = slices.Grow(page.Deltas, blockCount*delta.MaxWholeBlockSize)
	for index, block := range w.blocks[:w.getSize()] {
		if !block.isSelected {
			continue
		}
		page.Ages = append(page.Ages, w.getAge(block))
		if blockIndex := w.shard.getBlockIndex(w.first + slot(index)); block.isLost {
			page.Deltas = delta.AppendBlock(page.Deltas, delta.Block{Index: blockIndex, Checksum: block.checksum})
		} else {
			page.Deltas = delta.AppendWholeBlock(page.Deltas, blockIndex, block.checksum, getBlockContent(w.buffer, index))
		}
	}
	return blockCount, err
}
