package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// A has voted throughout, and of the four named nodes only B runs at first.
func TestAbandonNeedsARunningMajority(t *testing.T) {
	for name, emptyMembers := range map[string]string{"empty disk": "BCDE", "intact disk that is named by mistake": "CDE"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.databases = nil
				s.commitInNewProcess("x")
				time.Sleep(checkpointDelay)
				s.applyToMembers("BCDE", (*nodeHost).cutPower)
				s.applyToMembers(emptyMembers, func(host *nodeHost) { host.replaceDisk(nil) })
				s.observer.forgetHistory()
				s.getMember('B').startProcess()
				time.Sleep(time.Minute)
				s.requireRefusedRecovery(s.createAbandonRequest("BCDE"), "has no running majority; start at least 1 of")
				s.restartOnEmptyDisks("C")
				s.requireEqual("absent nodes", len(s.requireRecovery(s.createAbandonRequest("BCDE")).AbsentNodes), 2)
				s.requireStoredValue('x')
				s.applyToMembers("DE", (*nodeHost).startProcess)
				s.waitForHealth(status.Healthy)
				s.requireStoredValue('x')
			})
		})
	}
}

// A command also counts the empty disks that it does not name.
func TestSeparateAbandonCommandsAddUp(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.restartOnEmptyDisks("ABCE")
		s.requireRecovery(s.createAbandonRequest("ABC"))
		s.requireEqual("the second command is needed", s.requireRecovery(s.createAbandonRequest("E")).IsNeeded, false)
		s.applyToMembers(memberLetters, func(host *nodeHost) { s.requireSuccess("vote", s.checkVote(host)) })
	})
}

// Each of the two remaining disks has commits that the other lacks.
func TestRuleRecoveryStoresTheUnionOfTheLogs(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.blockCheckpoints()
		unblockCatchUps, owner := s.blockCatchUps(), s.openOn(memberLetters)
		for index, missedMembers := range []string{"AB", "BE", "AB", "BE"} {
			unblock := s.blockMessages(selectTypes(missedMembers, &wire.Append{}))
			owner.requireCommit(index, "on one remaining disk")
			unblock()
		}
		owner.client.killProcess()
		s.restartOnEmptyDisks("BCD")
		unblockCatchUps()
		s.requirePredictedDamage(s.createAbandonRequest("BCD"))
		s.requireRecovery(s.createAbandonRequest("BCD"))
		s.blockCatchUps()
		s.verifyOn("BCD", owner)
	})
}

func TestAbandonListsADatabaseWithoutReplicas(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.restartOnEmptyDisks("ABC")
		s.requirePredictedDamage(s.createAbandonRequest("ABC"), s.model.name)
		s.requireEqual("A votes after the preview", s.isVoter('A'), false)
		s.requireEqual("damage", fmt.Sprint(s.requireRecovery(s.createAbandonRequest("ABC")).DamagedNames), "[db]")
		s.waitForDamage()
	})
}

// C stays down, and is still a replica or has just lost that role.
func TestCheckAndStatusAwaitNoAbandonedNode(t *testing.T) {
	for name, changeSettings := range map[string]func(*settings){"replica": func(*settings) {}, "leaving": useShortLossTimeouts} {
		t.Run(name, func(t *testing.T) {
			runScenarioWith(t, changeSettings, func(s *scenario) {
				s.createStripes()
				destroyNode(s.getMember('C'))
				s.restartOnEmptyDisks("AB")
				s.requireRecovery(s.createAbandonRequest("ABC"))
				time.Sleep(time.Minute)
				databases := s.startOperator()
				defer databases.Close()
				damages, err := databases.FindDamage(s.ctx)
				s.requireSuccess("check the databases", err)
				s.requireEqual("number of damaged databases", len(damages), 1)
				s.requireEqual("groups that wait for a disk", s.evaluateStatus().Groups.Waiting, 0)
			})
		})
	}
}

