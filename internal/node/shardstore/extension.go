package shardstore

import (
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Beyond a replica's size, its files can hold intact blocks of a relative, which the client may have no right to read.
// So a client's batch, or its hint, raises the size only if it has each added block whole.

// extendDefinedSlots returns the end of the consecutive slots from 0 on that the replica has, or that a batch has written whole.
// definedEnd is the result for the batch's earlier parts, or 0. It fails if added, which may be nil, is the last part, and leaves a slot of blockCount undefined.
func (h *shard) extendDefinedSlots(definedEnd slot, added *run, isLast bool, blockCount uint64) (slot, error) {
	definedEnd = max(definedEnd, h.countSlots(h.header.BlockCount))
	if added != nil {
		for _, element := range added.findElements(definedEnd) {
			if element.slot != definedEnd || !added.getBlock(element).IsWhole() {
				break
			}
			definedEnd++
		}
	}
	if isLast && definedEnd < h.countSlots(blockCount) {
		return 0, fmt.Errorf("%w: the batch extends %v from %d to %d blocks without block %d, expected each added block whole",
			wire.StatusInvalid, h.key, h.header.BlockCount, blockCount, h.getBlockIndex(definedEnd))
	}
	return definedEnd, nil
}
