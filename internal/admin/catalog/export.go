package catalog

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/pumice-fleetworks/picket/internal/admin/sqlitefile"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/platform/durable"
	"github.com/pumice-fleetworks/picket/internal/platform/paths"
)

// exportPassCount covers downloading and reading back.
const exportPassCount = 2

// ExportDatabase writes a database to a SQLite file, which appears at path complete and durable or not at all.
func (c *Catalog) ExportDatabase(ctx context.Context, source Reference, path string, overwrites bool, progress *Progress) (transfer Transfer, err error) {
	transfer = Transfer{Path: path, Name: source.Name}
	if err := source.ValidateNames(); err != nil {
		return transfer, err
	}
	err = WriteDatabaseFile(path, overwrites, func(file *os.File) error {
		var hash contentHash
		streamed := streamedFile{file}
		err := c.runWithSource(ctx, source, func(database *volume.Volume) (err error) {
			transfer.Size = database.GetSize()
			progress.totalCount.Add(exportPassCount * transfer.Size)
			pass := copyPass{source: volume.UncachedReader{Volume: database}, size: transfer.Size, destination: streamed}
			if hash, err = copyContent(ctx, pass, progress); err != nil {
				return err
			}
			return database.CheckLease()
		})
		if err != nil {
			return err
		}
		if err := file.Sync(); err != nil {
			return err
		}
		streamed.dropPages(0, transfer.Size)
		defer streamed.dropPages(0, transfer.Size)
		return verifyContent(ctx, streamed, transfer.Size, hash, progress)
	})
	return transfer, err
}

// WriteDatabaseFile calls write with an empty file, which appears at path complete and durable or not at all.
// It replaces no database that SQLite uses.
func WriteDatabaseFile(path string, overwrites bool, write func(*os.File) error) (err error) {
	if err := checkDestination(path, overwrites); err != nil {
		return err
	}
	absolutePath, err := paths.MakeAbsolute(path)
	if err != nil {
		return err
	}
	file, err := createPendingFile(absolutePath)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if err := write(file.File); err != nil {
		return err
	}
	if err := errors.Join(file.Sync(), checkDestination(path, overwrites)); err != nil {
		return err
	}
	if err := file.publishContent(overwrites); err != nil {
		return err
	}
	return durable.SyncDirectory(filepath.Dir(absolutePath))
}

func checkDestination(path string, overwrites bool) error {
	info, err := os.Lstat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case !info.Mode().IsRegular():
		return fmt.Errorf("%q has mode %v, expected the path of a regular file", path, info.Mode())
	case !overwrites:
		return fmt.Errorf("%w: file %q", ErrExists, path)
	}
	if isLocked, err := sqlitefile.IsLocked(path); err != nil {
		return err
	} else if isLocked {
		return fmt.Errorf("another process has a lock on %q; close the database there first", path)
	}
	// An idle connection in rollback mode holds no lock, and would keep reading the replaced file.
	if processID, err := sqlitefile.FindOpeningProcess(path); err != nil {
		return err
	} else if processID != "" {
		return fmt.Errorf("process %s has %q open; close the database there first", processID, path)
	}
	for _, auxiliaryPath := range sqlitefile.ListAuxiliaryPaths(path) {
		if info, err := os.Stat(auxiliaryPath); err == nil && info.Size() > 0 {
			return fmt.Errorf("%q exists, and SQLite would apply it to the export; close the database that uses it, or remove it", auxiliaryPath)
		}
	}
	return nil
}
