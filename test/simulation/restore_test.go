package simulation

import (
	"math"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/node/logstore"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/knownbug"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// Only A, B and C have the commits, and no monitor runs between the snapshots and the restore.
func TestPromiseWitnessesLearnPositionsWithoutMonitors(t *testing.T) {
	for _, restored := range []string{"AB", "ABC"} {
		t.Run(restored, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.createStripes()
				s.blockCheckpoints()
				startMonitors := s.cutPower(nil)
				restoreDisks := s.copyDisks(restored)
				s.commitAndCrash("ABC")
				time.Sleep(witnessDelay)
				s.applyToMembers(memberLetters, (*nodeHost).cutPower)
				restoreDisks()
				startMonitors()
				s.applyToMembers(restored+"DE", (*nodeHost).startProcess)
				s.requireFailedOpen(memberLetters, quorum.ErrUnavailable)
			})
		})
	}
}

// loseUnreportedCommits leaves A, B and C stopped after commits that only they know of, and restores the disks of A and B.
func (s *scenario) loseUnreportedCommits() (owner *session) {
	s.createStripes()
	s.blockCheckpoints()
	owner = s.openOn("ABC")
	defer s.blockMessages(selectTypes("", &wire.Heartbeat{}))()
	time.Sleep(monitorDelay)
	restoreDisks := s.copyDisks("AB")
	for block := range 5 {
		owner.requireCommit(block, "after the snapshot")
	}
	owner.client.killProcess()
	s.getMember('C').killProcess()
	restoreDisks()
	return owner
}

func TestPromiseWatermarksExposeRestoredDisks(t *testing.T) {
	runScenario(t, func(s *scenario) {
		owner := s.loseUnreportedCommits()
		s.applyToMembers("AB", (*nodeHost).startProcess)
		s.requireFailedOpen(memberLetters, quorum.ErrUnavailable)
		s.getMember('C').startProcess()
		s.verifyOn("ABD", owner)
	})
}

// checkUnmodeledOpen returns an error if an open succeeds without the last commit of previous. It bypasses the history, which would end the run.
func (s *scenario) checkUnmodeledOpen(previous *session) error {
	contender := s.startLimitedClient(memberLetters)
	defer contender.killProcess()
	opened, err := contender.manager.Open(s.ctx, s.model.name, quorum.OpenOptions{})
	if err != nil {
		return nil //nolint:nilerr // A failed open keeps the promise.
	}
	defer func() { contender.killProcess(); _ = opened.Close(contender.ctx) }()
	header := make([]byte, headerSize)
	_, err = opened.ReadAt(header, 0)
	s.requireSuccess("read the header", err)
	state, _, err := s.model.findState(header)
	s.requireSuccess("find the state", err)
	return checkEqual(state, previous.state)
}

// A and B boot without watermarks, as they would after a power loss. C exposes the loss when it returns.
func TestKnownBugRestoredDisksHideLastWrites(t *testing.T) {
	runScenario(t, func(s *scenario) {
		owner := s.loseUnreportedCommits()
		s.applyToMembers("AB", (*nodeHost).cutPower)
		s.applyToMembers("AB", (*nodeHost).startProcess)
		knownbug.ExpectFailure(t, "restored disks hide their last writes", s.checkUnmodeledOpen(owner))
		s.restartMembers("AB")
		s.requireRefusedStarts(s.getMember('C'))
	})
}

// The members' lists of log ends are full before the restore, so after their next restart only the records show the loss.
func TestReturningHolderWarnsWithoutLogEnds(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.network.AddFilter(func(message *simnet.Message) simnet.Action {
			if request, isList := message.Request.(*wire.ListLocks); isList && request.AwaitsFlush {
				return simnet.Reset // An anti-entropy pass would drop the lists.
			}
			return simnet.Deliver
		})
		for range 8 {
			s.restartMembers(memberLetters)
		}
		owner := s.loseUnreportedCommits()
		s.applyToMembers("AB", (*nodeHost).cutPower)
		s.applyToMembers("AB", (*nodeHost).startProcess)
		s.requireEqual("the open lacks commits", s.checkUnmodeledOpen(owner) != nil, true)
		s.restartMembers("AB")
		s.getMember('C').startProcess()
		time.Sleep(registrationDelay)
		report := s.getMember('C').getReport()
		s.requireEqual("C has found the loss", report != nil && wire.GetCounterValue(report.Counters, "diverged_logs") > 0, true)
	})
}

