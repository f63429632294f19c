package simulation

import (
	"bytes"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

func TestKnownBugIdleCloneReadsUntilItsRenewal(t *testing.T) {
	runMoveScenario(t, func(s *moveScenario) {
		appendRequest := captureRequest[wire.Append](s.scenario)
		idle := s.openOn(memberLetters)
		s.commitMove(idle, homeOffset)
		own := appendRequest.Load().Records[0]
		defer s.blockMessages(selectTypes("", &wire.Renew{}))()

		record := wire.Record{Position: own.Record.Position, PreviousChecksum: own.Record.Checksum, OriginEpoch: own.Epoch}
		record.LSN++
		record.Checksum = record.ComputeChecksum()
		s.sendAsClone(homeOffset, own.Claim, func(guard wire.Guard) wire.Message {
			return &wire.Append{Records: []wire.GuardedRecord{{Guard: guard, Record: record}}}
		})
		knownbug.ExpectFailure(t, "the idle copy of a cloned machine reads old rows until its next renewal", checkEqual(idle.checkLease() != nil, true))
		idle.client.killProcess()
	})
}

// A snapshot from after the commit's nonce gives the clone the same request, which it sends on a connection of its own.
func TestKnownBugClonesReportOneCommitTwice(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.blockCheckpoints()
		owner := s.openOn("ABC")
		appendRequest := captureRequest[wire.Append](s)
		owner.requireCommit(0, "during the snapshot")
		request, acknowledgementCount := appendRequest.Load().Records[0], 0
		for _, letter := range "ABC" {
			request.Deadline = s.readClock(letter)
			request.Deadline.Time += s.Lease
			if s.callMember(letter, &wire.Append{Records: []wire.GuardedRecord{request}}) == nil {
				acknowledgementCount++
			}
		}
		knownbug.ExpectFailure(t, "two copies of a machine report the commit that was running at their snapshot", checkEqual(acknowledgementCount == 3, false))
	})
}

func TestCheckOmitsFailedCommit(t *testing.T) {
	runScenario(t, func(s *scenario) {
		process := s.startOperator()
		defer process.Close()
		s.createStripes()
		unblockCheckpoints := s.blockMessages(selectTypes("", &wire.SetCheckpoint{}))
		unblockBatches := s.blockMessages(selectTypes("", &wire.WriteShard{}, &wire.WriteHint{}))
		content := bytes.Repeat([]byte{'r'}, blockSize)
		checksum := delta.ComputeChecksum(delta.GetSeed(s.model.name), 1, content)
		owner := s.storeRivalPayload(delta.AppendWholeBlock([]byte{byte(wire.RecordDeltas)}, 1, checksum, content), false)
		unblockBatches()
		time.Sleep(checkpointDelay)
		owner.client.killProcess()
		s.emptyDisk('C', "E")
		unblockCheckpoints()
		s.waitForHealth(status.Unavailable)

		damages, err := process.FindDamage(s.ctx)
		s.requireSuccess("check the databases", err)
		s.requireEqual("number of listed commits", len(damages[0].ConflictingCommits), 1)
		s.requireSuccess("select the listed commit", process.SelectCommit(s.ctx, s.model.name, damages[0].ConflictingCommits[0]))
	})
}
