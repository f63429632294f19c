package archive

import (
	"bytes"
	"context"
	"crypto/sha256"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// changeSet is the blocks in which a state differs from its parent.
type changeSet struct {
	bitmap []byte
	count  uint64
	// stateDigest covers the digests of all blocks, and changedDigest those of the changed ones.
	stateDigest, changedDigest []byte
}

func (c *changeSet) hasBlock(block uint64) bool { return c.bitmap[block/8]&(1<<(block%8)) != 0 }

func findChanges(ctx context.Context, parent DigestSource, source Source) (changes *changeSet, err error) {
	blockCount := placement.CountBlocks(source.GetPosition().Size)
	changes = &changeSet{bitmap: make([]byte, blockCount/8+1)}
	changedDigest, buffer := sha256.New(), make([]wire.BlockDigest, min(blockCount, indexBlockCount))
	changes.stateDigest, err = computeDigest(ctx, hashSHA256, blockCount, func(ctx context.Context, firstBlock uint64, digests []wire.BlockDigest) error {
		parentDigests := buffer[:len(digests)]
		if err := parent.ReadDigests(ctx, firstBlock, parentDigests); err != nil {
			return err
		}
		if err := source.ReadDigests(ctx, firstBlock, digests); err != nil {
			return err
		}
		var changed []wire.BlockDigest
		for offset, digest := range digests {
			if block := firstBlock + uint64(offset); digest != parentDigests[offset] {
				changes.bitmap[block/8] |= 1 << (block % 8)
				changed = append(changed, digest)
			}
		}
		changes.count += uint64(len(changed))
		hashSHA256.writeDigests(changedDigest, changed)
		return nil
	})
	changes.changedDigest = changedDigest.Sum(nil)
	return changes, err
}

// computeDigest calls readDigests for consecutive ranges of up to indexBlockCount blocks.
func computeDigest(ctx context.Context, hash blockHash, blockCount uint64, readDigests func(context.Context, uint64, []wire.BlockDigest) error) ([]byte, error) {
	digest, buffer := sha256.New(), make([]wire.BlockDigest, min(blockCount, indexBlockCount))
	for firstBlock := uint64(0); firstBlock < blockCount; firstBlock += indexBlockCount {
		digests := buffer[:min(blockCount-firstBlock, indexBlockCount)]
		if err := readDigests(ctx, firstBlock, digests); err != nil {
			return nil, err
		}
		hash.writeDigests(digest, digests)
	}
	return digest.Sum(nil), nil
}

func (m *Manifest) hasContent(size uint64, digest []byte) bool {
	return size == m.Position.Size && bytes.Equal(digest, m.digest)
}
