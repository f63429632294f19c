package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/admin/sqlitefile"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
)

// The results of an import with SkipsImported for a database that has content.
var (
	// ErrAlreadyImported reports a database that equals the file.
	ErrAlreadyImported = errors.New("the database has the file's content already")
	// ErrDifferentContent reports any other database.
	ErrDifferentContent = errors.New("the database differs from the file")
)

// compareWithFile never returns nil. The cluster does not record the origin of
// a database, so only equal content proves that an import has completed.
func compareWithFile(ctx context.Context, database *volume.Volume, transfer *Transfer, progress *Progress) error {
	snapshot, err := openSnapshot(ctx, transfer, progress)
	if err != nil {
		return err
	}
	err = compareContent(ctx, database, snapshot, progress)
	// A modification explains any other error.
	if err = cmp.Or(snapshot.CheckUnmodified(), snapshot.Close(), err); errors.Is(err, errMismatch) {
		return fmt.Errorf("%w: %q has %d bytes and the file has %d", ErrDifferentContent, transfer.Name, database.GetSize(), transfer.Size)
	}
	return cmp.Or(err, ErrAlreadyImported)
}

func compareContent(ctx context.Context, database *volume.Volume, snapshot *sqlitefile.Snapshot, progress *Progress) error {
	size := snapshot.Size()
	if size != database.GetSize() {
		return errMismatch
	}
	progress.completedCount.Add(size) // There is no upload.
	hash, err := copyContent(ctx, copyPass{source: snapshot, size: size, isSequential: true}, progress)
	if err != nil {
		return err
	}
	return verifyContent(ctx, volume.UncachedReader{Volume: database}, size, hash, progress)
}
