package catalog

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

const (
	copyBufferSize = 1 << 20
	// maxCopyBufferCount caps the buffers of one copy, which then span 8 stripes of the default size.
	maxCopyBufferCount = 32
)

var (
	copyBuffers = sync.Pool{New: func() any { return new([copyBufferSize]byte) }}
	// One stalled copy leaves half of copyBufferSlots to the others.
	copyBufferSlots = semaphore.NewWeighted(2 * maxCopyBufferCount)
)

var errMismatch = errors.New("content mismatch")

// Progress counts the work of imports and exports, in bytes times passes. Another goroutine may read it.
type Progress struct {
	completedCount, totalCount atomic.Int64
}

// GetFraction returns a value from 0 to 1.
func (p *Progress) GetFraction() float64 {
	return min(1, float64(p.completedCount.Load())/float64(max(1, p.totalCount.Load())))
}

// AddTotal announces work.
func (p *Progress) AddTotal(count int64) { p.totalCount.Add(count) }

// AddCompleted counts announced work as done.
func (p *Progress) AddCompleted(count int64) { p.completedCount.Add(count) }

// copyPass is one read of the first size bytes of source.
type copyPass struct {
	source io.ReaderAt
	size   int64
	// destination may be nil.
	destination io.WriterAt
	// isSequential forbids concurrent calls of source and destination.
	isSequential bool
}

// contentHash is the SHA-256 of the SHA-256 of each buffer. It is cryptographic, because equal hashes let an import skip a file.
type contentHash [sha256.Size]byte

// copyContent returns the hash of the content.
func copyContent(ctx context.Context, pass copyPass, progress *Progress) (contentHash, error) {
	bufferHashes := make([]byte, (pass.size+copyBufferSize-1)/copyBufferSize*sha256.Size)
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(maxCopyBufferCount)
	if pass.isSequential {
		workers.SetLimit(1)
	}
	for offset := int64(0); offset < pass.size; offset += copyBufferSize {
		workers.Go(func() error {
			if err := copyBufferSlots.Acquire(ctx, 1); err != nil {
				return context.Cause(ctx)
			}
			defer copyBufferSlots.Release(1)
			buffer := copyBuffers.Get().(*[copyBufferSize]byte)
			defer copyBuffers.Put(buffer)
			data := buffer[:min(pass.size-offset, copyBufferSize)]
			if _, err := pass.source.ReadAt(data, offset); err != nil {
				return fmt.Errorf("read %d bytes at offset %d: %w", len(data), offset, err)
			}
			if pass.destination != nil {
				if _, err := pass.destination.WriteAt(data, offset); err != nil {
					return err
				}
			}
			hash := sha256.Sum256(data)
			copy(bufferHashes[offset/copyBufferSize*sha256.Size:], hash[:])
			progress.completedCount.Add(int64(len(data)))
			return nil
		})
		if ctx.Err() != nil {
			_ = workers.Wait() // The cause of ctx is the first error.
			return contentHash{}, context.Cause(ctx)
		}
	}
	err := workers.Wait()
	return sha256.Sum256(bufferHashes), err
}

func verifyContent(ctx context.Context, content io.ReaderAt, size int64, expectedHash contentHash, progress *Progress) error {
	actualHash, err := copyContent(ctx, copyPass{source: content, size: size}, progress)
	if err == nil && actualHash != expectedHash {
		return fmt.Errorf("%w: the copy has hash %x, expected %x", errMismatch, actualHash, expectedHash)
	}
	return err
}
