package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

func (s *scenario) blockCatchUps() (unblock func()) {
	return s.blockMessages(selectTypes("", &wire.ListLocks{}))
}

// interruptRemovalOfE leaves commits on holders alone, and removes E. No member catches up until unblock is called.
func (s *scenario) interruptRemovalOfE(holders string) (owner *session, unblock func()) {
	s.createStripes()
	s.blockCheckpoints()
	unblock = s.blockCatchUps()
	owner = s.commitAndCrash(holders)
	s.drainMember('E')
	s.requireEqual("member count", len(s.monitors.getMap().Groups[0].Members), placement.MaxMemberCount-1)
	return owner, unblock
}

func TestPromiseRemovalSurvivesTheLossOfAHost(t *testing.T) {
	runScenario(t, func(s *scenario) {
		owner, unblock := s.interruptRemovalOfE("CDE")
		s.wipeDisks([]*nodeHost{s.getMember('C'), s.getMember('D')})
		unblock()
		s.verifyOn("ABCD", owner)
		s.requireSuccess("end the change", s.waitUntil(func() error { return checkEqual(s.monitors.getMap().Groups[0].ChangeGeneration, uint64(0)) }))
		s.getMember('E').killProcess()
		s.verifyOn("BCD", owner)
	})
}

// The removed node lacks the later commits, so it replaces no member whose disk an operator has not abandoned.
func TestRuleRemovedNodeReplacesNoMemberAfterAnAbandon(t *testing.T) {
	runScenario(t, func(s *scenario) {
		_, unblock := s.interruptRemovalOfE("ABE")
		owner := s.commitAndCrash("BCD")
		s.getMember('E').killProcess()
		s.applyToMembers("CD", (*nodeHost).killProcess)
		unblock()
		s.restartOnEmptyDisks("CD")
		unblock = s.blockMessages(selectTypes("B", &wire.ListLocks{}))
		s.getMember('E').startProcess()
		time.Sleep(registrationDelay)
		waitForRecovery := s.startRecovery(s.createAbandonRequest("CDE"))
		time.Sleep(time.Minute)
		s.requireEqual("C votes", s.checkVote(s.getMember('C')) == nil, false)
		unblock()
		s.requireSuccess("recovery", waitForRecovery())
		s.verifyOn(memberLetters, owner)
	})
}

// Only the removed node has the commits after three disks are lost.
func TestPromiseAbandonKeepsTheCommitsOfARemovedNode(t *testing.T) {
	runScenario(t, func(s *scenario) {
		owner, unblock := s.interruptRemovalOfE("CDE")
		s.applyToMembers("BCD", (*nodeHost).killProcess)
		unblock()
		s.abandonDisks("BCD")
		s.verifyOn(memberLetters, owner)
	})
}

func TestPromiseAbandonWaitsForAStoppedRemovedNode(t *testing.T) {
	runScenario(t, func(s *scenario) {
		owner, unblock := s.interruptRemovalOfE("CDE")
		s.applyToMembers("CDE", (*nodeHost).killProcess)
		unblock()
		s.restartOnEmptyDisks("CD")
		s.requireRefusedRecovery(s.createAbandonRequest("CD"), "no answer from "+s.getMember('E').id.GetName())
		time.Sleep(recoveryTimeout)
		s.getMember('E').startProcess()
		s.verifyOn(memberLetters, owner)
	})
}

// E's successor is removed before it has caught up. Only E then has the commits.
func TestPromiseRemovalOfASuccessorSurvivesTheLossOfAHost(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.blockCheckpoints()
		unblock, successor := s.blockCatchUps(), s.nodes[s.NodeCount]
		successor.startProcess()
		time.Sleep(registrationDelay)
		owner := s.commitAndCrash("CDE")
		s.drainMember('E')
		s.requireEqual("F is a member", s.isMember(successor.id), true)
		s.sendDrain(successor.id, false)
		s.requireSuccess("remove F", s.waitUntil(func() error { return checkEqual(s.isMember(successor.id), false) }))
		s.wipeDisks([]*nodeHost{s.getMember('C'), s.getMember('D')})
		unblock()
		s.verifyOn("ABCD", owner)
	})
}

func TestPromiseMemberThatDiesWhileAGroupShrinksToThreeIsReplaced(t *testing.T) {
	runScenarioWith(t, func(changed *settings) {
		useShortLossTimeouts(changed)
		changed.NodeCount = placement.ReplicaCount + 1
	}, func(s *scenario) {
		s.createStripes()
		s.blockCheckpoints()
		unblock, lost := s.blockCatchUps(), s.getMember('C')
		owner := s.commitAndCrash("BCD")
		s.drainMember('D')
		s.applyToMembers("CD", destroyNode)
		unblock()
		s.nodes[s.NodeCount].startProcess()
		s.requireSuccess("replace C", s.waitUntil(func() error { return checkEqual(s.isMember(lost.id), false) }))
		s.requireSuccess("vote", s.waitUntil(func() error { return s.checkVote(s.nodes[s.NodeCount]) }))
		s.verifyOn(memberLetters, owner)
	})
}

// C and D stay down. The cluster has no spare, so the group needs E again until new nodes join.
func TestPromiseGroupThatShrinksToFourSurvivesADeadHost(t *testing.T) {
	runScenarioWith(t, useShortLossTimeouts, func(s *scenario) {
		owner, unblock := s.interruptRemovalOfE("CDE")
		s.applyToMembers("CD", destroyNode)
		unblock()
		s.verifyOn("ABE", owner)
		spare := s.nodes[s.NodeCount]
		spare.startProcess()
		s.requireSuccess("replace C or D", s.waitUntil(func() error { return s.checkVote(spare) }))
	})
}

