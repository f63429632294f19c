package logstore

import (
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func TestFailedReadsKeepRecordAndChunk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := memdisk.New(memdisk.Options{})
		_, record, id, chunk := createIdleDatabase(t, openStore(t, fileSystem))
		fileSystem = fileSystem.Crash()
		store := openStore(t, fileSystem)
		database := store.GetDatabase("idle", 0)
		fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
			if operation.Kind == memdisk.OperationRead {
				return syscall.EIO
			}
			return nil
		})
		_, logErr := database.ReadLog(1, 1, false)
		_, chunkErr := database.ReadChunk(id)
		for _, err := range []error{logErr, chunkErr, store.compactCommitSegment(1), store.compactChunkSegment(1)} {
			require.ErrorIs(t, err, syscall.EIO)
			require.NotErrorIs(t, err, wire.StatusCorrupt)
		}
		require.True(t, database.HasCorruptRecord(), "repair must replace an unreadable record")
		require.Equal(t, []wire.ChunkID{id}, database.ListCorruptChunks())

		fileSystem.SetFaultHook(nil)
		cycleLogs(t, store)
		waitForErasure()
		require.Equal(t, *record, readWholeLog(t, database, false).Entries[0].Record)
		actual, err := database.ReadChunk(id)
		require.NoError(t, err)
		require.Equal(t, chunk, actual)
		require.False(t, database.HasCorruptRecord())
		require.Empty(t, database.ListCorruptChunks())
	})
}
