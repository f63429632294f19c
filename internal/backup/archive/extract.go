package archive

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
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
	if err := manifest.verifyDigest(ctx, fileChecksums{file}); err != nil {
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

func (m *Manifest) verifyDigest(ctx context.Context, content ChecksumSource) error {
	digest, err := computeDigest(ctx, countBlocks(m.layers), content.ReadChecksums)
	if err == nil && !m.hasContent(m.Position.Size, digest) {
		return fmt.Errorf("%w: the blocks of the point at %s have the digest %x, expected %x", ErrDamaged, FormatTime(m.Time), digest, m.digest)
	}
	return err
}

// fileChecksums is a ChecksumSource for a file of whole blocks.
type fileChecksums struct{ file io.ReaderAt }

func (f fileChecksums) ReadChecksums(ctx context.Context, firstBlock uint64, checksums []uint64) error {
	reader := bufio.NewReaderSize(io.NewSectionReader(f.file, int64(firstBlock*blockSize), int64(len(checksums)*blockSize)), 64*blockSize)
	content := make([]byte, blockSize)
	for offset := range checksums {
		if _, err := io.ReadFull(reader, content); err != nil {
			return fmt.Errorf("read block %d of the restored file: %w", firstBlock+uint64(offset), err)
		}
		checksums[offset] = delta.ComputeChecksum(0, firstBlock+uint64(offset), content)
	}
	return ctx.Err()
}
