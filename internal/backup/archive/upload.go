package archive

import (
	"context"
	"crypto/sha256"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// discardTimeout bounds the clean-up after a failed pass, whose cause may be an outage of the bucket.
const discardTimeout = 5 * time.Second

// uploadLayer stores the blocks of source that isSelected accepts, and returns the SHA-256 of their digests.
func (w *Writer) uploadLayer(ctx context.Context, source Source, isSelected func(block uint64) bool) (layer, []byte, error) {
	added := layer{layerID: layerID{w.sequence, time.Now().Unix(), rand.Uint64()}, blockCount: placement.CountBlocks(source.GetPosition().Size), hash: hashSHA256}
	digest := sha256.New()
	var blocks []uint64
	for block := range added.blockCount {
		if isSelected(block) {
			blocks = append(blocks, block)
		}
		if len(blocks) == indexBlockCount || len(blocks) > 0 && block == added.blockCount-1 {
			digests, err := w.uploadBlocks(ctx, source, added, blocks)
			if added.storedBlockCount += uint64(len(blocks)); err != nil {
				w.discardLayer(ctx, added)
				return layer{}, nil, err
			}
			added.hash.writeDigests(digest, digests)
			blocks = blocks[:0]
		}
	}
	return added, digest.Sum(nil), nil
}

// uploadBlocks stores the next index of destination with its parts, and returns the digests of blocks.
func (w *Writer) uploadBlocks(ctx context.Context, source Source, destination layer, blocks []uint64) ([]wire.BlockDigest, error) {
	s, digests := w.series, make([]wire.BlockDigest, len(blocks))
	tasks, taskCtx := errgroup.WithContext(ctx)
	for offset := 0; offset < len(blocks); offset += partBlockCount {
		s.archive.startPartTask(taskCtx, tasks, func() error {
			count := min(len(blocks)-offset, partBlockCount)
			added := &part{blocks[offset:][:count], make([]byte, count*blockSize)}
			if err := source.ReadBlocks(taskCtx, added.blocks, added.data); err != nil {
				return err
			}
			copy(digests[offset:], added.computeDigests(destination.hash))
			return ignoreExisting(s.archive.writeValue(taskCtx, s.getPartKey(destination.layerID, destination.storedBlockCount+uint64(offset)), added))
		})
	}
	if err := tasks.Wait(); err != nil {
		return nil, err
	}
	return digests, ignoreExisting(s.archive.writeValue(ctx, s.getIndexKey(destination.layerID, destination.storedBlockCount), &index{blocks, digests, destination.hash}))
}

// discardLayer deletes a layer that no manifest lists. A prune deletes whatever remains.
func (w *Writer) discardLayer(ctx context.Context, discarded layer) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), discardTimeout)
	defer cancel()
	s := w.series
	for offset := uint64(0); offset < discarded.storedBlockCount && ctx.Err() == nil; offset += partBlockCount {
		if _ = s.archive.objects.DeleteObject(ctx, s.getPartKey(discarded.layerID, offset)); offset%indexBlockCount == 0 {
			_ = s.archive.objects.DeleteObject(ctx, s.getIndexKey(discarded.layerID, offset))
		}
	}
}
