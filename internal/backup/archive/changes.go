package archive

import (
	"bytes"
	"context"
	"crypto/sha256"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// changeSet is the blocks in which a state differs from its parent.
type changeSet struct {
	bitmap []byte
	count  uint64
	// stateDigest covers the checksums of all blocks, and changedDigest those of the changed ones.
	stateDigest, changedDigest []byte
}

func (c *changeSet) hasBlock(block uint64) bool { return c.bitmap[block/8]&(1<<(block%8)) != 0 }

func findChanges(ctx context.Context, parent ChecksumSource, source Source) (changes *changeSet, err error) {
	blockCount := placement.CountBlocks(source.GetPosition().Size)
	changes = &changeSet{bitmap: make([]byte, blockCount/8+1)}
	changedDigest, buffer := sha256.New(), make([]uint64, min(blockCount, indexBlockCount))
	changes.stateDigest, err = computeDigest(ctx, blockCount, func(ctx context.Context, firstBlock uint64, checksums []uint64) error {
		parentChecksums := buffer[:len(checksums)]
		if err := parent.ReadChecksums(ctx, firstBlock, parentChecksums); err != nil {
			return err
		}
		if err := source.ReadChecksums(ctx, firstBlock, checksums); err != nil {
			return err
		}
		var changed []uint64
		for offset, checksum := range checksums {
			if block := firstBlock + uint64(offset); checksum != parentChecksums[offset] {
				changes.bitmap[block/8] |= 1 << (block % 8)
				changed = append(changed, checksum)
			}
		}
		changes.count += uint64(len(changed))
		hashChecksums(changedDigest, changed)
		return nil
	})
	changes.changedDigest = changedDigest.Sum(nil)
	return changes, err
}

// computeDigest calls readChecksums for consecutive ranges of up to indexBlockCount blocks.
func computeDigest(ctx context.Context, blockCount uint64, readChecksums func(context.Context, uint64, []uint64) error) ([]byte, error) {
	digest, buffer := sha256.New(), make([]uint64, min(blockCount, indexBlockCount))
	for firstBlock := uint64(0); firstBlock < blockCount; firstBlock += indexBlockCount {
		checksums := buffer[:min(blockCount-firstBlock, indexBlockCount)]
		if err := readChecksums(ctx, firstBlock, checksums); err != nil {
			return nil, err
		}
		hashChecksums(digest, checksums)
	}
	return digest.Sum(nil), nil
}

func (m *Manifest) hasContent(size uint64, digest []byte) bool {
	return size == m.Position.Size && bytes.Equal(digest, m.digest)
}
