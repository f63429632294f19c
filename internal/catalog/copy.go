package catalog

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

const copyBufferSize = 1 << 20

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
	hasher := xxh3.New()
	buffer := make([]byte, min(size, copyBufferSize))
	for offset := int64(0); offset < size; offset += copyBufferSize {
		if err := context.Cause(ctx); err != nil {
			return 0, err
		}
		data := buffer[:min(size-offset, copyBufferSize)]
		if _, err := source.ReadAt(data, offset); err != nil {
			return 0, fmt.Errorf("read %d bytes at offset %d: %w", len(data), offset, err)
		}
		if _, err := io.MultiWriter(destination, hasher).Write(data); err != nil {
			return 0, err
		}
		progress.completedCount.Add(int64(len(data)))
	}
	return hasher.Sum64(), nil
}

func verifyContent(ctx context.Context, content io.ReaderAt, size int64, expectedHash uint64, progress *Progress) error {
	actualHash, err := copyContent(ctx, io.Discard, content, size, progress)
	if err == nil && actualHash != expectedHash {
		return fmt.Errorf("the copy has hash %016x, expected %016x", actualHash, expectedHash)
	}
	return err
}
