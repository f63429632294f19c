package catalog

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// RestoreSnapshot gives a database the content of its snapshot, in one commit of the blocks that
// differ, and returns the size in bytes. It takes the lease, and so wraps quorum.ErrLocked for a live owner.
func (c *Catalog) RestoreSnapshot(ctx context.Context, name, label string, progress *Progress) (size int64, err error) {
	if err := cmp.Or(wire.ValidateName(name), wire.ValidateLabel(label)); err != nil {
		return 0, err
	}
	if c.evictsOwners { // A misspelled label must evict nobody.
		if err := c.runWithSource(ctx, Reference{name, label}, func(*volume.Volume) error { return nil }); err != nil {
			return 0, err
		}
	}
	err = c.runWithVolume(ctx, name, quorum.OpenOptions{}, func(database *volume.Volume) error {
		defer database.AbortTransaction()
		writer := differenceWriter{database: database, transaction: database.Begin(), lock: semaphore.NewWeighted(1)}
		err := c.runWithSource(ctx, Reference{name, label}, func(snapshot *volume.Volume) error {
			size = snapshot.GetSize()
			progress.totalCount.Add(size)
			return writer.copyDifferences(ctx, snapshot, progress)
		})
		if err != nil {
			return err
		}
		return writer.transaction.Commit()
	})
	return size, err
}

// differenceWriter adds to a transaction only the blocks that differ from the database's committed ones.
type differenceWriter struct {
	database *volume.Volume
	// lock guards transaction.
	lock        *semaphore.Weighted
	transaction *volume.Transaction
}

func (w differenceWriter) copyDifferences(ctx context.Context, source *volume.Volume, progress *Progress) error {
	size := source.GetSize()
	// A cut within a block would read that block, which may be lost.
	if err := w.transaction.Truncate(size - size%placement.BlockSize); err != nil {
		return err
	}
	workers, workerCtx := errgroup.WithContext(ctx)
	workers.SetLimit(maxCopyBufferCount)
	for offset := int64(0); offset < size && workerCtx.Err() == nil; offset += copyBufferSize {
		workers.Go(func() error {
			defer progress.completedCount.Add(min(size-offset, copyBufferSize))
			return w.copyRange(workerCtx, source, offset)
		})
	}
	return cmp.Or(workers.Wait(), ctx.Err())
}

func (w differenceWriter) copyRange(ctx context.Context, source *volume.Volume, offset int64) error {
	restored, current := copyBuffers.Get().(*[copyBufferSize]byte), copyBuffers.Get().(*[copyBufferSize]byte)
	defer copyBuffers.Put(restored)
	defer copyBuffers.Put(current)
	size, err := readUpToEnd(source, restored[:], offset)
	if err != nil {
		return err
	}
	currentSize, err := readUpToEnd(w.database, current[:size], offset)
	if errors.Is(err, volume.ErrCorrupt) {
		currentSize, err = 0, nil // The whole range is written, which needs none of its old blocks.
	} else if err != nil {
		return err
	}
	if err := w.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer w.lock.Release(1)
	for start := 0; start < size && err == nil; start += placement.BlockSize {
		if end := min(start+placement.BlockSize, size); end > currentSize || end-start < placement.BlockSize || !bytes.Equal(restored[start:end], current[start:end]) {
			_, err = w.transaction.WriteAt(restored[start:end], offset+int64(start))
		}
	}
	return err
}

// readUpToEnd reads less than len(p) bytes only at the end of source.
func readUpToEnd(source *volume.Volume, p []byte, offset int64) (int, error) {
	if offset >= source.GetSize() {
		return 0, nil
	}
	return source.ReadUncached(p[:min(int64(len(p)), source.GetSize()-offset)], offset)
}
