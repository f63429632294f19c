package pagestore

import (
	"maps"
	"slices"
)

// Block is the content of one block of a database.
type Block struct {
	Index   uint32
	Content []byte
}

// Pending has the blocks that the commits which are not durable yet have written. It is a Versions whose layers
// have the content after each commit instead of that before it. It is safe for concurrent use. See journal/group-commit.md.
type Pending struct{ store *Versions }

// NewPending returns an empty store. See NewBuffer for findSpillDirectory.
func NewPending(findSpillDirectory func() string) Pending {
	return Pending{NewVersions(findSpillDirectory)}
}

// AddCommit stores all blocks of the commit with commitNumber, which is the latest one, or after an error none.
func (p Pending) AddCommit(commitNumber uint64, blocks []Block) error {
	v := p.store
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, block := range blocks {
		if err := v.saveBlockLocked(commitNumber, block.Index, block.Content); err != nil {
			v.dropCommitLocked(commitNumber)
			return err
		}
	}
	return nil
}

// CountVersions returns the number of stored blocks, summed over the commits.
func (p Pending) CountVersions() (count int) {
	p.store.mutex.Lock()
	defer p.store.mutex.Unlock()
	for _, current := range p.store.layers {
		count += len(current.slotsByBlock)
	}
	return count
}

// ReadBytes fills data, which lies within one block, from the last commit up to maxNumber that has written that block.
// It returns the number of that commit, or 0 if there is none.
func (p Pending) ReadBytes(maxNumber uint64, data []byte, offset int64) (commitNumber uint64, err error) {
	v := p.store
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, candidate := range slices.Backward(v.layers) {
		if slot, isFound := candidate.slotsByBlock[uint32(offset/blockSize)]; isFound && candidate.endNumber <= maxNumber {
			return candidate.endNumber, v.slots.buffer.ReadBytes(data, getSlotOffset(slot)+offset%blockSize)
		}
	}
	return 0, nil
}

// FindCommit returns the number of the last commit up to maxNumber that has written the block, or 0.
func (p Pending) FindCommit(maxNumber uint64, blockIndex uint32) (commitNumber uint64) {
	commitNumber, _ = p.ReadBytes(maxNumber, nil, int64(blockIndex)*blockSize) // The number is valid with any error.
	return commitNumber
}

// ListBlocks returns, in ascending order, the indexes of the blocks that the commits up to maxNumber have written.
func (p Pending) ListBlocks(maxNumber uint64) (indexes []uint32) {
	p.store.mutex.Lock()
	defer p.store.mutex.Unlock()
	for _, current := range p.store.layers {
		if current.endNumber <= maxNumber {
			indexes = slices.AppendSeq(indexes, maps.Keys(current.slotsByBlock))
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

// DropCommits frees the blocks of the commits up to maxNumber.
func (p Pending) DropCommits(maxNumber uint64) {
	v := p.store
	v.mutex.Lock()
	defer v.mutex.Unlock()
	droppedCount := 0
	for ; droppedCount < len(v.layers) && v.layers[droppedCount].endNumber <= maxNumber; droppedCount++ {
		v.dropLayerLocked(v.layers[droppedCount], nil)
	}
	v.truncateLayersLocked(copy(v.layers, v.layers[droppedCount:]))
}
