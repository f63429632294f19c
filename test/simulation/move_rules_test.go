package simulation

import (
	"math"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// The log returns to groups that it has left, with chunks in each. A is wiped, and is then the only link to the commits.
func TestRuleCatchUpCopiesMovedLog(t *testing.T) {
	runMoveScenario(t, func(s *moveScenario) {
		s.blockCheckpoints()
		for _, letter := range "DE" {
			s.blockMessages(selector{client: s.getMember(letter).name, types: []wire.Message{&wire.ListLocks{}}})
		}
		owner := s.openOn("ABC")
		for index, offset := range []uint32{firstOffset, secondOffset, firstOffset, homeOffset, secondOffset} {
			s.commitMove(owner, offset)
			s.requireSuccess("commit in chunks", owner.fillBlocks(index*chunkedBlockCount, chunkedBlockCount, 'c'))
		}
		state, err := owner.client.quorumClient.DescribeDatabase(s.ctx, s.model.name)
		s.requireSuccess("describe", err)
		states, err := owner.client.quorumClient.ListLockStates(s.ctx)
		s.requireSuccess("list", err)
		s.requireEqual("described size", int(state.Last.Size), len(owner.content))
		s.requireEqual("the list equals the description", len(states) == 1 && states[0].Last == state.Last && states[0].Lock == state.Lock, true)
		owner.client.killProcess()
		s.restartOnDisk('A', nil)
		s.requireSuccess("catch-up", s.waitUntil(func() error { return checkEqual(s.isVoter('A'), true) }))
		s.verifyOn("ADE", owner)
	})
}

// A delete first moves the log home. That move reaches only A.
func TestRuleNewGroupWaitsForMove(t *testing.T) {
	runMoveScenario(t, func(s *moveScenario) {
		owner := s.openMovedOwner(memberLetters)
		homeCount := s.countRecords(func(sent *wire.GuardedRecord) bool { return sent.Group == placement.HomeGroup })
		unblock := s.blockMessages(selectTypes("BCDE", &wire.Append{}))
		err := owner.volume.Delete(s.ctx)
		s.requireEqual("number of records sent to the new group", homeCount.Load(), int64(0))
		s.requireError("delete", err, quorum.ErrUnavailable)
		unblock()
		owner.requireCommit(1, "after the move")
		owner.client.killProcess()
		s.verifyOn("CDE", owner)
	})
}

func TestRuleNoRecordSeparatesChunksFromIndex(t *testing.T) {
	runMoveScenario(t, func(s *moveScenario) {
		owner := s.openMovedOwner(memberLetters)
		chunk := captureRequest[wire.WriteChunk](s.scenario)
		release, _ := s.addFilter(simnet.Hold, selector{types: []wire.Message{&wire.WriteChunk{}}, isReply: true})
		waitForCommit := startOperation(func() error { return owner.fillBlocks(0, chunkedBlockCount, 'c') })
		s.forceReacquisition(owner)
		release()
		s.requireSuccess("commit", waitForCommit())
		s.requireEqual("LSN of the index", owner.volume.GetStatus().LSN, chunk.Load().ID.LSN)
	})
}

// The home group frees the lease early, as a fast clock would. The owner commits between its successor's read and first write.
func TestRuleTakeoverSealsEachGroup(t *testing.T) {
	runMoveScenario(t, func(s *moveScenario) {
		s.HasClockFaults = true
		owner := s.openMovedOwner(memberLetters)
		s.blockMessages(selector{client: owner.client.name, types: []wire.Message{&wire.Renew{}, &wire.Probe{}}})
		status := owner.volume.GetStatus()
		s.queryMembers(s.model.name, placement.HomeGroup, func(route wire.Route, _ placement.NodeID) wire.Message {
			return &wire.Release{Claim: wire.Claim{Route: route, Epoch: status.Epoch, Token: s.listStates(homeOffset)[0].Lock.Owner.Token}}
		})
		contender := s.startLimitedClient(memberLetters)
		release, _ := s.addFilter(simnet.Hold, selector{client: contender.name, types: []wire.Message{&wire.Append{}}})
		waitForOpen := startOperation(func() error {
			_, err := contender.openSession(s.model, quorum.OpenOptions{})
			return err
		})
		time.Sleep(100 * time.Millisecond)
		time.AfterFunc(100*time.Millisecond, release)
		s.requireError("commit after the seal", owner.fillBlocks(1, 1, 's'), quorum.ErrUnknownOutcome)
		s.requireSuccess("open", waitForOpen())
	})
}

// The open on CDE sees one copy of the move. The second move is really on A alone, and the open on ABC makes it permanent.
func TestRuleTakeoverFollowsMoveOnMinority(t *testing.T) {
	runMoveScenario(t, func(s *moveScenario) {
		s.blockCheckpoints()
		s.blockAntiEntropy()
		first := s.openMovedOwner("ABC")
		first.client.killProcess()
		s.verifyOn("CDE", first)

		second := s.openMovedOwner("ABC")
		s.nextOffset.Store(secondOffset)
		s.commitOnlyOnA(second)
		third := s.openOn("ABC")
		s.requireEqual("the open has adopted the move", third.state != second.state, true)
		third.client.killProcess()
		s.verifyOn("CDE", third)
	})
}

// The only trace of the successor's open is its barrier in the first group.
func TestRuleReacquisitionSealsLog(t *testing.T) {
	runMoveScenario(t, func(s *moveScenario) {
		s.blockCheckpoints()
		owner := s.openMovedOwner(memberLetters)
		unblock := s.blockMessages(selector{client: owner.client.name})
		s.verifyOn(memberLetters, owner)
		time.Sleep(s.Lease)
		unblock()
		s.requireError("commit after another owner's open", owner.fillBlocks(1, 1, 'r'), quorum.ErrFailed)
	})
}

func TestRuleReacquisitionEndsWithBarrier(t *testing.T) {
	runMoveScenario(t, func(s *moveScenario) {
		owner := s.openMovedOwner(memberLetters)
		barrierCount := s.countRecords(func(sent *wire.GuardedRecord) bool { return len(sent.Record.Payload) == 0 })
		s.forceReacquisition(owner)
		s.requireEqual("a barrier was sent", barrierCount.Load() >= placement.ReplicaCount, true)
		owner.requireCommit(1, "after the barrier")
		owner.client.killProcess()
		s.verifyOn(memberLetters, owner)
	})
}

// No wire.TrimLog arrives, so the members depend on their polls of the home group.
func TestRuleTrimNeedsCheckpointOnMajority(t *testing.T) {
	runMoveScenario(t, func(s *moveScenario) {
		s.blockMessages(selectTypes("", &wire.TrimLog{}))
		unblock := s.blockMessages(selectTypes("CDE", &wire.SetCheckpoint{}))
		s.openMovedOwner(memberLetters)
		time.Sleep(checkpointDelay)
		s.requireEqual("records remain after a checkpoint on two members", s.hasMovedRecords(), true)
		unblock()
		time.Sleep(checkpointDelay)
		s.requireEqual("records remain after a checkpoint on all members", s.hasMovedRecords(), false)
	})
}

// requireTakeoverAfterLateCheckpoint lets the previous owner's checkpoint reach the home group, as it can by catch-ups,
// between the successor's Acquire and its seal. It calls beforeSeal once the first group is trimmed.
func (s *moveScenario) requireTakeoverAfterLateCheckpoint(beforeSeal func()) {
	checkpointRequest, acquire := captureRequest[wire.SetCheckpoint](s.scenario), captureRequest[wire.Acquire](s.scenario)
	owner := s.openMovedOwner(memberLetters)
	time.Sleep(checkpointDelay)
	s.blockMessages(selector{client: owner.client.name, types: []wire.Message{&wire.SetCheckpoint{}}})
	owner.requireCommit(1, "above the stored checkpoint")
	time.Sleep(checkpointDelay)
	owner.client.killProcess()
	time.Sleep(s.Lease)
	checkpoint := checkpointRequest.Load().Checkpoint
	staleCount := s.countRecords(func(sent *wire.GuardedRecord) bool { return sent.Record.LSN <= checkpoint.LSN })
	release, _ := s.addFilter(simnet.Hold, selectTypes("", &wire.Seal{}))
	contender := s.startLimitedClient(memberLetters)
	waitForOpen := startOperation(func() error {
		_, _, err := contender.quorumClient.Open(s.ctx, s.model.name, quorum.OpenOptions{})
		return err
	})
	time.Sleep(100 * time.Millisecond)
	s.queryMembers(s.model.name, placement.HomeGroup, func(route wire.Route, node placement.NodeID) wire.Message {
		claim := wire.Claim{Route: route, Epoch: acquire.Load().Epoch, Token: acquire.Load().Owner.Token}
		deadline := wire.NodeTime{BootID: s.getNode(node).getReport().BootID, Time: math.MaxInt64}
		return &wire.SetCheckpoint{Guard: wire.Guard{Claim: claim, Deadline: deadline}, Checkpoint: checkpoint}
	})
	time.Sleep(3 * s.AntiEntropyInterval)
	s.requireEqual("records remain after the checkpoint", s.hasMovedRecords(), false)
	beforeSeal()
	release()
	s.requireSuccess("open", waitForOpen())
	s.requireEqual("number of records sent below the checkpoint", staleCount.Load(), int64(0))
	contender.killProcess()
	s.verifyOn(memberLetters, owner)
}

func TestRuleTrimAboveCheckpointRereadsHome(t *testing.T) {
	runMoveScenario(t, func(s *moveScenario) { s.requireTakeoverAfterLateCheckpoint(func() {}) })
}

func TestRuleNewReadingsRereadHome(t *testing.T) {
	runMoveScenario(t, func(s *moveScenario) {
		s.requireTakeoverAfterLateCheckpoint(func() {
			for _, letter := range memberLetters {
				s.getMember(letter).getProcess().clock.setSkew(retentionLeaseCount*s.Lease, 1)
			}
			time.Sleep(3 * s.AntiEntropyInterval)
			s.requireEqual("the first group has an epoch", s.hasEpoch(firstOffset), false)
		})
	})
}

// openStoppedOwner returns a moved owner whose clock has stopped, and that cannot reach its lock object.
func (s *moveScenario) openStoppedOwner() *session {
	s.HasClockFaults = true
	owner := s.openMovedOwner(memberLetters)
	owner.client.clock.setSkew(0, 0)
	s.blockMessages(selector{client: owner.client.name, types: []wire.Message{&wire.Renew{}, &wire.Probe{}, &wire.WriteShard{}, &wire.SetCheckpoint{}}})
	return owner
}

func TestRuleForgottenEpochAdmitsNoStaleOwner(t *testing.T) {
	runMoveScenario(t, func(s *moveScenario) {
		stale := s.openStoppedOwner()
		s.requireSuccess("close", s.openOn(memberLetters).closeSession())
		s.requireSuccess("forget the epoch", s.waitUntil(func() error { return checkEqual(s.hasEpoch(firstOffset), false) }))
		s.requireError("commit of the stale owner", stale.fillBlocks(1, 1, 's'), quorum.ErrUnknownOutcome)
	})
}

// P2: there is no successor, and the owner's deadlines are valid.
func TestPromiseLogGroupRejectsLapsedLease(t *testing.T) {
	runMoveScenario(t, func(s *moveScenario) {
		owner := s.openStoppedOwner()
		time.Sleep(s.Lease)
		s.requireError("commit after the lease", owner.fillBlocks(1, 1, 'l'), quorum.ErrUnknownOutcome)
	})
}

func TestRuleReadingMustFollowCatchUp(t *testing.T) {
	runMoveScenario(t, func(s *moveScenario) {
		previousBoot := s.readClock('A')
		unblock := s.blockAntiEntropy()
		s.restartOnDisk('A', nil)
		time.Sleep(time.Second)
		beforeCatchUp := s.readClock('A')
		unblock()
		s.requireHealth()
		sendSeal := func(reading wire.NodeTime) error {
			generation := s.monitors.getMap().Groups[s.getGroupIndex(firstOffset)].Generation
			route := wire.Route{Name: s.model.name, Generation: generation, Joined: placement.InitialVersion, Group: s.getLogGroup(firstOffset), Reading: reading}
			return s.callMember('A', &wire.Seal{Route: route, Epoch: 1})
		}
		s.requireError("seal with a reading of another boot", sendSeal(wire.NodeTime{BootID: previousBoot.BootID, Time: s.readClock('A').Time}), wire.StatusStaleReading)
		s.requireError("seal with a reading from before the catch-up", sendSeal(beforeCatchUp), wire.StatusStaleReading)
		s.requireSuccess("seal with a new reading", sendSeal(s.readClock('A')))
	})
}

func TestRuleEmptyLogIsForgottenAfterRetention(t *testing.T) {
	runMoveScenario(t, func(s *moveScenario) {
		s.requireSuccess("close", s.openMovedOwner(memberLetters).closeSession())
		time.Sleep(retentionLeaseCount*s.Lease - time.Second)
		s.requireEqual("the epoch remains before the retention ends", s.hasEpoch(firstOffset), true)
		time.Sleep(time.Second + s.Lease)
		s.requireEqual("the epoch remains after the retention", s.hasEpoch(firstOffset), false)
		s.cutPower(s.nodes[:s.NodeCount])()
		s.requireHealth()
		s.requireEqual("the epoch returns with a restart", s.hasEpoch(firstOffset), false)
	})
}

func TestRuleCloseMovesLogHome(t *testing.T) {
	runMoveScenario(t, func(s *moveScenario) {
		owner := s.openMovedOwner(memberLetters)
		s.requireSuccess("close", owner.closeSession())
		_, sealCount := s.addFilter(simnet.Deliver, selectTypes("", &wire.Seal{}, &wire.ReadLog{}))
		reopened := owner.client.requireSession(s.model)
		s.requireSuccess("read", reopened.verifyContent())
		s.requireEqual("number of seals and log reads", sealCount.Load(), int64(0))
		s.requireEqual("number of blocks that missed the cache", reopened.volume.GetStatus().FetchedBlockCount, uint64(0))
	})
}
