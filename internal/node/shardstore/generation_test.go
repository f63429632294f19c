package shardstore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// The stale file has been written more often than the current one, and has only valid checksums and stamps.
func TestFileFromAnotherHistoryIsStale(t *testing.T) {
	for _, nextDisk := range []string{"empty disk", "older backup"} {
		t.Run(nextDisk, func(t *testing.T) {
			earlier, history := createReplica(t, 48)
			fileSystem := earlier.fileSystem.Clone()
			if nextDisk == "empty disk" {
				fileSystem = memdisk.New(memdisk.Options{})
			}
			for range 5 {
				commitToAll(t, history, 12, earlier)
				require.NoError(t, earlier.FoldAll())
			}
			r := openReplica(t, fileSystem, lateFoldOptions)
			history.Commit(48, 13)
			require.NoError(t, history.WriteBatch(r.Store, r.getState().AppliedLSN))
			require.NoError(t, r.FoldAll())
			path, _, _ := r.GetBlockLocation(testKey, 13)
			copyFile(t, earlier.fileSystem, r.fileSystem, path)
			r.restartOn(r.fileSystem.Kill())
			_, err := history.VerifyReplica(r.Store)
			require.ErrorIs(t, err, wire.StatusCorrupt)
			require.Zero(t, r.getState().AppliedLSN)
		})
	}
}
