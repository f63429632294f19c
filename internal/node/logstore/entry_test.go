package logstore

import (
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// These bytes are on disks. A new format gets new cases, and these must still decode.
func TestEntryEncodingIsFixed(t *testing.T) {
	position := wire.Position{LSN: 300, Checksum: 0xa1, Size: 4096, Exists: true}
	moved := position
	moved.Next = 3
	createRecord := func(position wire.Position, payload []byte) wire.LogEntry {
		return wire.LogEntry{Epoch: 6, Record: wire.Record{Position: position, PreviousChecksum: 0xb2, OriginEpoch: 5, Payload: payload}}
	}
	for name, test := range map[string]struct {
		entry entry
		// expected follows the version, the kind, the group and the name. A space separates two fields.
		expected           string
		kind, firstVersion byte
	}{
		"state": {entry{
			kind: kindState, databaseID: 9, checkpoint: wire.Checkpoint{Position: position, ShardVersions: []uint64{300, 0}},
			lock: wire.Lock{Epoch: 6, Owner: wire.Owner{Token: 0xc3, Host: "h", ProcessID: 77}, IsReleased: true},
		}, "09 06 c300000000000000 0168 4d 01 ac02 a100000000000000 8020 01 02ac0200", 1, 1},
		"required LSN": {
			entry{kind: kindState, databaseID: 9, requiredLSN: 300},
			"09 00 0000000000000000 00 00 00 00 0000000000000000 00 00 00 ac02", 0x81, 2,
		},
		"record": {
			entry{kind: kindRecord, logEntry: createRecord(position, []byte{0xff})},
			"06 ac02 a100000000000000 8020 01 b200000000000000 05 01ff", 2, 1,
		},
		"move": {
			entry{kind: kindRecord, logEntry: createRecord(moved, nil)},
			"06 ac02 a100000000000000 8020 07 b200000000000000 05 00", 2, 2,
		},
		"lost record": {
			entry{kind: kindLostRecord, logEntry: createRecord(wire.Position{LSN: 1}, nil)},
			"06 01 0000000000000000 00 00 b200000000000000 05 00", 3, 1,
		},
		"generation":        {entry{kind: kindCatchUp, generation: 12}, "0c", 4, 1},
		"drop group":        {entry{kind: kindDropGroup}, "", 5, 1},
		"reset generations": {entry{kind: kindResetCatchUps}, "", 6, 1},
		"chunk": {
			entry{kind: kindChunk, databaseID: 9, chunkID: wire.ChunkID{LSN: 300, Checksum: 0xd4}, chunk: []byte{0xff}},
			"09 ac02 d400000000000000 01ff", 7, 1,
		},
		"drop database": {entry{kind: kindDropDatabase}, "", 8, 2},
	} {
		t.Run(name, func(t *testing.T) {
			test.entry.group, test.entry.name = 4, "db"
			fields, err := hex.DecodeString(strings.ReplaceAll(test.expected, " ", ""))
			require.NoError(t, err)
			expected := slices.Concat(binary.AppendUvarint([]byte{2}, uint64(test.kind)), []byte{4, 2, 'd', 'b'}, fields)
			require.Equal(t, expected, codec.AppendValue(nil, &test.entry))
			for expected[0] = test.firstVersion; expected[0] <= formatVersion; expected[0]++ {
				decoded, err := decodeEntry(expected)
				require.NoError(t, err)
				require.Equal(t, &test.entry, decoded)
			}
			_, err = decodeEntry(expected)
			require.ErrorContains(t, err, "format version 3")
		})
	}
}
