package forwarder

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func TestGapReportSharesNoLogWithRecords(t *testing.T) {
	runTest(t, []wire.BackupService{newService("g", "0", "first")}, func(t *testing.T, f *Forwarder, _ *fakeNetwork) {
		queue := f.NewQueue("orders")
		kinds := []wire.RecordKind{wire.RecordDeltas, wire.RecordChunkIndex, wire.RecordChunkIndex, wire.RecordDeltas}
		for index, kind := range kinds {
			queue.AddRecord(&wire.Record{Position: wire.Position{LSN: uint64(index + 1), Exists: true}, Payload: []byte{byte(kind), 0}}, false)
		}
		batches := queue.takeBatches()
		require.Len(t, batches, len(kinds))
		for index, taken := range batches {
			require.Equal(t, kinds[index] == wire.RecordChunkIndex, taken.IsGap)
			require.Equal(t, taken.IsGap, len(taken.Records[0].Payload) == 0)
		}
	})
}
