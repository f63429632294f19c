package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// startBlockedRecovery returns once the attempt has reached step, which member C does not receive until unblock is called.
func (s *scenario) startBlockedRecovery(request *wire.Recover, step wire.Message) (unblock func(), waitForRecovery func() error) {
	unblock, blockedCount := s.addFilter(simnet.Reset, selectTypes("C", step))
	waitForRecovery = s.startRecovery(request)
	s.requireSuccess(fmt.Sprintf("reach %T", step), s.waitUntil(func() error { return checkEqual(blockedCount.Load() > 0, true) }))
	time.Sleep(time.Second)
	return unblock, waitForRecovery
}

// A and B have stored the union without the commits. The disk of A, which has them, returns before the attempt can commit.
func TestRuleRegistrationAbortsARecovery(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.blockCheckpoints()
		unblockCatchUps := s.blockCatchUps()
		owner := s.commitAndCrash("ABC")
		disk, _ := s.getMember('A').snapshotDisk()
		s.restartOnEmptyDisks("ABC")
		unblockCatchUps()
		unblock, waitForRecovery := s.startBlockedRecovery(s.createAbandonRequest("ABC"), &wire.StoreRequirements{})
		s.restartOnDisk('A', disk)
		time.Sleep(registrationDelay)
		unblock()
		s.requireError("recovery beside a registration", waitForRecovery(), wire.StatusAborted)
		s.requireHealth()
		s.verifyOn("BDE", owner)
	})
}

// The command repeats its request, for which the next leader starts another attempt.
func TestRecoveryIsRepeatedAfterAPowerLoss(t *testing.T) {
	for _, step := range []wire.Message{&wire.MergeLogs{}, &wire.StoreRequirements{}} {
		t.Run(fmt.Sprintf("%T", step), func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.createOtherDatabase()
				s.createStripes()
				s.rollBackLastCommits()
				unblock, waitForRecovery := s.startBlockedRecovery(s.createAcceptRequest("CDE"), step)
				restorePower := s.cutPower(s.nodes[:s.NodeCount])
				unblock()
				restorePower()
				s.requireSuccess("recovery", waitForRecovery())
				s.requireOpenResult("other", nil)
				s.requireOpenResult(s.model.name, commitlog.ErrLostCommits)
			})
		})
	}
}

func TestRecoveryAbortsWhenAParticipantStops(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.rollBackLastCommits()
		unblock, waitForRecovery := s.startBlockedRecovery(s.createAcceptRequest("CDE"), &wire.MergeLogs{})
		_, err := s.runRecovery(s.createAcceptRequest("CDE"))
		s.requireError("concurrent recovery", err, wire.StatusAborted)
		s.getMember('C').cutPower()
		unblock()
		s.requireError("recovery", waitForRecovery(), wire.StatusAborted)
		s.requireEqual("D votes after the abort", s.isVoter('D'), false)
		s.requireRecovery(s.createAbandonRequest("C"))
		s.requireOpenResult(s.model.name, commitlog.ErrLostCommits)
	})
}

