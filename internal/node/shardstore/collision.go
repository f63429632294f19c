package shardstore

import (
	"bytes"
	"errors"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
)

// errEqualChecksum reports a fold that would write a block over another content with the same checksum, as chosen rows can cause. Nothing would
// detect the loss of that write. So the fold freezes the file and starts again: in the new file, a lost write leaves zeros.
var errEqualChecksum = errors.New("a block's new content has the checksum of the stored one")

// hasCollision follows loadContent into the window's buffer. It reports whether the shard file has another intact content with the checksum of a selected block.
func (w *window) hasCollision() bool {
	blocks := w.blocks[:w.getSize()]
	if w.first >= w.shard.getHeader().FileExtent {
		return false
	}
	// selectBlocks reads the table only for a block without a delta.
	if !slices.ContainsFunc(blocks, func(block windowBlock) bool { return !block.isOverlaid }) && w.readTable() != nil {
		return false
	}
	var stored []byte
	for index, block := range blocks {
		if !block.isSelected || block.isLost || decodeTableEntry(w.table[index*tableEntrySize:]).checksum != block.checksum {
			continue
		}
		blockSlot := w.first + slot(index)
		stored = resizeAligned(stored, blockSize)
		if w.readStored(stored, getBlockOffset(blockSlot)) == nil && !bytes.Equal(stored, getBlockContent(w.buffer, index)) &&
			delta.ComputeChecksum(w.shard.seed, w.shard.getBlockIndex(blockSlot), stored) == block.checksum {
			return true
		}
	}
	return false
}

// acceptLostBlocks marks the blocks that a peer has lost, which are the deltas of added without ranges, and returns added with zeros in their place.
// The replica's own block, or its relative's, may have the expected checksum now or after a later delta, and yet hold other rows.
func (s *Store) acceptLostBlocks(shard *shard, added *run) (*run, error) {
	isLost := func(element runElement) bool { return len(added.getBlock(element).Ranges) == 0 }
	if added == nil || !slices.ContainsFunc(added.index, isLost) {
		return added, nil
	}
	var deltas []byte
	for _, element := range added.index {
		if isLost(element) {
			s.markDamage(shard, element.slot)
			deltas = shard.appendLostBlocks(deltas, span{element.slot, element.slot + 1})
		} else {
			deltas = delta.AppendBlock(deltas, added.getBlock(element))
		}
	}
	return shard.parseRun(deltas, added.stamp)
}
