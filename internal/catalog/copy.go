package catalog

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
)

const (
	copyBufferSize = 1 << 20
	// verificationReaderCount is the number of scans that a volume can read ahead for.
	verificationReaderCount = 4
)

// Progress counts the work of imports and exports, in bytes times passes. Another goroutine may read it.
type Progress struct {
	completedCount, totalCount atomic.Int64
}

// GetFraction returns a value from 0 to 1.
func (p *Progress) GetFraction() float64 {
	return min(1, float64(p.completedCount.Load())/float64(max(1, p.totalCount.Load())))
}

// copyContent writes the first size bytes of source to destination, and returns their hash.
func copyContent(ctx context.Context, destination io.Writer, source io.ReaderAt, size int64, progress *Progress) (uint64, error) {
	return copyRange(ctx, destination, source, 0, size, progress)
}

// copyRange returns the sum of the hashes of its buffers, so the results of adjacent ranges add up. start is a multiple of copyBufferSize.
func copyRange(ctx context.Context, destination io.Writer, source io.ReaderAt, start, end int64, progress *Progress) (hash uint64, err error) {
	buffer := make([]byte, min(end-start, copyBufferSize))
	for offset := start; offset < end; offset += copyBufferSize {
		if err := context.Cause(ctx); err != nil {
			return 0, err
		}
		data := buffer[:min(end-offset, copyBufferSize)]
		if _, err := source.ReadAt(data, offset); err != nil {
			return 0, fmt.Errorf("read %d bytes at offset %d: %w", len(data), offset, err)
		}
		if _, err := destination.Write(data); err != nil {
			return 0, err
		}
		hash += xxh3.HashSeed(data, uint64(offset))
		progress.completedCount.Add(int64(len(data)))
	}
	return hash, nil
}

func verifyContent(ctx context.Context, content io.ReaderAt, size int64, expectedHash uint64, progress *Progress) error {
	var actualHash atomic.Uint64
	readers, ctx := errgroup.WithContext(ctx)
	rangeSize := (size/copyBufferSize/verificationReaderCount + 1) * copyBufferSize
	for start := int64(0); start < size; start += rangeSize {
		readers.Go(func() error {
			hash, err := copyRange(ctx, io.Discard, content, start, min(start+rangeSize, size), progress)
			actualHash.Add(hash)
			return err
		})
	}
	err := readers.Wait()
	if err == nil && actualHash.Load() != expectedHash {
		return fmt.Errorf("the copy has hash %016x, expected %016x", actualHash.Load(), expectedHash)
	}
	return err
}
