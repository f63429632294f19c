package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

func (s *scenario) blockRepair() {
	s.blockMessages(selectTypes("", &wire.ReadChanges{}, &wire.ReadHint{}))
}

// Only A receives the batch in which X has become Y. The next batch, from the same base, must restore X.
func TestRuleBatchIsUnionOfRanges(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.blockRepair()
		owner := s.openOn(memberLetters)
		unblock := s.blockMessages(selectTypes("BC", &wire.WriteShard{}))
		owner.requireCommit(1, "yyyy")
		time.Sleep(checkpointDelay)
		owner.requireCommit(1, "xxxx")
		unblock()
		time.Sleep(checkpointDelay)
		s.requireSuccess("close", owner.closeSession())
		s.requireSuccess("compare the replicas", s.checkStripes(s.model.name, owner.content))
	})
}

func TestRuleTruncationWritesZeros(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		unblock := s.blockCheckpoints()
		owner := s.openOn(memberLetters)
		for _, size := range []int{blockSize + 100, 8 * blockSize} {
			resize := owner.beginTransaction()
			resize.truncateContent(size)
			s.requireSuccess("resize", resize.commitWrites(nil))
		}
		owner.client.killProcess()
		s.verifyOn(memberLetters, owner)
		unblock()
		s.requireSuccess("close", s.openOn(memberLetters).closeSession())
		s.requireSuccess("compare the replicas", s.checkStripes(s.model.name, owner.content))
	})
}

// A checkpoint drops the overlay while the reply with the older block is in flight.
func TestRuleReadPinsMemtable(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		unblock := s.blockCheckpoints()
		writer := s.openOn(memberLetters)
		writer.requireCommit(5, "only in the log")
		writer.client.killProcess()
		reader := s.openOn(memberLetters)
		time.Sleep(checkpointDelay)

		releaseReplies, replyCount := s.addFilter(simnet.Hold, selector{types: []wire.Message{&wire.ReadBlocks{}}, isReply: true})
		waitForRead := startOperation(func() error { return reader.verifyRange(5*blockSize, blockSize, reader.content) })
		time.Sleep(10 * time.Millisecond)
		s.requireEqual("a reply is in flight", replyCount.Load() > 0, true)
		unblock()
		// A chunked commit starts a checkpoint at once, before the read times out.
		s.requireSuccess("commit", reader.fillBlocks(8, chunkedBlockCount, 'c'))
		time.Sleep(500 * time.Millisecond)
		releaseReplies()
		s.requireSuccess("read", waitForRead())
	})
}

// leaveReplicaBehind checkpoints a change to block 1 on B and C only. The caller has blocked repair.
func (s *scenario) leaveReplicaBehind() *session {
	owner := s.openOn(memberLetters)
	unblock := s.blockMessages(selectTypes("A", &wire.WriteShard{}))
	defer unblock()
	owner.requireCommit(1, "missed by A")
	s.requireSuccess("close", owner.closeSession())
	return owner
}

// A's old blocks have valid checksums, and reads go to A first.
func TestRuleStaleReplicaRefusesReads(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.blockRepair()
		s.verifyOn(memberLetters, s.leaveReplicaBehind())
	})
}

// If A applied the second batch, it would claim a version whose block 1 it lacks.
func TestRuleStaleReplicaRefusesBatches(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.blockRepair()
		s.leaveReplicaBehind()
		owner := s.openOn(memberLetters)
		owner.requireCommit(2, "second batch")
		s.requireSuccess("close", owner.closeSession())
		s.verifyOn(memberLetters, owner)
	})
}

// B suspects a block of the current version, and only the stale A answers its repair.
func TestRuleCopyIsNotOlderThanDestination(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.blockMessages(selectTypes("BCDE", &wire.ReadChanges{}, &wire.ReadHint{}))
		owner := s.leaveReplicaBehind()
		_, copyCount := s.addFilter(simnet.Deliver, selectTypes("A", &wire.ReadChanges{}))
		report := &wire.ReportCorruption{Route: wire.Route{Name: s.model.name}, Block: 1}
		_, err := transport.Call(s.ctx, s.admin, s.getMember('B').getEndpoint(), transport.ClassControl, report)
		s.requireSuccess("report a corrupt block", err)
		time.Sleep(checkpointDelay)
		s.requireEqual("B has asked A for the block", copyCount.Load() > 0, true)
		s.blockMessages(selectTypes("C", &wire.ReadBlocks{}))
		s.verifyOn(memberLetters, owner)
	})
}

// The first owner's clock stops, so it trusts its lease while its successor changes the stripes.
func TestRuleReplicaRefusesSupersededReader(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		superseded := s.openFrozenOwner()
		successor := s.openOn(memberLetters)
		successor.requireCommit(5, "successor")
		s.requireSuccess("close", successor.closeSession())
		s.requireError("read", superseded.verifyRange(5*blockSize, blockSize, superseded.content), wire.StatusShardAhead)
	})
}

// openFrozenOwner returns an owner that neither renews its lease nor notices that it expires.
func (s *scenario) openFrozenOwner() *session {
	s.HasClockFaults = true
	owner := s.openOn(memberLetters)
	owner.client.clock.setSkew(0, 0)
	s.blockMessages(selector{client: owner.client.name, types: []wire.Message{&wire.Renew{}}})
	return owner
}
