package catalog

import (
	"context"
	"fmt"
	"io"

	"github.com/pumice-fleetworks/picket/internal/client/volume"
)

// LoadPassCount is the work that LoadContent completes for each byte. The caller announces it.
const LoadPassCount = importPassCount

// LoadContent gives a database, or a new snapshot of an existing one, the bytes of content in one commit, and verifies them.
// Without overwrites it wraps ErrExists for a database that is not empty. It wraps ErrNameInUse for an existing snapshot.
func (c *Catalog) LoadContent(ctx context.Context, destination Reference, content *io.SectionReader, overwrites bool, progress *Progress) error {
	return c.runLoad(ctx, destination.GetLockName(), func(database *volume.Volume) (err error) {
		defer database.AbortTransaction()
		var staged stagedContent
		switch size := database.GetSize(); {
		case destination.Label != "":
			staged, err = c.stageLoadedSnapshot(ctx, destination, database, content, progress)
		case size > 0 && !overwrites:
			err = fmt.Errorf("%w: %v has %d bytes", ErrExists, destination, size)
		default:
			if staged, err = stageContent(ctx, database, content, progress); err == nil && staged.restoreCopies != nil {
				err = staged.restoreCopies(ctx)
			}
		}
		if err != nil {
			return err
		}
		return staged.commitAndVerify(ctx, database, content.Size(), progress)
	})
}

func (c *Catalog) stageLoadedSnapshot(ctx context.Context, destination Reference, snapshot *volume.Volume, content *io.SectionReader, progress *Progress) (staged stagedContent, err error) {
	if snapshot.Exists() {
		return staged, fmt.Errorf("%v %w", destination, ErrNameInUse)
	}
	if err := c.excludeDeleter(ctx, destination.Name); err != nil {
		return staged, err
	}
	if _, err := c.client.DescribeDatabase(ctx, destination.Name); err != nil {
		return staged, err
	}
	if staged.hash, err = copyContent(ctx, copyPass{source: content, size: content.Size()}, progress); err != nil {
		return staged, err
	}
	err = runUpload(snapshot, content.Size(), progress, func() error {
		load, err := snapshot.StageSnapshotLoad(ctx, content)
		staged.commit = load.Commit
		return err
	})
	return staged, err
}