// The home group serves throughout, and answers before it has the required LSN. The clients then wait for the log's group.
func TestRuleOpenDuringARecoveryMissesNoDamage(t *testing.T) {
	runScenarioWith(t, useManyGroups, func(s *scenario) {
		s.moveModelAwayFromLostNodes()
		s.clientOptions.ChooseLogGroup = func(string, placement.GroupIndex) placement.GroupIndex { return 0 }
		s.requireHealth()
		owner := s.openOn(memberLetters)
		process := s.startOperator()
		defer process.Close()
		reader, err := process.client.OpenReader(s.ctx, s.model.name)
		s.requireSuccess("open a reader", err)
		defer reader.ReleasePins()
		unblockCheckpoints := s.blockMessages(selectTypes("", &wire.SetCheckpoint{}, &wire.ListLocks{}))
		owner.requireCommit(0, "move")
		unblockRecords := s.blockMessages(selectTypes("DE", &wire.Append{}))
		s.requireSuccess("commit in the moved log", owner.fillBlocks(0, chunkedBlockCount, 'L'))
		time.Sleep(checkpointDelay)
		owner.client.killProcess()
		s.databases = nil
		s.restartOnEmptyDisks("ABC")
		unblockCheckpoints()
		unblockRecords()
		s.observer.forgetHistory()
		time.Sleep(2 * s.Lease)

		unblock, waitForRecovery := s.startBlockedRecovery(s.createAbandonRequest("ABC"), &wire.MergeLogs{})
		waitForRead := startOperation(func() error {
			_, err := reader.BeginRead(s.ctx)
			return err
		})
		waitForOpen := startOperation(func() error {
			_, _, err := process.client.Open(s.ctx, s.model.name, quorum.OpenOptions{})
			return err
		})
		time.Sleep(time.Second)
		unblock()
		s.requireSuccess("recovery", waitForRecovery())
		s.requireEqual("the read during the recovery fails", waitForRead() != nil, true)
		s.requireEqual("the open during the recovery fails", waitForOpen() != nil, true)
		s.requireOpenResult(s.model.name, commitlog.ErrLostCommits)
	})
}

// isolateOnlyHolder restores all members but A, which has the only trace of the lost commits. A keeps running, and
// only the monitors cannot reach it. The replicas have tried to copy its shards, and action applies to its replies.
func (s *scenario) isolateOnlyHolder(action simnet.Action) (deliverPages func()) {
	holder := s.getMember('A')
	s.databases, s.testsTransportCheck = nil, true
	s.commitInNewProcess("x")
	restoreDisks := s.copyDisks("BCDE")
	s.commitInNewProcess("L")
	s.blockMessages(selectTypes("A", &wire.ListLocks{}))
	unblockCopies := s.blockMessages(selectTypes("A", &wire.ReadChanges{}))
	s.startRestoredDisks("BCDE", restoreDisks)
	s.requireEqual("refused starts before the loss", s.countRefusedStarts(holder), 0)
	holder.allowReplacedExit()
	s.network.AddFilter(func(message *simnet.Message) simnet.Action {
		if message.Client == holder.name || message.Server == holder.name && strings.HasPrefix(message.Client, "monitor") {
			return simnet.Reset
		}
		return simnet.Deliver
	})
	s.requireSuccess("mark A down", s.waitUntil(func() error { return checkEqual(s.monitors.getMap().GetNode(holder.id).IsUp, false) }))
	deliverPages, pageCount := s.addFilter(action, selector{members: "A", types: []wire.Message{&wire.ReadChanges{}}, isReply: true})
	unblockCopies()
	s.requireSuccess("read a page from A", s.waitUntil(func() error { return checkEqual(pageCount.Load() > 0, true) }))
	return deliverPages
}

func TestRuleAbsentNodeIsNoSourceDuringARecovery(t *testing.T) {
	runScenario(t, func(s *scenario) {
		deliverPages := s.isolateOnlyHolder(simnet.Reset)
		unblock, waitForRecovery := s.startBlockedRecovery(s.createAbandonRequest("A"), &wire.StoreRequirements{})
		deliverPages()
		time.Sleep(time.Minute)
		unblock()
		s.requireSuccess("recovery", waitForRecovery())
		s.requireStoredValue('x')
	})
}

// The page brings a lost commit to a replica after the recovery has begun.
func TestRuleRecoveryWaitsForARunningCopy(t *testing.T) {
	runScenario(t, func(s *scenario) {
		time.AfterFunc(2*time.Second, s.isolateOnlyHolder(simnet.Hold))
		s.requireRecovery(s.createAbandonRequest("A"))
		time.Sleep(registrationDelay)
		s.requireOpenResult(s.model.name, commitlog.ErrLostCommits)
	})
}
