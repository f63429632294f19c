package logstore

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// A restarted member that is not blank may resume without a catch-up, so it must not deny a chunk that it has acknowledged.
func TestCorruptChunkStaysListedAfterRestart(t *testing.T) {
	for name, removeEntry := range map[string]func(*testing.T, *Store){"erasure": func(*testing.T, *Store) {}, "compaction": cycleLogs} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fileSystem := memdisk.New(memdisk.Options{})
				store := openStore(t, fileSystem)
				database, _, id, chunk := createIdleDatabase(t, store)
				// Damage to the last entry would look like a torn write.
				require.NoError(t, database.PutChunk(wire.ChunkID{LSN: id.LSN + 1}, []byte("later chunk")))
				corruptPayload(t, fileSystem, chunk)
				restartStore := func() {
					removeEntry(t, store)
					waitForErasure()
					fileSystem = fileSystem.Crash()
					store = openStore(t, fileSystem)
					database = store.GetDatabase("idle", 0)
				}
				for range 3 {
					_, err := database.ReadChunk(id)
					require.ErrorIs(t, err, wire.StatusCorrupt)
					if restartStore(); name == "erasure" {
						require.Zero(t, store.GetCatchUpGeneration(0), "the replay must find the damage")
						break
					}
					require.Equal(t, []wire.ChunkID{id}, database.ListCorruptChunks())
				}
				require.NoError(t, database.PutChunk(id, chunk))
				restartStore()
				actual, err := database.ReadChunk(id)
				require.NoError(t, err)
				require.Equal(t, chunk, actual)
			})
		})
	}
}
