package etcdstore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"

	"github.com/pumice-fleetworks/picket/internal/platform/durable"
)

// getSnapshotPath returns the file in which etcd receives the leader's database at a Raft index.
func getSnapshotPath(directory string, index uint64) string {
	return filepath.Join(datadir.ToSnapDir(directory), fmt.Sprintf("%016x.snap.db", index))
}

// finishSnapshotInstallation renames a received snapshot to the stopped member's database, if the Raft log continues from it.
//
// etcd does not flush that rename, and then writes the snapshot's index to the replaced database as it closes it.
// After a power loss it would take the replaced database for current, and skip every entry up to that index.
func finishSnapshotInstallation(directory string) error {
	if !HasData(directory) {
		return nil
	}
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), datadir.ToWALDir(directory))
	if err != nil || len(snapshots) == 0 {
		return err
	}
	err = os.Rename(getSnapshotPath(directory, snapshots[len(snapshots)-1].GetIndex()), datadir.ToBackendFileName(directory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return durable.SyncDirectory(datadir.ToSnapDir(directory))
}
