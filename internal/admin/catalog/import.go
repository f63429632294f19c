package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/admin/sqlitefile"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	// importPassCount covers reading, uploading and reading back.
	importPassCount = 3
	// maxSnapshotCount bounds the attempts on a file that is being modified.
	maxSnapshotCount = 5
	// discardTimeout bounds the clean-up after a failed import, whose cause may be an outage.
	discardTimeout = 3 * time.Second
)

// Transfer pairs a local file with a database.
type Transfer struct {
	Path string `json:"path"`
	Name string `json:"name"`
	Size int64  `json:"size_bytes"`
	// Warning says why an imported file has not been checked.
	Warning string `json:"warning,omitempty"`
	// planErr is set if Path is a directory that cannot be listed.
	planErr error
}

// ImportOptions configure ImportFiles.
type ImportOptions struct {
	// Overwrites allows the replacement of a database that is not empty.
	Overwrites bool
	// SkipsImported compares such a database with its file, which gives ErrAlreadyImported or ErrDifferentContent.
	SkipsImported bool
	// SkipsIntegrityCheck omits PRAGMA quick_check of the source.
	SkipsIntegrityCheck bool
	// Parallelism is the number of files in flight, at least 1.
	Parallelism int
}

// ImportFiles imports each file in one commit. It returns one error or nil for
// each transfer, and sets the Size of those that succeed. The second result means that none was tried.
func (c *Catalog) ImportFiles(ctx context.Context, transfers []Transfer, options ImportOptions, progress *Progress) ([]error, error) {
	// A cluster that cannot be reached would cost each file a timeout.
	if err := c.CheckReachable(ctx); err != nil {
		return nil, err
	}
	for _, transfer := range transfers {
		progress.totalCount.Add(importPassCount * transfer.Size)
	}
	errs := make([]error, len(transfers))
	var workers errgroup.Group
	workers.SetLimit(options.Parallelism)
	for index := range transfers {
		if errs[index] = ctx.Err(); errs[index] != nil {
			continue
		}
		workers.Go(func() error {
			errs[index] = c.importFile(ctx, &transfers[index], options, progress)
			return nil
		})
	}
	_ = workers.Wait() // The workers report through errs.
	return errs, nil
}

func (c *Catalog) importFile(ctx context.Context, transfer *Transfer, options ImportOptions, progress *Progress) error {
	if err := cmp.Or(transfer.planErr, wire.ValidateName(transfer.Name)); err != nil {
		return err
	}
	if mainPath, isAuxiliary := findDatabaseOf(transfer.Path); isAuxiliary {
		return fmt.Errorf("the file belongs to the database %q; import that one, which includes it", mainPath)
	}
	if c.evictsOwners { // A file that the import refuses must evict nobody.
		if err := checkFile(ctx, transfer, options, progress); err != nil {
			return err
		}
	}
	return c.runLoad(ctx, transfer.Name, func(database *volume.Volume) error { return replaceContent(ctx, database, transfer, options, progress) })
}

func checkFile(ctx context.Context, transfer *Transfer, options ImportOptions, progress *Progress) error {
	snapshot, err := openSnapshot(ctx, transfer, progress)
	if err != nil {
		return err
	}
	if !options.SkipsIntegrityCheck {
		err = snapshot.CheckIntegrity(ctx)
	}
	// The import reports an unchecked file, and repeats its read of a modified one.
	if errors.Is(err, sqlitefile.ErrUnchecked) || snapshot.CheckUnmodified() != nil {
		err = nil
	}
	return errors.Join(err, snapshot.Close())
}

// runLoad holds the lease of name, which need not exist, while load replaces its content.
func (c *Catalog) runLoad(ctx context.Context, name string, load func(*volume.Volume) error) error {
	var mayHoldSpace, exists bool
	err := c.runWithVolume(ctx, name, quorum.OpenOptions{Creates: true, DefersCreation: true}, func(database *volume.Volume) error {
		err := load(database)
		status := database.GetStatus()
		mayHoldSpace, exists = status.ChunkBytes > 0 || status.CommitCount > 0, database.Exists()
		return err
	})
	if err != nil && mayHoldSpace {
		c.discardFailedUpload(ctx, name)
	}
	if err == nil && !exists {
		// Empty content causes no commit that would create the database.
		return c.runWithVolume(ctx, name, quorum.OpenOptions{Creates: true}, func(*volume.Volume) error { return nil })
	}
	return err
}

func (c *Catalog) discardFailedUpload(ctx context.Context, name string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), discardTimeout)
	defer cancel()
	_ = c.discardUpload(ctx, name) // After a failure, RunReclaimer or the next owner frees the space.
}

func replaceContent(ctx context.Context, database *volume.Volume, transfer *Transfer, options ImportOptions, progress *Progress) error {
	if size := database.GetSize(); size > 0 && !options.Overwrites {
		if options.SkipsImported {
			return compareWithFile(ctx, database, transfer, progress)
		}
		return fmt.Errorf("%w: database %q has %d bytes", ErrExists, transfer.Name, size)
	}
	defer database.AbortTransaction()
	staged, err := stagedContent{}, sqlitefile.ErrModified
	for count := 0; count < maxSnapshotCount && errors.Is(err, sqlitefile.ErrModified); count++ {
		staged, err = stageSnapshot(ctx, database, transfer, options, progress)
	}
	if err != nil {
		return err
	}
	return staged.commitAndVerify(ctx, database, transfer.Size, progress)
}

// findDatabaseOf returns the existing database whose journal, WAL or WAL index is at path.
func findDatabaseOf(path string) (mainPath string, isAuxiliary bool) {
	if mainPath, isAuxiliary = sqlitefile.FindMainPath(path); !isAuxiliary {
		return "", false
	}
	info, err := os.Stat(mainPath)
	return mainPath, err == nil && info.Mode().IsRegular()
}

// openSnapshot also sets transfer.Size, which recovery may change.
func openSnapshot(ctx context.Context, transfer *Transfer, progress *Progress) (*sqlitefile.Snapshot, error) {
	snapshot, err := sqlitefile.OpenSnapshot(ctx, transfer.Path, volume.FindTemporaryDirectory())
	if err != nil {
		return nil, err
	}
	progress.totalCount.Add(importPassCount * (snapshot.Size() - transfer.Size))
	transfer.Size = snapshot.Size()
	return snapshot, nil
}

// stageSnapshot prepares the database at transfer.Path as the next content of database.
func stageSnapshot(ctx context.Context, database *volume.Volume, transfer *Transfer, options ImportOptions, progress *Progress) (staged stagedContent, err error) {
	snapshot, err := openSnapshot(ctx, transfer, progress)
	if err != nil {
		return staged, err
	}
	defer func() { err = errors.Join(err, snapshot.Close()) }()
	readers, readerCtx := errgroup.WithContext(ctx)
	if !options.SkipsIntegrityCheck {
		readers.Go(func() error {
			err := snapshot.CheckIntegrity(readerCtx)
			if errors.Is(err, sqlitefile.ErrUnchecked) {
				transfer.Warning, err = err.Error(), nil
			}
			return err
		})
	}
	readers.Go(func() (err error) {
		staged, err = stageContent(readerCtx, database, snapshot.SectionReader, progress)
		return err
	})
	if err = readers.Wait(); err == nil && staged.restoreCopies != nil {
		err = staged.restoreCopies(ctx)
	}
	// A modification explains any other error.
	return staged, cmp.Or(snapshot.CheckUnmodified(), err)
}
