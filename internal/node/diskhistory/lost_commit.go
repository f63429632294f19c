package diskhistory

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
)

// The file at lostCommitPath has one line of text for the operator. No process starts while it exists, because
// the next checkpoint of the database removes the evidence, whereas the disk's shards can keep the lost rows.
const lostCommitPath = "lost-commit"

// RecordLostCommit makes every later process refuse the disk, whose commit lsn of the database called name the cluster lacks.
// The result wraps ErrLostHistory.
func (d *Disk) RecordLostCommit(name string, lsn uint64) error {
	description := fmt.Sprintf("database %q has continued without its commit at LSN %d, as after a restore of several disks", name, lsn)
	var err error
	if !d.hasLostCommit.Swap(true) {
		err = disk.ReplaceFile(d.fileSystem, lostCommitPath, []byte(description+"\n"))
	}
	return errors.Join(newLostCommitError(description), err)
}

func checkNoLostCommit(fileSystem disk.FileSystem) error {
	content, err := disk.ReadFile(fileSystem, lostCommitPath, disk.Alignment)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(newLostCommitError(string(bytes.TrimSpace(content))), err)
}

func newLostCommitError(description string) error {
	return fmt.Errorf("%w: %s; this directory keeps that commit, so start the node on an empty one", ErrLostHistory, description)
}
