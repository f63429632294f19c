package simulation

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// A commit is on B and C only. While D replaces the draining C, B loses its copy.
func TestRegressionNewMemberReadsReplacedMember(t *testing.T) {
	for name, isWiped := range map[string]bool{"old disk": false, "empty disk": true} {
		t.Run(name, func(t *testing.T) {
			runScenarioWith(t, useThreeNodes, func(s *scenario) {
				s.blockCheckpoints()
				var snapshot *memdisk.FileSystem
				if !isWiped {
					snapshot, _ = s.getMember('B').snapshotDisk()
				}
				owner := s.openOn("BC")
				owner.requireCommit(1, "on BC")
				owner.client.killProcess()
				unblock := s.blockMessages(selectTypes("", &wire.ListLocks{}))
				s.replaceCWithD()
				s.restartOnDisk('B', snapshot)
				time.Sleep(time.Second)
				unblock()
				s.requireHealth()
				s.verifyOn("ABD", owner)
			})
		})
	}
}

// D is drained before it has caught up, so C returns as the new member. Then B is wiped, and only C has the commit.
func TestRegressionReturningMemberCountsOwnDisk(t *testing.T) {
	runScenarioWith(t, useThreeNodes, func(s *scenario) {
		s.blockCheckpoints()
		owner := s.openOn("BC")
		owner.requireCommit(1, "on BC")
		owner.client.killProcess()
		unblock := s.blockMessages(selectTypes("", &wire.ListLocks{}))
		s.replaceCWithD()
		s.sendDrain(s.getMember('C').id, true)
		s.drainMember('D')
		s.restartOnDisk('B', nil)
		time.Sleep(time.Second)
		unblock()
		s.requireHealth()
		s.verifyOn("ABC", owner)
	})
}

// replaceCWithD swaps two nodes of a three-member group. The drain must come when
// the new member is in the map but not yet up, or else the group would grow first.
func (s *scenario) replaceCWithD() {
	const drained, newMember = 'C', 'D'
	removeFilter := s.network.AddFilter(func(message *simnet.Message) simnet.Action {
		if heartbeat, isHeartbeat := message.Request.(*wire.Heartbeat); isHeartbeat &&
			message.Client == s.getMember(newMember).name && heartbeat.Report.IsInitialized {
			return simnet.Reset
		}
		return simnet.Deliver
	})
	s.getMember(newMember).startProcess()
	time.Sleep(time.Second)
	s.sendDrain(s.getMember(drained).id, false)
	time.Sleep(time.Second)
	removeFilter()
	s.drainMember(drained)
}

// Only B and C learn of a checkpoint and free its chunks. The next owner recovers
// from ADE and needs them, and then A copies the checkpoint and frees them too.
func TestRegressionChunksFreedUnderOwner(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.blockMessages(selectTypes("ADE", &wire.SetCheckpoint{}))
		first := s.openOn("ABC")
		s.requireSuccess("commit", first.fillBlocks(0, chunkedBlockCount, 'c'))
		time.Sleep(time.Second)
		first.client.killProcess()

		unblock := s.blockMessages(selectTypes("", &wire.ReadChunk{}))
		contender := s.startLimitedClient(memberLetters)
		unblockGrants := s.blockMessages(selectTypes("BC", &wire.Acquire{}))
		second, err := contender.manager.Open(contender.ctx, s.model.name, quorum.OpenOptions{})
		s.requireSuccess("open", err)
		defer func() { _ = second.Close(s.ctx) }() // It fails if the session has.
		unblockGrants()
		s.getMember('A').killProcess()
		s.getMember('A').startProcess()
		s.requireHealth()
		unblock()
		if err := compareRange(second, 0, len(first.content), first.content); !errors.Is(err, quorum.ErrFailed) {
			s.requireSuccess("read", err)
		}
	})
}

