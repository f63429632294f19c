package simulation

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Two runs of one scenario are the clones: they have the same random numbers until the commit. The first run's record reaches the members of the second.
func TestRegressionEqualCommitOfCloneIsRefused(t *testing.T) {
	for _, blockCount := range []int{1, chunkedBlockCount} {
		var records []wire.Record
		for cloneIndex := range uint64(2) {
			runScenario(t, func(s *scenario) {
				var token atomic.Uint64
				token.Store(1)
				s.clientOptions.GenerateToken = token.Load
				s.blockCheckpoints()
				appendRequest := captureRequest[wire.Append](s)
				owner := s.openOn("ABC")
				owner.requireCommit(0, "before the snapshot")
				token.Store(2 + cloneIndex)
				s.requireSuccess("commit", owner.fillBlocks(1, blockCount, 'e'))
				request := appendRequest.Load().Records[0]
				request.Record.Payload = bytes.Clone(request.Record.Payload)
				if records = append(records, request.Record); cloneIndex == 0 {
					return
				}
				s.requireEqual("predecessor of the clone's record", records[0].PreviousChecksum, request.Record.PreviousChecksum)
				receiver := slices.IndexFunc([]rune("ABC"), func(letter rune) bool { return s.getMember(letter).getReport().BootID == request.Deadline.BootID })
				request.Record = records[0]
				s.requireError("the clone's commit", s.callMember(rune("ABC"[receiver]), &wire.Append{Records: []wire.GuardedRecord{request}}), wire.StatusConflict)
			})
		}
	}
}
