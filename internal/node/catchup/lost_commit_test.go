package catchup

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// buildLog returns a log with one record for each byte of payloads, and a checkpoint at checkpointLSN.
func buildLog(payloads string, checkpointLSN uint64, lock wire.Lock) (wire.LockState, commitlog.Source) {
	page, last := &wire.LogPage{IsLastPage: true}, wire.Position{}
	for _, payload := range []byte(payloads) {
		record := wire.Record{Position: wire.Position{LSN: last.LSN + 1, Exists: true}, PreviousChecksum: last.Checksum, Payload: []byte{payload}}
		record.Checksum = record.ComputeChecksum()
		if last = record.Position; last.LSN <= checkpointLSN {
			page.Checkpoint.Position = last
		} else {
			page.Entries = append(page.Entries, wire.LogEntry{Record: record})
		}
	}
	state := wire.LockState{Name: "db", Lock: lock, Checkpoint: page.Checkpoint, Last: last}
	return state, func(context.Context, wire.ReadLog) (*wire.LogPage, error) { return page, nil }
}

func TestListLostRequiresRecordOutsideDiskLog(t *testing.T) {
	const diskTick, generation, endLSN = 10, 11, 1
	for name, test := range map[string]struct {
		payloads                       string
		checkpointLSN, diskTick, token uint64
		isLost                         bool
	}{
		"unchanged":                    {payloads: "a"},
		"copy of the checkpoint":       {payloads: "abc", checkpointLSN: 3},
		"copy of some records":         {payloads: "abcd", checkpointLSN: 3},
		"copy of all records":          {payloads: "abcdef", checkpointLSN: 3},
		"continued from all records":   {payloads: "abcdefXY", checkpointLSN: 6, token: 1},
		"another holder":               {payloads: "abcdefgh", checkpointLSN: 8, diskTick: diskTick},
		"continued from the end":       {payloads: "aX", isLost: true},
		"continued from some records":  {payloads: "abcdX", checkpointLSN: 3, isLost: true},
		"continued to the same LSN":    {payloads: "aXcdef", checkpointLSN: 6, isLost: true},
		"continued to a higher LSN":    {payloads: "aXcdefgh", isLost: true},
		"continued before a restart":   {payloads: "aXcdefgh", checkpointLSN: 8, diskTick: generation, isLost: true},
		"same records of another open": {payloads: "abcd", token: 1, isLost: true},
	} {
		t.Run(name, func(t *testing.T) {
			diskState, diskSource := buildLog("abcdef", 3, wire.Lock{Epoch: 2})
			state, source := buildLog(test.payloads, test.checkpointLSN, wire.Lock{Epoch: 2, Owner: wire.Owner{Token: test.token}})
			lists := []*wire.LockList{
				{StartGeneration: generation, Locks: []wire.LockState{{Name: state.Name, StartLSN: endLSN}}},
				{DiskTick: test.diskTick, Locks: []wire.LockState{state}},
			}
			lost, err := NewInitialCommits([]wire.LockState{diskState}).ListLost(diskTick, lists, func(string) (Headers, error) {
				return commitlog.ReadUnion(t.Context(), []commitlog.Source{diskSource, source}, 1)
			})
			require.NoError(t, err)
			require.Equal(t, test.isLost, len(lost) > 0)
		})
	}
}