func TestPromiseGroupThatGrowsToFiveSurvivesADeadHost(t *testing.T) {
	runScenarioWith(t, func(changed *settings) { changed.NodeCount = placement.MaxMemberCount - 1 }, func(s *scenario) {
		s.createStripes()
		s.blockCheckpoints()
		unblock, added := s.blockCatchUps(), s.nodes[s.NodeCount]
		owner := s.commitAndCrash("BCD")
		added.startProcess()
		s.requireSuccess("add E", s.waitUntil(func() error { return checkEqual(s.isMember(added.id), true) }))
		s.applyToMembers("CD", destroyNode)
		unblock()
		s.verifyOn("ABE", owner)
	})
}

func destroyNode(host *nodeHost) {
	host.setRetired(true)
	host.replaceDisk(nil)
}

func useShortLossTimeouts(changed *settings) {
	changed.Timeouts.Promote, changed.Timeouts.Lost = 5*time.Second, 10*time.Second
}

func TestPromiseMemberThatDiesDuringARemovalIsReplaced(t *testing.T) {
	runScenarioWith(t, useShortLossTimeouts, func(s *scenario) {
		owner, unblock := s.interruptRemovalOfE("CDE")
		lost := s.getMember('D')
		destroyNode(lost)
		unblock()
		s.nodes[s.NodeCount].startProcess()
		s.requireSuccess("replace D", s.waitUntil(func() error { return checkEqual(s.isMember(lost.id), false) }))
		s.verifyOn(memberLetters, owner)
	})
}

func TestPromiseAdditionSurvivesTheLossOfAHost(t *testing.T) {
	runScenarioWith(t, func(changed *settings) { changed.NodeCount = placement.MaxMemberCount - 1 }, func(s *scenario) {
		s.createStripes()
		s.blockCheckpoints()
		unblock := s.blockCatchUps()
		owner := s.commitAndCrash("BCD")
		added := s.nodes[s.NodeCount]
		added.startProcess()
		s.requireSuccess("add E", s.waitUntil(func() error { return checkEqual(s.isMember(added.id), true) }))
		s.wipeDisks([]*nodeHost{s.getMember('C'), s.getMember('D')})
		unblock()
		s.verifyOn("CDE", owner)
	})
}

// The added member has voted, and the monitors do not know that. All three disks with the commits are lost.
func TestRuleAddedMemberThatHasVotedNeedsThreeSources(t *testing.T) {
	runScenarioWith(t, func(changed *settings) { changed.NodeCount = placement.MaxMemberCount - 1 }, func(s *scenario) {
		s.createStripes()
		s.blockCheckpoints()
		added := s.nodes[s.NodeCount]
		s.admitUnnoticed(added, func() {})
		s.databases = nil
		s.commitAndCrash("CDE")
		s.wipeDisks([]*nodeHost{s.getMember('C'), s.getMember('D'), added})
		time.Sleep(recoveryTimeout)
		s.requireEqual("E votes", s.checkVote(added) == nil, false)
		s.requireEqual("health", s.evaluateStatus().Health, status.Unavailable)
	})
}

// admitUnnoticed starts host, calls startChange, and returns when host votes. No heartbeat of its process reports that.
// Only a member that is not passive can do so.
func (s *scenario) admitUnnoticed(host *nodeHost, startChange func()) {
	s.monitors.omitsPassiveMembers.Store(true)
	unblockCatchUp := s.blockMessages(selector{client: host.name, types: []wire.Message{&wire.ListLocks{}}})
	host.startProcess()
	time.Sleep(registrationDelay)
	startChange()
	s.requireSuccess("join", s.waitUntil(func() error { return checkEqual(s.isMember(host.id), true) }))
	time.Sleep(registrationDelay)
	bootID := s.monitors.getMap().GetNode(host.id).BootID
	s.filterHeartbeats(simnet.Reset, false, selectProcess(bootID))
	unblockCatchUp()
	s.requireSuccess("vote", s.waitUntil(func() error { return s.checkVote(host) }))
}

func (s *scenario) checkVote(host *nodeHost) error {
	group := s.monitors.getMap().Groups[0]
	member, _ := group.FindMember(host.id)
	_, err := callNode[*wire.LockState](s.cluster, host.id, &wire.Probe{Route: wire.Route{Name: s.model.name, Generation: group.Generation, Joined: member.Joined}})
	return err
}

// E's successor F has voted, and the monitors do not know that. Only A, B and F have the commits, and F loses its disk.
func TestRuleSuccessorThatHasVotedTrustsNoFormerVoter(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.blockCheckpoints()
		successor := s.nodes[s.NodeCount]
		s.admitUnnoticed(successor, func() { s.sendDrain(s.getMember('E').id, false) })
		owner := s.commitAndCrash("AB")
		unblock := s.blockMessages(selectTypes("AB", &wire.ListLocks{}))
		s.wipeDisks([]*nodeHost{successor})
		time.Sleep(recoveryTimeout)
		s.requireEqual("F votes", s.checkVote(successor) == nil, false)
		unblock()
		s.verifyOn("CD", owner)
	})
}

func listResizeMutations() []mutation {
	return []mutation{
		{"first catch-up of an added member", harness.Patch{
			Path: "internal/node/catchup/slot.go", Function: "hasOwnAcknowledgements", Statement: "return true",
		}, "TestRuleAddedMemberThatHasVotedNeedsThreeSources", "E votes"},
		{"first catch-up of a successor", harness.Patch{
			Path: "internal/node/catchup/slot.go", Function: "hasOwnAcknowledgements", Statement: "return true",
		}, "TestRuleSuccessorThatHasVotedTrustsNoFormerVoter", "F votes"},
	}
}
