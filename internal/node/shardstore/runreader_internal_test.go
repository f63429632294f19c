package shardstore

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
)

// FuzzSkipRecords checks that skipRecords drops only whole records below the slot, as delta.SplitBlock decodes them.
func FuzzSkipRecords(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 64 {
		var records []byte
		for index := uint64(0); index < maxBlockCount; index = 2*index + 1 + random.Uint64N(3) {
			block := delta.Block{Index: index, Checksum: random.Uint64(), Ranges: make([]byte, random.IntN(20_000)>>random.IntN(16))}
			records = delta.AppendBlock(binary.AppendUvarint(records, maxStamp>>random.IntN(49)), block)
		}
		f.Add(records[:random.IntN(len(records))], random.Uint32()>>random.IntN(32))
	}
	f.Fuzz(func(t *testing.T, records []byte, first uint32) {
		remainingSize := len(skipRecords(records, slot(first)))
		for len(records) > remainingSize {
			_, stampSize := binary.Uvarint(records)
			block, rest, isComplete := delta.SplitBlock(records[max(stampSize, 0):])
			if stampSize < 0 || !isComplete {
				t.Skip("a varint exceeds 64 bits, which no page with a valid checksum has")
			}
			require.Less(t, block.Index, uint64(first))
			records = rest
		}
		require.Len(t, records, remainingSize)
	})
}

func BenchmarkFindRecordInPage(b *testing.B) {
	const firstSlot, recordCount = 100, 220
	var records []byte
	for index := range uint64(recordCount) {
		records = delta.AppendBlock(binary.AppendUvarint(records, 20_000+rand.Uint64N(50_000)), delta.Block{Index: firstSlot + index, Ranges: make([]byte, 4+rand.IntN(4))})
	}
	var stored runIndex
	var deltas []overlayDelta
	for b.Loop() {
		first := slot(firstSlot + rand.IntN(recordCount))
		deltas, _ = stored.decodeRecords(deltas[:0], records, span{first, first + 1})
	}
	require.Len(b, deltas, 1)
}
