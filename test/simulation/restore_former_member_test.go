package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

func useAllNodes(changed *settings) { changed.NodeCount = maxNodeCount }

func (s *scenario) countLogs(host *nodeHost) (count int) {
	survey, err := transport.Fetch[*wire.DiskSurvey](s.ctx, s.inventoryAuditor, host.getEndpoint(), transport.ClassBulk, &wire.SurveyDisk{})
	s.requireSuccess("survey "+host.name, err)
	for _, group := range survey.Groups {
		count += len(group.Logs)
	}
	return count
}

// The commits are on A, B and C, which are drained after the snapshots. The kept monitors name none of them as a member.
func TestRestoredFormerMembersKeepTheirCommits(t *testing.T) {
	runScenarioWith(t, useAllNodes, func(s *scenario) {
		s.createStripes()
		unblockCheckpoints := s.blockCheckpoints()
		owner := s.commitAndCrash("ABC")
		request, snapshots := &wire.Recover{IsForced: true}, map[*nodeHost]*memdisk.FileSystem{}
		for _, host := range s.nodes {
			snapshots[host], _ = host.snapshotDisk()
			request.OldNodes = append(request.OldNodes, host.id)
		}
		unblockCheckpoints()
		for _, letter := range "ABC" {
			s.drainMember(letter)
		}
		time.Sleep(witnessDelay)
		for _, host := range s.nodes {
			host.replaceDisk(snapshots[host])
		}
		s.observer.forgetHistory()
		for _, host := range s.nodes {
			host.startProcess()
		}
		time.Sleep(time.Minute)
		s.requirePredictedDamage(request)
		s.requireEqual("damage", len(s.requireRecovery(request).DamagedNames), 0)
		s.verifyOn(memberLetters, owner)
		s.applyToMembers("ABC", func(host *nodeHost) {
			s.requireSuccess("drop the logs of "+host.name, s.waitUntil(func() error { return checkEqual(s.countLogs(host), 0) }))
		})
	})
}

// The next leader has not seen the attempt, and no group waits any more.
func TestRecoveryIsReportedAfterAnElection(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.getMember('A').cutPower()
		s.restartOnEmptyDisks("BC")
		request := s.addToken(*s.createAbandonRequest("A"))
		expected := s.awaitReport(request)
		s.requireEqual("absent nodes", slices.Equal(expected.AbsentNodes, request.AbandonedNodes), true)
		s.requireEqual("damage", fmt.Sprint(expected.DamagedNames), "[db]")
		s.cutPower(nil)()
		s.requireEqual("report of the next leader", fmt.Sprintf("%+v", s.awaitReport(request)), fmt.Sprintf("%+v", expected))
		s.requireEqual("another request is needed", s.requireRecovery(request).IsNeeded, false)
		s.databases = nil
	})
}

func TestStatusCallsNoEmptyDiskOld(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.rollBackLastCommits()
		hasOldDisk := func() bool { return s.requireStatus().Nodes[s.getMember('C').id-1].HasOldDisk }
		s.restartMembers("C")
		time.Sleep(registrationDelay)
		s.requireEqual("the restored disk is old after a restart", hasOldDisk(), true)
		s.restartOnEmptyDisks("C")
		time.Sleep(registrationDelay)
		s.requireEqual("the empty disk is old", hasOldDisk(), false)
		s.databases = nil
	})
}

// A has been down since before the delete. Of the members that have purged the name, only D and E keep their disks.
func TestFormerMemberRevivesNoPurgedDatabase(t *testing.T) {
	runScenarioWith(t, func(changed *settings) {
		useFastPurges(changed)
		changed.NodeCount = len(memberLetters) + 1
	}, func(s *scenario) {
		s.createSecrets()
		former := s.getMember('A')
		former.cutPower()
		s.drainMember('A')
		s.deleteOn(memberLetters)
		time.Sleep(10 * time.Minute)
		var lostHosts []*nodeHost
		request := &wire.Recover{IsForced: true}
		for _, member := range s.monitors.getMap().Groups[0].Members {
			if host := s.getNode(member.Node); host != s.getMember('D') && host != s.getMember('E') {
				lostHosts, request.AbandonedNodes = append(lostHosts, host), append(request.AbandonedNodes, host.id)
			}
		}
		s.requireEqual("logs on D", s.countLogs(s.getMember('D')), 0)
		s.databases = nil
		s.wipeDisks(lostHosts)
		former.startProcess()
		time.Sleep(registrationDelay)
		s.requirePredictedDamage(request, s.model.name)
		s.requireEqual("damage", fmt.Sprint(s.requireRecovery(request).DamagedNames), "[db]")
		s.requireDeletedDamage()
	})
}