// C exposes the loss when it returns. Its records stay, and so does its finding, also while it cannot repeat the comparison.
func TestReturningHolderKeepsLostCommits(t *testing.T) {
	runScenario(t, func(s *scenario) {
		owner, holder := s.loseUnreportedCommits(), s.getMember('C')
		s.applyToMembers("AB", (*nodeHost).cutPower)
		s.applyToMembers("AB", (*nodeHost).startProcess)
		s.requireEqual("the open lacks commits", s.checkUnmodeledOpen(owner) != nil, true)
		s.requireRefusedStarts(holder)
		holder.cutPower()
		s.blockMessages(selector{client: holder.name})
		s.requireRefusedStarts(holder)

		keptDisk, _ := holder.snapshotDisk()
		locks, err := logstore.Open(keptDisk, "locks", logstore.Options{SegmentSize: s.SegmentSize})
		s.requireSuccess("open C's lock store", err)
		defer func() { s.requireSuccess("close C's lock store", locks.Close()) }()
		page, err := locks.GetDatabase(s.model.name, s.monitors.getMap().Layout.GetLockGroup(s.model.name)).ReadLog(1, math.MaxUint64, true)
		s.requireSuccess("read C's log", err)
		s.requireEqual("C has records", len(page.Entries) >= 5, true)
		for index, entry := range page.Entries[1:] {
			s.requireEqual("predecessor in C's log", entry.Record.PreviousChecksum, page.Entries[index].Record.Checksum)
		}
	})
}

func TestKnownBugRestoreOfAllMachinesHidesCommits(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.blockCheckpoints()
		owner := s.openOn("ABC")
		time.Sleep(witnessDelay)
		restoreDisks, restoreMonitors := s.copyDisks(memberLetters), s.monitors.store.TakeSnapshot()
		owner.requireCommit(0, "after the snapshot")
		owner.client.killProcess()
		time.Sleep(witnessDelay)
		restorePower := s.cutPower(s.nodes[:s.NodeCount])
		restoreDisks()
		restoreMonitors()
		restorePower()
		knownbug.ExpectFailure(t, "a restore of all machines hides later commits", s.checkUnmodeledOpen(owner))
	})
}

// TestRandomRestores omits this start order: no running process has a current disk when the catch-ups end.
func TestKnownBugRestoreBesideStoppedWitnessHidesCommits(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.blockCheckpoints()
		owner := s.openOn("CDE")
		time.Sleep(witnessDelay)
		restoreDisks, restoreMonitors := s.copyDisks("ABCD"), s.monitors.store.TakeSnapshot()
		owner.requireCommit(0, "after the snapshot")
		owner.client.killProcess()
		time.Sleep(witnessDelay)
		s.applyToMembers(memberLetters, (*nodeHost).cutPower)
		startMonitors := s.cutPower(nil)
		restoreDisks()
		restoreMonitors()
		startMonitors()
		s.applyToMembers("ABCD", (*nodeHost).startProcess)
		knownbug.ExpectFailure(t, "a restore of all running machines hides later commits", s.checkUnmodeledOpen(owner))
	})
}

func listRestoreMutations() []mutation {
	return append(listReturningNodeMutations(), []mutation{
		{"heartbeats to the witnesses", harness.Patch{
			Path: "internal/node/diskreport.go", Function: "notifyWitnesses", Statement: "return",
		}, "TestPromiseWitnessesLearnPositionsWithoutMonitors", "open on ABCDE"},
		{"comparison of a disk with its watermark", harness.Patch{
			Path: "internal/node/diskhistory/watermark.go", Function: "checkDiskAgainstWatermarks", Statement: "return",
		}, "TestPromiseWatermarksExposeRestoredDisks", "open on ABCDE"},
		{"search for the owner's last commit", harness.Patch{
			Path: "internal/client/lease/history.go", Function: "verifyLastCommit", Statement: "return nil",
		}, "TestSurvivingOwnerNeedsItsLastCommit", "commit of the surviving owner"},
		{"search for the batches of a checkpoint", harness.Patch{
			Path: "internal/client/logwriter/verify_batches.go", Function: "verifyBatches", Statement: "return nil",
		}, "TestSurvivingOwnerNeedsTheBatchesOfItsCheckpoint", "commit of the surviving owner"},
		{"refusal of an unverified claim", harness.Patch{
			Path: "internal/node/lease.go", Function: "lacksGrant", Statement: "return false",
		}, "TestSurvivingOwnerNeedsItsGrant", "epoch of the new owner"},
		{"search for the reader's last record", harness.Patch{
			Path: "internal/client/logreader/follow.go", Function: "findLastRecord", Statement: "return true, nil",
		}, "TestSurvivingReaderFollowsTheRestoredLog", "first byte"},
	}...)
}
