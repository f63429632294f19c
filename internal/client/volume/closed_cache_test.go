package volume

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func TestClosedVolumeIsUnchangedOnlyAfterBarriers(t *testing.T) {
	t.Parallel()
	closed := closedVolume{position: wire.Position{LSN: 7, Checksum: 8, Size: 2 * blockSize, Exists: true}, epoch: 3}
	for name, test := range map[string]struct {
		changeRecord func(*wire.Record)
		isUnchanged  bool
	}{
		"barrier":       {func(*wire.Record) {}, true},
		"write":         {func(r *wire.Record) { r.Payload = []byte{1} }, false},
		"truncation":    {func(r *wire.Record) { r.Size = blockSize }, false},
		"deletion":      {func(r *wire.Record) { r.Size, r.Exists = 0, false }, false},
		"other history": {func(r *wire.Record) { r.PreviousChecksum++ }, false},
	} {
		epochs := []uint64{4, 6, 7, 10, 11}
		for changedIndex := range len(epochs) - 1 {
			var records []wire.Record
			previous := closed.position
			for index, epoch := range epochs {
				record := wire.Record{Position: closed.position, PreviousChecksum: previous.Checksum, OriginEpoch: epoch}
				if record.LSN = previous.LSN + 1; index == changedIndex {
					test.changeRecord(&record)
				}
				record.Checksum = record.ComputeChecksum()
				records, previous = append(records, record), record.Position
			}
			for trimmedCount := 1; trimmedCount < len(records); trimmedCount++ {
				if name == "other history" && changedIndex >= trimmedCount { // A recovery has no broken chain.
					continue
				}
				recovery := &quorum.Recovery{Checkpoint: wire.Checkpoint{Position: records[trimmedCount-1].Position}, Records: records[trimmedCount:]}
				require.Equal(t, test.isUnchanged, closed.isUnchangedIn(recovery), "%s at index %d with %d trimmed records", name, changedIndex, trimmedCount)
			}
		}
	}
}
