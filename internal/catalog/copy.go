package catalog

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
)

const (
	segmentSize = 1 << 20
	// verifierCount is above 1 because a volume does not read ahead in the chunks of a recent commit.
	verifierCount = 4
)

// Progress counts the work of imports and exports, in bytes times passes. Another goroutine may read it.
type Progress struct {
	completedCount, totalCount atomic.Int64
}

// GetFraction returns a value from 0 to 1.
func (p *Progress) GetFraction() float64 {
	return min(1, float64(p.completedCount.Load())/float64(max(1, p.totalCount.Load())))
}

// segmentReader reads content in segments of segmentSize bytes.
type segmentReader struct {
	content  io.ReaderAt
	size     int64
	progress *Progress
}

// visitSegments passes the segments first, first+step and so on to visit.
func (r segmentReader) visitSegments(ctx context.Context, first, step int64, visit func(index int64, data []byte) error) error {
	var buffer []byte
	for index := first; index*segmentSize < r.size; index += step {
		if err := context.Cause(ctx); err != nil {
			return err
		}
		offset := index * segmentSize
		size := int(min(r.size-offset, segmentSize))
		buffer = slices.Grow(buffer[:0], size)[:size]
		if _, err := r.content.ReadAt(buffer, offset); err != nil {
			return fmt.Errorf("read %d bytes at offset %d: %w", size, offset, err)
		}
		if err := visit(index, buffer); err != nil {
			return err
		}
		r.progress.completedCount.Add(int64(size))
	}
	return nil
}

// copyTo writes the content to destination, and returns the hash of each segment.
func (r segmentReader) copyTo(ctx context.Context, destination io.WriterAt) (hashes []uint64, err error) {
	err = r.visitSegments(ctx, 0, 1, func(index int64, data []byte) error {
		hashes = append(hashes, xxh3.Hash(data))
		_, err := destination.WriteAt(data, index*segmentSize)
		return err
	})
	return hashes, err
}

// verifyHashes compares the content with a result of copyTo.
func (r segmentReader) verifyHashes(ctx context.Context, hashes []uint64) error {
	verifiers, ctx := errgroup.WithContext(ctx)
	for first := range int64(verifierCount) {
		verifiers.Go(func() error {
			return r.visitSegments(ctx, first, verifierCount, func(index int64, data []byte) error {
				if xxh3.Hash(data) != hashes[index] {
					return fmt.Errorf("the %d bytes at offset %d differ from the source", len(data), index*segmentSize)
				}
				return nil
			})
		})
	}
	return verifiers.Wait()
}