// While C leaves, a checkpoint reaches only C and A, just before the move ends. Then A is wiped.
func TestRegressionLeavingReplicaIsNoSecondCopy(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		owner := s.openOn(memberLetters)
		s.sendDrain(s.getMember('C').id, false)
		unblockProgress := s.blockMessages(selectTypes("", &wire.ReadChanges{}, &wire.ReadHint{}))
		time.Sleep(2 * time.Second)
		s.requireEqual("leaving replica", s.monitors.getMap().Groups[0].Leaving, s.getMember('C').id)
		s.monitors.killProcesses()
		unblockProgress()
		time.Sleep(checkpointDelay)

		unblockRepair := s.blockMessages(selectTypes("", &wire.ReadChanges{}, &wire.ReadHint{}))
		unblockBatches := s.blockMessages(selectTypes("BDE", &wire.WriteShard{}))
		owner.requireCommit(1, "on A and C")
		_ = owner.closeSession() // It fails unless the batch has a majority.
		s.monitors.startProcesses()
		s.drainMember('C')
		s.restartOnDisk('A', nil)
		time.Sleep(checkpointDelay)
		unblockBatches()
		unblockRepair()
		s.requireHealth()
		s.verifyOn(memberLetters, owner)
	})
}

// A acknowledges a batch, and is wiped and repaired before C acknowledges it. Then C is wiped.
func TestRegressionBatchMajorityHasOneGeneration(t *testing.T) {
	runScenarioWith(t, useThreeNodes, func(s *scenario) {
		s.createStripes()
		owner := s.openOn("ABC")
		unblockB := s.blockMessages(selectTypes("B", &wire.WriteShard{}))
		unblockC := s.blockMessages(selectTypes("C", &wire.WriteShard{}))
		owner.requireCommit(1, "first on A only")
		unblockRepair := s.blockMessages(selectTypes("A", &wire.ReadChanges{}, &wire.ReadHint{}))
		waitForClose := startOperation(owner.closeSession)
		time.Sleep(100 * time.Millisecond)
		s.restartOnDisk('A', nil)
		s.requireHealth()
		unblockRepair()

		unblockRepair = s.blockMessages(selectTypes("", &wire.ReadChanges{}, &wire.ReadHint{}))
		unblockC()
		s.requireSuccess("close", waitForClose())
		s.restartOnDisk('C', nil)
		unblockB()
		unblockRepair()
		s.requireSuccess("restore three copies", s.waitUntil(s.checkRedundancy))
		s.verifyOn("ABC", owner)
	})
}

// C admits a batch, and flushes it only after A has acknowledged it, been wiped and been repaired. Then C is wiped.
func TestRegressionBatchFlushSpansRepair(t *testing.T) {
	runScenarioWith(t, useThreeNodes, func(s *scenario) {
		s.createStripes()
		owner := s.openOn("ABC")
		unblockB := s.blockMessages(selectTypes("B", &wire.WriteShard{}))
		owner.requireCommit(1, "first on A only")
		unblockRepair := s.blockMessages(selectTypes("A", &wire.ReadChanges{}, &wire.ReadHint{}))
		flushStarted, flushReleased := make(chan struct{}, 1), make(chan struct{})
		s.getMember('C').changeDisk(func(fileSystem *memdisk.FileSystem) {
			fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
				if operation.Kind == memdisk.OperationSync && strings.HasPrefix(operation.Path, "shards/") {
					channels.Notify(flushStarted)
					<-flushReleased
				}
				return nil
			})
		})
		<-flushStarted
		time.Sleep(10 * time.Millisecond)
		s.restartOnDisk('A', nil)
		unblockRepair()
		s.requireHealth()

		unblockRepair = s.blockMessages(selectTypes("", &wire.ReadChanges{}, &wire.ReadHint{}))
		close(flushReleased)
		time.Sleep(time.Second)
		owner.client.killProcess()
		s.restartOnDisk('C', nil)
		unblockB()
		unblockRepair()
		s.requireSuccess("restore three copies", s.waitUntil(s.checkRedundancy))
		s.verifyOn("ABC", owner)
	})
}

