package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

func TestStoredPayloadsKeepTheirKinds(t *testing.T) {
	for payload, expected := range map[string]RecordKind{
		"": RecordEmpty, "\x01deltas": RecordDeltas, "\x02index": RecordChunkIndex, "\x03\x80\x01": RecordBulkLoadIntent, "\x04": RecordBulkLoadCommit,
		"\x00": RecordUnknown, "\x03": RecordUnknown, "\x03\x00": RecordUnknown, "\x04\x01": RecordUnknown, "\x05": RecordUnknown,
	} {
		require.Equal(t, expected, GetRecordKind([]byte(payload)), "payload %x", payload)
	}
}

func TestBulkLoadIsFoundWithoutItsPayload(t *testing.T) {
	layout, stored := placement.Layout{ShardCount: 2, StripeBlockCount: 1}, Checkpoint{Position: Position{LSN: 7}, ShardVersions: []uint64{5, 6}}
	findBulkLoad := func(payload []byte) *Checkpoint {
		record := Record{Position: Position{LSN: stored.GetBulkLoadCommitLSN(), Size: 1}, Payload: payload}
		record.Checksum = record.ComputeChecksum()
		record.Payload = nil
		record.RestoreBulkLoadCommit()
		return stored.FindBulkLoad(layout, record)
	}
	require.Equal(t, []uint64{8, 6}, findBulkLoad(EncodeBulkLoadCommit()).ShardVersions)
	require.Nil(t, findBulkLoad(nil))
	require.Nil(t, findBulkLoad(EncodeBulkLoadIntent(1, 2)))
}
