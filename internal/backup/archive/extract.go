package archive

import (
	"context"
	"fmt"
	"io"
	"os"

	"golang.org/x/sync/errgroup"
)

// extractPoint writes the state of manifest to an empty file, and verifies the result.
// It calls addProgress concurrently, with byte counts whose sum is manifest.GetDownloadSize.
func (s Series) extractPoint(ctx context.Context, manifest *Manifest, file *os.File, addProgress func(int64)) error {
	blockCount := countBlocks(manifest.layers)
	for _, source := range manifest.layers {
		tasks, ctx := errgroup.WithContext(ctx)
		for offset := uint64(0); offset < source.storedBlockCount; offset += partBlockCount {
			s.archive.startPartTask(ctx, tasks, func() error {
				var stored part
				if err := s.archive.readValue(ctx, s.getPartKey(source.layerID, offset), &stored); err != nil {
					return err
				}
				addProgress(int64(len(stored.data)))
				return stored.writeBlocks(file, blockCount)
			})
		}
		if err := tasks.Wait(); err != nil {
			return err
		}
	}
	if err := manifest.verifyDigest(ctx, fileDigests{file, getBlockHash(manifest.layers)}); err != nil {
		return err
	}
	return file.Truncate(int64(manifest.Position.Size))
}

// writeBlocks writes those below blockCount, with one call for each run of consecutive ones.
func (p *part) writeBlocks(file io.WriterAt, blockCount uint64) error {
	for first, end := 0, 1; first < len(p.blocks) && p.blocks[first] < blockCount; first, end = end, end+1 {
		for end < len(p.blocks) && p.blocks[end] == p.blocks[end-1]+1 && p.blocks[end] < blockCount {
			end++
		}
		if _, err := file.WriteAt(p.data[first*blockSize:end*blockSize], int64(p.blocks[first]*blockSize)); err != nil {
			return err
		}
	}
	return nil
}

func (m *Manifest) verifyDigest(ctx context.Context, content DigestSource) error {
	digest, err := computeDigest(ctx, getBlockHash(m.layers), countBlocks(m.layers), content.ReadDigests)
	if err == nil && !m.hasContent(m.Position.Size, digest) {
		return fmt.Errorf("%w: the blocks of the point at %s have the digest %x, expected %x", ErrDamaged, FormatTime(m.Time), digest, m.digest)
	}
	return err
}
