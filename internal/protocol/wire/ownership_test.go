package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// testLog builds a list from records whose checksums differ between two values of history.
type testLog struct {
	Checkpoint
	history uint64
}

func (l *testLog) addRecord(kind RecordKind, size uint64) ContentPosition {
	next := Position{LSN: l.LSN + 1, Checksum: l.history<<32 + l.LSN + 1, Size: size, Exists: true}
	l.Ownerships = l.ListOwnerships()
	l.Ownerships.AddRecord(l.Position, next, kind)
	l.Position = next
	return l.Ownerships.GetPosition(size)
}

func TestOwnershipListProvesOnlyItsOwnHistory(t *testing.T) {
	var kept testLog
	first := kept.addRecord(RecordDeltas, 1)
	lost := kept
	lost.history++
	// A restore, an accepted loss or a resolved conflict ends the ownership at another record.
	kept.addRecord(RecordDeltas, 1)
	kept.addRecord(RecordEmpty, 1)
	for range 3 {
		kept.addRecord(RecordDeltas, 1)
	}
	require.True(t, kept.Ownerships.ProvesPosition(first))
	require.False(t, kept.Ownerships.ProvesPosition(ContentPosition{}))
	for range 6 {
		require.False(t, kept.Ownerships.ProvesPosition(lost.addRecord(RecordDeltas, 1)), "LSN %d", lost.LSN)
	}
}

func TestOwnershipListEndsAtReplacementsAndAtItsLimit(t *testing.T) {
	for name, endList := range map[string]func(*testLog){
		"bulk load":                   func(l *testLog) { l.addRecord(RecordBulkLoadCommit, 1) },
		"clone":                       func(l *testLog) { l.addRecord(RecordOrigin, 0) },
		"deletion":                    func(l *testLog) { l.Ownerships.AddRecord(l.Position, Position{LSN: l.LSN + 1}, RecordEmpty) },
		"checkpoint of release 0.3.1": func(l *testLog) { l.addRecord(RecordDeltas, 1); l.Ownerships = nil },
		"one more ownership":          func(l *testLog) { l.addRecord(RecordEmpty, 1); l.addRecord(RecordDeltas, 1) },
	} {
		var log testLog
		first := log.addRecord(RecordDeltas, 1)
		for range MaxOwnershipCount - 1 {
			log.addRecord(RecordEmpty, 1)
			log.addRecord(RecordChunkIndex, 1)
			log.addRecord(RecordDeltas, 1)
		}
		require.True(t, log.Ownerships.ProvesPosition(first), name)
		endList(&log)
		last := log.addRecord(RecordDeltas, 1)
		require.False(t, log.Ownerships.ProvesPosition(first), name)
		require.True(t, log.Ownerships.ProvesPosition(last), name)
	}
}

// A truncation has no nonce, so two histories can give it one checksum.
func TestTruncationStartsNoOwnership(t *testing.T) {
	var log testLog
	log.addRecord(RecordEmpty, 2)
	truncated := log.addRecord(RecordEmpty, 1)
	require.NotEqual(t, truncated.Checksum, log.addRecord(RecordDeltas, 1).OwnershipID)
	require.True(t, log.Ownerships.ProvesPosition(truncated))
}
