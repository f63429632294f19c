package catalog

import (
	"context"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/client/volume"
)

const (
	// minBulkLoadSize is the size in bytes from which a bulk load is faster than a transaction; see journal/load.md.
	minBulkLoadSize    = 1 << 20
	uploadPollInterval = 100 * time.Millisecond
)

// stagedContent is the next content of a database. Its commit no longer reads the source.
type stagedContent struct {
	hash   contentHash
	commit func() error
	// restoreCopies is nil unless the content needs the source again if a node is lost before the commit.
	restoreCopies func(context.Context) error
}

func (s stagedContent) commitAndVerify(ctx context.Context, database *volume.Volume, size int64, progress *Progress) error {
	if err := s.commit(); err != nil {
		return err
	}
	if err := verifyContent(ctx, volume.UncachedReader{Volume: database}, size, s.hash, progress); err != nil {
		return fmt.Errorf("the import is committed, but not verified: %w", err)
	}
	return nil
}

// stageContent uses a bulk load if it can. The shards of a database that has content must keep that until the commit.
func stageContent(ctx context.Context, database *volume.Volume, source *io.SectionReader, progress *Progress) (stagedContent, error) {
	if database.GetSize() == 0 && source.Size() >= minBulkLoadSize {
		return stageBulkLoad(ctx, database, source, progress)
	}
	return stageTransaction(ctx, database, source, progress)
}

func stageBulkLoad(ctx context.Context, database *volume.Volume, source *io.SectionReader, progress *Progress) (staged stagedContent, err error) {
	readers, ctx := errgroup.WithContext(ctx)
	readers.Go(func() (err error) {
		staged.hash, err = copyContent(ctx, copyPass{source: source, size: source.Size(), isSequential: true}, progress)
		return err
	})
	readers.Go(func() error {
		return runUpload(database, source.Size(), progress, func() error {
			load, err := database.StageBulkLoad(ctx, source, source.Size())
			staged.commit = load.Commit
			staged.restoreCopies = func(ctx context.Context) error { return load.RestoreCopies(ctx, source) }
			return err
		})
	})
	err = readers.Wait()
	return staged, err
}

func stageTransaction(ctx context.Context, database *volume.Volume, source *io.SectionReader, progress *Progress) (stagedContent, error) {
	size := source.Size()
	if size > volume.MaxTransactionSize {
		return stagedContent{}, fmt.Errorf("%w: the file has %d bytes, expected at most %d to overwrite a database; delete that first",
			volume.ErrTooLarge, size, int64(volume.MaxTransactionSize))
	}
	transaction := database.Begin()
	if err := transaction.Truncate(0); err != nil {
		return stagedContent{}, err
	}
	hash, err := copyContent(ctx, copyPass{source: source, size: size, destination: transaction, isSequential: true}, progress)
	return stagedContent{hash: hash, commit: func() error { return runUpload(database, size, progress, transaction.Commit) }}, err
}

// runUpload calls upload, and adds the bytes that database sends to progress, size in all.
func runUpload(database *volume.Volume, size int64, progress *Progress, upload func() error) error {
	countSentBytes := func() int64 {
		status := database.GetStatus()
		return int64(status.ChunkBytes + status.CheckpointBytes)
	}
	// The early chunks of a transaction count, but not the batches of an earlier attempt.
	initialCount, reportedSize := int64(database.GetStatus().CheckpointBytes), int64(0)
	reportUpload := func(uploadedSize int64) {
		progress.completedCount.Add(uploadedSize - reportedSize)
		reportedSize = uploadedSize
	}
	result := make(chan error)
	go func() { result <- upload() }()
	for {
		select {
		case err := <-result:
			reportUpload(size)
			return err
		case <-time.After(uploadPollInterval):
			reportUpload(min(size, countSentBytes()-initialCount))
		}
	}
}
