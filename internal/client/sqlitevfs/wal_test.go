package sqlitevfs

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

// Neither the driver's SQLite nor Debian's is built with SQLITE_ENABLE_SNAPSHOT.
func TestSavedSnapshotIsDeclined(t *testing.T) {
	handle := &walHandle{sharedWAL: &newDatabase(databaseKey{}).wal}
	if err := handle.lockIndex(checkpointSlot, false); !errors.Is(err, errSnapshot) {
		t.Errorf("the shared checkpoint lock returned %v, expected %v", err, errSnapshot)
	}
	if err := handle.lockIndex(checkpointSlot, true); err != nil {
		t.Errorf("the exclusive checkpoint lock returned %v, expected nil", err)
	}
}

func TestChecksumRewriteNeedsNoLease(t *testing.T) {
	const pageSize = 4096
	database := newDatabase(databaseKey{})
	database.wal.pageSize = pageSize
	database.setFailure(errClosed)
	connection := file{database: database, wal: &walHandle{sharedWAL: &database.wal}}
	if err := connection.readWAL(make([]byte, frameHeaderSize+pageSize), walHeaderSize); err != nil {
		t.Errorf("reading a whole frame returned %v, expected nil", err)
	}
	if err := connection.readWAL(make([]byte, pageSize), walHeaderSize+frameHeaderSize); !errors.Is(err, errClosed) {
		t.Errorf("reading a page returned %v, expected %v", err, errClosed)
	}
}

func TestRestartAndCheckpointExcludeEachOther(t *testing.T) {
	for _, order := range [][2]slotSet{{checkpointSlot, restartSlots}, {restartSlots, checkpointSlot}} {
		wal := &newDatabase(databaseKey{}).wal
		first, second := &walHandle{sharedWAL: wal}, &walHandle{sharedWAL: wal}
		require.NoError(t, first.lockIndex(order[0], true))
		require.ErrorIs(t, second.lockIndex(order[1], true), errBusy)
		require.NoError(t, first.lockIndex(order[1], true))
	}
}
