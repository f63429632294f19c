package simulation

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// commitAsClone appends a successor of own to the group at offset.
func (s *moveScenario) commitAsClone(offset uint32, own wire.GuardedRecord) {
	record := wire.Record{Position: own.Record.Position, PreviousChecksum: own.Record.Checksum, OriginEpoch: own.Epoch}
	record.LSN++
	record.Checksum = record.ComputeChecksum()
	s.sendAsClone(offset, own.Claim, func(guard wire.Guard) wire.Message {
		return &wire.Append{Records: []wire.GuardedRecord{{Guard: guard, Record: record}}}
	})
}

func TestKnownBugIdleCloneReadsUntilItsRenewal(t *testing.T) {
	runMoveScenario(t, func(s *moveScenario) {
		appendRequest := captureRequest[wire.Append](s.scenario)
		idle := s.openOn(memberLetters)
		s.commitMove(idle, homeOffset)
		own := appendRequest.Load().Records[0]
		defer s.blockMessages(selectTypes("", &wire.Renew{}))()

		s.commitAsClone(homeOffset, own)
		knownbug.ExpectFailure(t, "the idle copy of a cloned machine reads old rows until its next renewal", checkEqual(idle.checkLease() != nil, true))
		idle.client.killProcess()
	})
}

// The idle copy reaches no holder of the record. With 15 nodes, a majority of its home group has none.
func TestKnownBugIdleCloneWithMovedLogReadsBeyondItsRenewal(t *testing.T) {
	runMoveScenarioWith(t, func(changed *settings) { changed.NodeCount = 15 }, func(s *moveScenario) {
		appendRequest := captureRequest[wire.Append](s.scenario)
		idle := s.openOn(memberLetters)
		s.commitMove(idle, firstOffset)
		own := appendRequest.Load().Records[0]
		time.Sleep(checkpointDelay)
		s.hideLogEnds()

		s.commitAsClone(firstOffset, own)
		time.Sleep(2 * s.Lease)
		knownbug.ExpectFailure(t, "the idle copy of a cloned machine reads old rows beyond its renewal", checkEqual(idle.checkLease() != nil, true))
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

// Each copy deletes the database after the snapshot, with its own random numbers. A commit would get wire.StatusConflict.
func TestKnownBugClonesReportOneDeletionTwice(t *testing.T) {
	var firstRecord wire.Record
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
			s.databases = nil
			_ = owner.volume.Delete(s.ctx) // It stores its record, but no checkpoint.
			request := appendRequest.Load().Records[0]
			s.requireEqual("the database exists", request.Record.Exists, false)
			if cloneIndex == 0 {
				firstRecord = request.Record
				firstRecord.Payload = bytes.Clone(firstRecord.Payload)
				return
			}
			s.requireEqual("predecessor of the clone's record", firstRecord.PreviousChecksum, request.Record.PreviousChecksum)
			request.Record, request.Deadline = firstRecord, s.readClock('A')
			request.Deadline.Time += s.Lease
			isAcknowledged := s.callMember('A', &wire.Append{Records: []wire.GuardedRecord{request}}) == nil
			knownbug.ExpectFailure(t, "two copies of a machine report the same deletion", checkEqual(isAcknowledged, false))
		})
	}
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