// requireExclusiveLease cuts owner off, calls change, and takes over on members.
// The owner's lease must have lapsed by then, which the history checks.
func (s *scenario) requireExclusiveLease(owner *session, members string, change func()) {
	s.blockMessages(selector{client: owner.client.name})
	change()
	s.requireHealth()
	s.openOn(members)
	s.requireError("lease check of the earlier owner", owner.checkLease(), quorum.ErrUnavailable)
}

// Only A, B and E renew the lease. C and D are a majority once E and B have left.
func TestRegressionLeaseSurvivesRemovals(t *testing.T) {
	runScenarioWith(t, useLongLease, func(s *scenario) {
		owner := s.openOn(memberLetters)
		s.blockMessages(selectTypes("CD", &wire.Renew{}))
		time.Sleep(s.Lease + time.Second)
		s.requireExclusiveLease(owner, "CD", func() {
			s.drainMember('E')
			s.drainMember('B')
		})
	})
}

// A contender gets a higher epoch from D alone and gives it up. A restarted A must not conclude that the lock is free.
func TestRegressionLeaseSurvivesFailedContender(t *testing.T) {
	runScenarioWith(t, useLongLease, func(s *scenario) {
		s.createStripes()
		// The contender's probes precede the owner's open, and its second attempt has the higher epoch.
		unblockGrants := s.blockMessages(selectTypes("", &wire.Acquire{}))
		contender := s.startLimitedClient(memberLetters)
		waitForOpen := startOperation(func() error {
			_, err := contender.openSession(s.model, quorum.OpenOptions{LockTimeout: new(time.Duration)})
			return err
		})
		time.Sleep(100 * time.Millisecond)
		s.blockMessages(selector{client: contender.name, members: "ABCE", types: []wire.Message{&wire.Acquire{}}})
		releaseGrant, _ := s.addFilter(simnet.Hold, selector{client: contender.name, types: []wire.Message{&wire.Acquire{}}})
		unblockGrants()
		time.Sleep(300 * time.Millisecond)
		owner := s.openOn("ABC")
		releaseGrant()
		s.requireError("contender's open", waitForOpen(), quorum.ErrLocked)
		s.requireExclusiveLease(owner, "ADE", func() {
			s.blockMessages(selectTypes("E", &wire.ListLocks{}))
			s.restartOnDisk('A', nil)
		})
	})
}

// A contender gets its grants while the owner is cut off, and crashes before its barrier. The owner must continue without an error.
func TestRegressionOwnerWaitsForContendersGrant(t *testing.T) {
	runScenarioWith(t, useLongLease, func(s *scenario) {
		owner := s.openOn(memberLetters)
		owner.requireCommit(1, "before")
		unblock := s.blockMessages(selector{client: owner.client.name})
		time.Sleep(s.Lease + time.Second)
		contender := s.startLimitedClient(memberLetters)
		s.addFilter(simnet.Drop, selector{client: contender.name, types: []wire.Message{&wire.ReadLog{}, &wire.Append{}, &wire.Release{}}})
		waitForOpen := startOperation(func() error {
			_, err := contender.openSession(s.model, quorum.OpenOptions{})
			return err
		})
		time.Sleep(time.Second)
		contender.killProcess()
		unblock()
		s.requireSuccess("check the lease", owner.checkLease())
		owner.requireCommit(1, "after")
		s.requireEqual("the contender's open failed", waitForOpen() != nil, true)
	})
}

// A checkpoint frees the chunks between the catch-up's read of the log and its read of the chunks.
func TestRegressionCatchUpLearnsCheckpointThatFreedChunks(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.blockMessages(selectTypes("ADE", &wire.SetCheckpoint{}))
		unblock := s.blockMessages(selectTypes("BC", &wire.SetCheckpoint{}))
		owner := s.openOn("ABC")
		s.requireSuccess("commit", owner.fillBlocks(0, chunkedBlockCount, 'c'))
		time.Sleep(time.Second)
		releaseReads, readCount := s.addFilter(simnet.Hold, selector{client: s.getMember('A').name, types: []wire.Message{&wire.ReadChunk{}}})
		s.restartOnDisk('A', nil)
		time.Sleep(time.Second)
		s.requireEqual("the catch-up is reading a chunk", readCount.Load() > 0, true)
		unblock()
		time.Sleep(time.Second)
		releaseReads()
		s.requireHealth()
		s.requireEqual("checkpoint of A", s.readLog('A').Checkpoint.LSN, owner.volume.GetStatus().LSN)
	})
}

