package pagestore

import (
	"slices"
	"sync"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

const (
	blockSize = placement.BlockSize
	// maxReusedBlockCount bounds the maps that are reused, because clearing one takes time in proportion to its capacity.
	maxReusedBlockCount = 128
)

// Versions turns the latest state of a database into that of an earlier commit, a snapshot.
// Commits have ascending numbers, and each saves the blocks that it will change before it changes any.
//
// After DropUnusedVersions, it has at most one version of a block for each distinct snapshot, however
// many commits those have outlasted. It is safe for concurrent use. See journal/private-wal-index.md.
type Versions struct {
	mutex sync.Mutex
	// layers ascend by endNumber. A snapshot reads a block from the first layer that ends after
	// its number and has that block. If there is none, no later commit has changed the block.
	layers []layer
	slots  slotArray
	// unusedMap is nil or empty. It saves a small commit an allocation.
	unusedMap map[uint32]uint32
}

// layer serves the snapshots from the previous layer's endNumber to the one before its own.
type layer struct {
	endNumber    uint64
	slotsByBlock map[uint32]uint32
}

// NewVersions returns an empty store. See NewBuffer for findSpillDirectory.
func NewVersions(findSpillDirectory func() string) *Versions {
	return &Versions{slots: slotArray{buffer: NewBuffer(findSpillDirectory)}}
}

// SaveBlock keeps the content that a block has before the commit with commitNumber, which is the latest one.
func (v *Versions) SaveBlock(commitNumber uint64, blockIndex uint32, content []byte) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.saveBlockLocked(commitNumber, blockIndex, content)
}

func (v *Versions) saveBlockLocked(commitNumber uint64, blockIndex uint32, content []byte) error {
	if !v.hasCommitLocked(commitNumber) {
		if v.unusedMap == nil {
			v.unusedMap = map[uint32]uint32{}
		}
		v.layers, v.unusedMap = append(v.layers, layer{commitNumber, v.unusedMap}), nil
	}
	slotsByBlock := v.layers[len(v.layers)-1].slotsByBlock
	if _, isSaved := slotsByBlock[blockIndex]; isSaved {
		return nil
	}
	slot, err := v.slots.storeBlock(content)
	if err == nil {
		slotsByBlock[blockIndex] = slot
	}
	return err
}

// HasSpillFile reports whether the other methods may wait for the disk. Only SaveBlock makes it true.
func (v *Versions) HasSpillFile() bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.slots.buffer.spill != nil
}

func (v *Versions) hasCommitLocked(commitNumber uint64) bool {
	return len(v.layers) > 0 && v.layers[len(v.layers)-1].endNumber == commitNumber
}

// DropFailedCommit frees the blocks that the latest commit has saved.
func (v *Versions) DropFailedCommit(commitNumber uint64) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.dropCommitLocked(commitNumber)
}

func (v *Versions) dropCommitLocked(commitNumber uint64) {
	if v.hasCommitLocked(commitNumber) {
		last := len(v.layers) - 1
		v.dropLayerLocked(v.layers[last], nil)
		v.truncateLayersLocked(last)
	}
}

// RevertBytes turns data, which the caller has just read at offset of the latest state, into that of the snapshot with
// snapshotNumber. It reports whether it has replaced all of data, so that an error of that read does not matter.
func (v *Versions) RevertBytes(snapshotNumber uint64, data []byte, offset int64) (isReplaced bool, err error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for isReplaced = true; len(data) > 0; {
		size := min(int64(len(data)), blockSize-offset%blockSize)
		if slot, isFound := v.findSlotLocked(snapshotNumber, uint32(offset/blockSize)); !isFound {
			isReplaced = false
		} else if err := v.slots.buffer.ReadBytes(data[:size], getSlotOffset(slot)+offset%blockSize); err != nil {
			return false, err
		}
		data, offset = data[size:], offset+size
	}
	return isReplaced, nil
}

func (v *Versions) findSlotLocked(snapshotNumber uint64, blockIndex uint32) (slot uint32, isFound bool) {
	for _, candidate := range v.layers {
		if candidate.endNumber > snapshotNumber {
			if slot, isFound = candidate.slotsByBlock[blockIndex]; isFound {
				break
			}
		}
	}
	return slot, isFound
}

// DropUnusedVersions keeps only what the snapshots with snapshotNumbers need.
// Those must include the last complete commit, at which a snapshot can still start.
func (v *Versions) DropUnusedVersions(snapshotNumbers []uint64) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	keptCount, startNumber := 0, uint64(0)
	for _, current := range v.layers {
		switch {
		case slices.ContainsFunc(snapshotNumbers, func(number uint64) bool { return startNumber <= number && number < current.endNumber }):
			v.layers[keptCount] = current
			keptCount++
		case keptCount == 0:
			v.dropLayerLocked(current, nil)
		default:
			v.dropLayerLocked(current, v.layers[keptCount-1].slotsByBlock)
		}
		startNumber = current.endNumber
	}
	v.truncateLayersLocked(keptCount)
}

// dropLayerLocked moves the blocks that earlierSlots lacks to that map, unless it is nil, and frees the others.
func (v *Versions) dropLayerLocked(dropped layer, earlierSlots map[uint32]uint32) {
	for blockIndex, slot := range dropped.slotsByBlock {
		if _, exists := earlierSlots[blockIndex]; exists || earlierSlots == nil {
			v.slots.freeSlot(slot)
		} else {
			earlierSlots[blockIndex] = slot
		}
	}
	if len(dropped.slotsByBlock) <= maxReusedBlockCount {
		clear(dropped.slotsByBlock)
		v.unusedMap = dropped.slotsByBlock
	}
}

func (v *Versions) truncateLayersLocked(layerCount int) {
	if v.layers = slices.Delete(v.layers, layerCount, len(v.layers)); layerCount == 0 {
		v.slots.freeAllSlots()
	}
}
