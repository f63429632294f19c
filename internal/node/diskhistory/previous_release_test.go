package diskhistory

import (
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// Release 0.2.1 deletes the markers in shards/files/ as unknown entries, and then stores shards there. All files of a new directory are empty.
func TestKnownBugStartOfPreviousReleaseMakesDirectoryUnusable(t *testing.T) {
	const directory = "shards/files"
	fileSystem := memdisk.New(memdisk.Options{})
	for _, filePath := range createWrittenDisk(t, createHistory(40)).ListFiles() {
		require.NoError(t, fileSystem.CreateDirectory(path.Dir(filePath)))
		if path.Dir(filePath) != directory {
			createFile(t, fileSystem, filePath, 0)
		}
	}
	openTracker(t, fileSystem.Clone())
	createFile(t, fileSystem, path.Join(directory, "data"), 0)
	_, err := OpenTracker(fileSystem, initialRecoveryID)
	if err != nil {
		require.ErrorIs(t, err, ErrLostHistory)
	}
	knownbug.ExpectFailure(t, "one start of 0.2.1 makes a node refuse a directory that a later release has created", err)
}
