package archive

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// convertToChunks moves each delta of record to a chunk of its own.
func convertToChunks(record wire.TimedRecord) wire.TimedRecord {
	var references []wire.ChunkReference
	for remaining := record.Payload[1:]; len(remaining) > 0; {
		block, rest, _ := delta.ParseBlock(remaining)
		chunk := delta.AppendBlock([]byte{byte(wire.RecordDeltas)}, block)
		references = append(references, wire.ChunkReference{ID: wire.ChunkID{LSN: record.LSN, Checksum: wire.ComputeChunkChecksum(chunk)}})
		record.Chunks, remaining = append(record.Chunks, chunk), rest
	}
	record.Payload = codec.AppendValue([]byte{byte(wire.RecordChunkIndex)}, &wire.ChunkIndex{ChunksByShard: [][]wire.ChunkReference{references}})
	record.Checksum = record.ComputeChecksum()
	return record
}

func (f *logFixture) commitChunks() wire.TimedRecord {
	record := convertToChunks(f.commitRecords(1)[0])
	f.database.position = record.Position
	f.states[time.Now().Unix()] = f.database
	return record
}

func TestRecordsWithChunksAreRestoredAfterARegrouping(t *testing.T) {
	t.Parallel()
	runLogTest(t, testSecret, func(f *logFixture) {
		var records []wire.TimedRecord
		for range 6 {
			records = append(append(records, f.commitChunks()), f.commitRecords(1)...)
		}
		f.storeBundle(records)
		for range 2 {
			for _, record := range records {
				require.NoError(f, ValidateRecord(&record))
				f.expectRestore(record.Time/1e6, record.Time/1e6)
			}
			require.NoError(f, f.tryRegroup(f.series))
		}
	})
}

func TestRecordWithOtherChunksThanItsIndexIsRefused(t *testing.T) {
	t.Parallel()
	runLogTest(t, nil, func(f *logFixture) {
		record, other := f.commitChunks(), f.commitChunks()
		for _, chunks := range [][][]byte{record.Chunks[1:], slices.Concat(record.Chunks, record.Chunks), slices.Concat(other.Chunks[:1], record.Chunks[1:])} {
			wrong := record
			wrong.Chunks = chunks
			require.ErrorContains(f, ValidateRecord(&wrong), "that it indexes")
		}
		record.Chunks = record.Chunks[1:]
		f.storeBundle([]wire.TimedRecord{record})
		_, err := f.tryRestore(f.series, time.Now().Unix())
		require.ErrorIs(f, err, ErrDamaged)
	})
}
