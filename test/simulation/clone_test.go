package simulation

import (
	"sync"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// storeRivalRecord commits a record on A, B and C. A clone of the owner's memory, which has its epoch and its token, stores another for that LSN on D and E.
func (s *scenario) storeRivalRecord() (owner *session, unblockCheckpoints func()) {
	unblockCheckpoints = s.blockCheckpoints()
	return s.storeRivalPayload(nil, true), unblockCheckpoints
}

// storeRivalPayload is storeRivalRecord for a rival with payload. The caller blocks the checkpoints.
func (s *scenario) storeRivalPayload(payload []byte, killsOwner bool) (owner *session) {
	owner = s.openOn(memberLetters)
	var requests sync.Map
	s.network.AddFilter(func(message *simnet.Message) simnet.Action {
		if request, isAppend := message.Request.(*wire.Append); isAppend {
			requests.Store(message.Server, request)
		}
		return simnet.Deliver
	})
	unblock := s.blockMessages(selectTypes("AB", &wire.Append{}))
	owner.requireCommit(1, "on CDE")
	unblock()
	unblock = s.blockMessages(selectTypes("DE", &wire.Append{}))
	owner.requireCommit(1, "on ABC")
	if killsOwner {
		owner.client.killProcess()
	}
	unblock()

	getRequest := func(letter rune) wire.GuardedRecord {
		request, _ := requests.Load(s.getMember(letter).name)
		return request.(*wire.Append).Records[0]
	}
	rival := getRequest('C').Record
	rival.Payload = payload
	rival.Checksum = rival.ComputeChecksum()
	for _, letter := range "CDE" {
		request := getRequest(letter)
		request.Record = rival
		err := s.callMember(letter, &wire.Append{Records: []wire.GuardedRecord{request}})
		s.requireEqual("acceptance of the clone's record by "+string(letter), err == nil, letter != 'C')
	}
	return owner
}

func TestRegressionClonedOwnerCannotReplaceRecord(t *testing.T) {
	runScenario(t, func(s *scenario) {
		owner, _ := s.storeRivalRecord()
		releaseGrants, grantCount := s.addFilter(simnet.Hold, selectTypes("AB", &wire.Acquire{}))
		startOperation(func() error {
			defer releaseGrants()
			return s.waitUntil(func() error { return checkEqual(grantCount.Load() > 2, true) })
		})
		s.verifyOn(memberLetters, owner)
	})
}

// The owner's clock stands still, and it cannot ask who has taken over. Only its renewals get an answer.
func TestRegressionRefusedRenewalEndsReads(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.HasClockFaults = true
		owner := s.openOn(memberLetters)
		owner.client.clock.setSkew(0, 0)
		s.blockMessages(selector{client: owner.client.name, types: []wire.Message{&wire.Probe{}}})
		unblock := s.blockMessages(selector{client: owner.client.name})
		s.openOn(memberLetters).requireCommit(1, "by the successor")
		unblock()
		time.Sleep(s.Lease)
		s.requireEqual("the earlier owner may read", owner.checkLease() == nil, false)
	})
}

// A checkpoint frees a chunk while a read asks for it, and one member is silent.
func TestRegressionReadOfFreedChunkWaitsForNoSilentMember(t *testing.T) {
	runScenarioWith(t, useLongLease, func(s *scenario) {
		owner := s.openOn(memberLetters)
		s.addFilter(simnet.Drop, selector{client: owner.client.name, members: "E"})
		releaseBatches, _ := s.addFilter(simnet.Hold, selectTypes("", &wire.WriteShard{}))
		s.requireSuccess("commit", owner.fillBlocks(0, chunkedBlockCount, 'c'))
		time.Sleep(500 * time.Millisecond)
		owner.volume.DropCache()
		releaseReads, readCount := s.addFilter(simnet.Hold, selectTypes("", &wire.ReadChunk{}))
		waitForRead := startOperation(func() error { return owner.verifyRange(blockSize, 1, owner.content) })
		time.Sleep(time.Millisecond)
		s.requireEqual("the read asks for a chunk", readCount.Load() > 0, true)
		releaseBatches()
		time.Sleep(500 * time.Millisecond)
		start := time.Now()
		releaseReads()
		s.requireSuccess("read", waitForRead())
		s.requireAtMost("milliseconds of the read", time.Since(start).Milliseconds(), 100)
	})
}