// After the power loss, nothing proves that the disks of A and B are current.
func TestAbandonEndsTheWaitForOneOfThreeNodes(t *testing.T) {
	runScenarioWith(t, useThreeNodes, func(s *scenario) {
		s.databases = nil
		s.commitInNewProcess("x")
		s.applyToMembers("ABC", (*nodeHost).cutPower)
		s.applyToMembers("AB", (*nodeHost).startProcess)
		time.Sleep(time.Minute)
		s.requireEqual("A votes", s.isVoter('A'), false)
		s.requireRecovery(s.createAbandonRequest("C"))
		s.requireStoredValue('x')
	})
}

func TestAbandonGivesUpNoDiskWhileEveryGroupServes(t *testing.T) {
	runScenario(t, func(s *scenario) {
		owner := s.openOn(memberLetters)
		s.requireHealth()
		s.applyToMembers("DE", (*nodeHost).cutPower)
		s.requireEqual("the recovery is needed", s.requireRecovery(s.createAbandonRequest("DE")).IsNeeded, false)
		owner.requireCommit(0, "after the command")
		s.requireEqual("refused starts", s.countRefusedStarts(s.getMember('D')), 0)
	})
}

// D and E have the record that refers to the chunks.
func TestLostChunksAreListed(t *testing.T) {
	runScenario(t, func(s *scenario) {
		unblockCheckpoints := s.blockCheckpoints()
		s.blockMessages(selectTypes("DE", &wire.WriteChunk{}))
		unblockAppends := s.blockMessages(selectTypes("AB", &wire.Append{}))
		owner, unblockCatchUps := s.openOn(memberLetters), s.blockCatchUps()
		s.requireSuccess("commit chunks", owner.fillBlocks(0, chunkedBlockCount, 'c'))
		owner.client.killProcess()
		s.restartOnEmptyDisks("ABC")
		unblockCatchUps()
		s.databases = nil
		s.requirePredictedDamage(s.createAbandonRequest("ABC"), s.model.name)
		s.requireEqual("damaged databases", len(s.requireRecovery(s.createAbandonRequest("ABC")).DamagedNames), 1)
		unblockCheckpoints()
		unblockAppends()
		s.requireDamageUntilDelete(false)
	})
}

// The record that names the content is on D and E. Only A, B and C had the content, or C still has it with a bad block.
func TestLostContentIsPredicted(t *testing.T) {
	t.Run("bulk load", func(t *testing.T) {
		runScenario(t, func(s *scenario) {
			owner := s.openOn("CDE")
			commit := owner.requireBulkLoad()
			s.blockCheckpoints()
			s.requireSuccess("commit", commit())
			owner.client.killProcess()
			s.restartOnEmptyDisks("ABC")
			s.databases = nil
			s.requirePredictedDamage(s.createAbandonRequest("ABC"), s.model.name)
		})
	})
	t.Run("bad block", func(t *testing.T) {
		runScenarioWith(t, foldImmediately, func(s *scenario) {
			s.createFoldedStripes()
			s.databases = nil
			s.applyToMembers("ABC", (*nodeHost).cutPower)
			s.getMember('C').changeDisk(s.corruptLastBlocks)
			s.restartOnEmptyDisks("AB")
			s.getMember('C').startProcess()
			time.Sleep(time.Minute)
			s.requirePredictedDamage(s.createAcceptRequest("AB"), s.model.name)
		})
	})
}

// The chunks of a commit that a later owner has replaced are needed by nobody, although A still has its record.
func TestLostChunksOfAReplacedRecordAreNoDamage(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.blockCheckpoints()
		s.blockMessages(selectTypes("AB", &wire.WriteChunk{}))
		owner := s.openOn(memberLetters)
		s.blockMessages(selector{client: owner.client.name, members: "BCDE", types: []wire.Message{&wire.Append{}}})
		s.requireError("commit on one member", owner.fillBlocks(0, chunkedBlockCount, 'c'), quorum.ErrUnknownOutcome)
		owner.client.killProcess()
		unblockCatchUps := s.blockCatchUps()
		successor := s.openOn("BCD")
		successor.client.killProcess()
		s.restartOnEmptyDisks("CDE")
		unblockCatchUps()
		s.requirePredictedDamage(s.createAbandonRequest("CDE"))
		s.requireRecovery(s.createAbandonRequest("CDE"))
		s.verifyOn(memberLetters, successor)
	})
}