// The commit is on A and C, and only C stores its checkpoint. An idle owner adopts that checkpoint, and C is wiped.
func TestRegressionAdoptedCheckpointReachesMajority(t *testing.T) {
	runScenarioWith(t, useThreeNodes, func(s *scenario) {
		s.createStripes()
		owner := s.openOn("AC")
		unblockA := s.blockMessages(selectTypes("A", &wire.SetCheckpoint{}))
		owner.requireCommit(1, "on A and C")
		time.Sleep(checkpointDelay)
		owner.client.killProcess()
		unblockA()
		s.requireEqual("checkpoint of C", s.readLog('C').Checkpoint.LSN, s.model.getLastCommit().lsn)

		successor := s.openOn("BC")
		s.restartOnDisk('C', nil)
		s.requireHealth()
		s.requireSuccess("replicate the log", s.waitUntil(func() error { return s.checkLogCopies(s.model) }))
		successor.client.killProcess()
		s.verifyOn("ABC", owner)
	})
}

// The hedge delay of a bulk read follows the latest transfer. After a slow one it reached the
// attempt's timeout, so every attempt asked only the silent replica.
func TestRegressionBulkReadAvoidsSilentReplicaAfterSlowTransfer(t *testing.T) {
	const stripeBlockCount, readSize = 128, 32 * blockSize
	runScenarioWith(t, func(changed *settings) { changed.Layout.StripeBlockCount = stripeBlockCount }, func(s *scenario) {
		creator := s.openOn(memberLetters)
		s.requireSuccess("fill the stripe", creator.fillBlocks(0, stripeBlockCount, 'x'))
		s.requireSuccess("close", creator.closeSession())
		owner := s.openOn(memberLetters)
		time.AfterFunc(3*time.Second, s.blockMessages(selectTypes("", &wire.ReadBlocks{})))
		s.requireSuccess("read across an outage", owner.verifyRange(3*readSize, readSize, owner.content))

		s.addFilter(simnet.Drop, selector{client: owner.client.name, members: "A"})
		s.requireSuccess("read without A", owner.verifyRange(readSize, readSize, owner.content))
		start := time.Now()
		s.requireSuccess("next read without A", owner.verifyRange(3*readSize, readSize, owner.content))
		s.requireAtMost("milliseconds of the next read", time.Since(start).Milliseconds(), 100)
	})
}

// Each failing batch keeps a slot for 10 s, so a commit with a full memtable waited that long for every other database.
func TestRegressionCommitBehindFailingBatchesHasBoundedTime(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.blockCheckpoints()
		sessions := s.openDatabases(8)
		for _, owner := range sessions {
			s.requireSuccess("commit in chunks", owner.fillBlocks(0, chunkedBlockCount, 'c'))
		}
		var err error
		for value := byte(1); err == nil; value++ {
			err = sessions[len(sessions)-1].fillBlocks(0, 1, value)
		}
		s.requireError("commit with a full memtable", err, quorum.ErrUnavailable)
	})
}

// Nodes refuse the deadline of a lapsed lease as they do that of a request that has waited too long. Only the latter is worth a repetition.
func TestRegressionLargeWriteIsNotRepeatedWithoutLease(t *testing.T) {
	runScenario(t, func(s *scenario) {
		owner := s.openOn(memberLetters)
		s.blockMessages(selectTypes("", &wire.Renew{}))
		time.AfterFunc(2*s.Lease, s.blockMessages(selectTypes("", &wire.WriteChunk{})))
		start := time.Now()
		s.requireError("commit", owner.fillBlocks(0, chunkedBlockCount, 'c'), quorum.ErrUnavailable)
		s.requireAtMost("seconds to fail", int64(time.Since(start).Seconds()), 16)
	})
}
