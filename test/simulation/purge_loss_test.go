package simulation

import (
	"bytes"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// The group loses every copy of a lock object. The shards are then all that remains of the database, whatever the floors are.
func TestRuleLostLockObjectDeletesNoShard(t *testing.T) {
	for name, loseLock := range map[string]func(*scenario){"abandoned disks": (*scenario).abandonLocks, "accepted disks": (*scenario).acceptOldLocks} {
		t.Run(name, func(t *testing.T) {
			runPurgeScenario(t, func(s *scenario) {
				loseLock(s)
				lost := s.model
				s.model = s.addDatabase("later")
				s.createSecrets()
				s.createSecrets()
				s.deleteOn(memberLetters)
				time.Sleep(time.Minute)
				s.model = lost
				s.requireEqual("replicas of the shards, and lock objects with a required LSN", s.countObjects(), int(s.Layout.ShardCount)*placement.ReplicaCount+placement.MaxMemberCount)
			})
		})
	}
}

// The shards of the lost database have a version that the new one would otherwise reach only later, so they would ignore its batches.
func TestRuleNewDatabaseOutranksLostOne(t *testing.T) {
	runPurgeScenario(t, func(s *scenario) {
		for _, name := range []string{"first loss", "second loss"} {
			s.model = s.addDatabase(name)
			s.acceptOldLocks()
			s.observer.forgetHistory()
			s.requireDeletedDamage()
			s.databases = nil
			s.model = s.addDatabase(name)
			s.observer.forgetHistory()
			creator := s.openOn(memberLetters)
			s.requireSuccess("fill the new database", creator.fillBlocks(0, 8, 'c'))
			s.requireSuccess("close", creator.closeSession())
			s.verifyOn(memberLetters, creator)
		}
	})
}

// A must learn that its shards are obsolete, while those of the lost database stay.
func TestRuleGroupThatLostCommitsErasesDeletedDatabases(t *testing.T) {
	runPurgeScenario(t, func(s *scenario) {
		s.acceptOldLocks()
		s.model = s.addDatabase("later")
		s.createSecrets()
		restoreDisk := s.copyDisks("A")
		s.deleteOn(memberLetters)
		time.Sleep(time.Minute)
		s.requireEqual("B has the tombstone", s.readLog('B').Checkpoint.LSN > 0, false)
		restoreDisk()
		s.getMember('A').startProcess()
		s.requireSuccess("files with deleted bytes", s.waitUntil(s.checkErasure))
	})
}

// abandonLocks empties the lock stores of C, D and E, which alone have the lock object. A and B keep floors above its rank.
func (s *scenario) abandonLocks() {
	owner := s.openOn("CDE")
	s.requireSuccess("fill the stripes", owner.fillBlocks(0, chunkedBlockCount, 'l'))
	s.raiseFloors()
	owner.client.killProcess()
	s.applyToMembers("CDE", func(host *nodeHost) {
		snapshot, _ := host.snapshotDisk()
		for _, path := range snapshot.ListFiles() {
			if strings.HasPrefix(path, "locks/") {
				s.requireSuccess("remove "+path, snapshot.RemoveFile(path))
			}
		}
		host.replaceDisk(snapshot)
	})
	s.applyToMembers("CDE", (*nodeHost).startProcess)
	time.Sleep(registrationDelay)
	s.requireRecovery(s.createAbandonRequest("CDE"))
}

// acceptOldLocks restores the disks of C, D and E, which alone have the lock object.
func (s *scenario) acceptOldLocks() {
	s.requireHealth()
	restoreDisks, unblock := s.copyDisks("CDE"), s.blockMessages(selectTypes("", &wire.ListLocks{}))
	s.recreateOn("CDE", 8)
	time.Sleep(witnessDelay)
	restoreDisks()
	unblock()
	s.applyToMembers("CDE", (*nodeHost).startProcess)
	time.Sleep(registrationDelay)
	s.acceptOldDisks("CDE")
}

// E has the tombstone only in memory. If A and B purged theirs, E would resume from them with the deleted database.
func TestRulePurgeNeedsDurableTombstones(t *testing.T) {
	runPurgeScenario(t, func(s *scenario) {
		s.createSecrets()
		s.raiseFloors()
		s.blockPurges("CD")
		deleter, slow := s.openOn(memberLetters), s.getMember('E')
		time.Sleep(time.Second)
		slow.changeDisk(func(fileSystem *memdisk.FileSystem) { fileSystem.SetLatency(3 * purgeTime) })
		deleter.requireCommit(0, "in the flush that E never finishes")
		s.requireSuccess("delete", deleter.deleteDatabase())
		s.requireSuccess("close", deleter.closeSession())
		time.Sleep(purgeTime)
		slow.killProcess()
		slow.changeDisk(func(fileSystem *memdisk.FileSystem) { fileSystem.SetLatency(s.DiskLatency) })
		s.blockMessages(selectTypes("CD", &wire.ListLocks{}))
		slow.startProcess()
		s.requireFailedOpen("ABE", quorum.ErrNotFound)
	})
}

// recordBatches returns a function that sends the batches so far to the replicas again, with a deadline that only a wrong clock can give.
func (s *scenario) recordBatches() (stopRecording func(), resendBatches func() (acceptedCount int)) {
	var mutex sync.Mutex
	var batches []wire.WriteShard
	stopRecording = s.network.AddFilter(func(message *simnet.Message) simnet.Action {
		if request, isBatch := message.Request.(*wire.WriteShard); isBatch && message.Reply == nil && message.Server == s.getMember('A').name {
			mutex.Lock()
			defer mutex.Unlock()
			batches = append(batches, *request)
			batches[len(batches)-1].Part.Deltas = bytes.Clone(request.Part.Deltas)
		}
		return simnet.Deliver
	})
	return stopRecording, func() (acceptedCount int) {
		for _, letter := range "ABC" {
			reply, err := transport.Call(s.ctx, s.auditor, s.getMember(letter).getEndpoint(), transport.ClassControl, &wire.Probe{Route: s.getRoute(letter)})
			s.requireSuccess("read the clock", err)
			for _, batch := range batches {
				batch.Deadline = wire.NodeTime{BootID: reply.Clock.BootID, Time: reply.Clock.Time + time.Hour}
				if s.callMember(letter, &batch) == nil {
					acceptedCount++
				}
			}
		}
		return acceptedCount
	}
}

// A dropped shard has no epoch, so it accepts the batches of the deleted database. Their versions keep them from every later read.
func TestRuleBatchOfPurgedDatabaseIsNeverRead(t *testing.T) {
	runPurgeScenario(t, func(s *scenario) {
		s.HasClockFaults = true
		stopRecording, resendBatches := s.recordBatches()
		s.createSecrets()
		stopRecording()
		s.deleteOn(memberLetters)
		s.waitForPurge()
		s.observer.forgetHistory()
		s.requireEqual("replicas accept the old batches", resendBatches() > 0, true)
		s.requireFailedOpen(memberLetters, quorum.ErrNotFound)

		owner := s.recreateOn(memberLetters, 2)
		resendBatches()
		s.verifyOn(memberLetters, owner)
		// The file grows over the stale blocks of both shards, which must read as zeros.
		owner = s.openOn(memberLetters)
		owner.requireCommit(20, "after a gap")
		s.requireSuccess("close", owner.closeSession())
		resendBatches()
		s.verifyOn(memberLetters, owner)
		s.requireSuccess("stripes", s.waitUntil(func() error { return s.checkStripes(s.model.name, owner.content) }))
		s.requireSuccess("files with deleted bytes", s.waitUntil(s.checkErasure))
	})
}

// forgetHistory lets a scenario reuse epochs and LSNs.
func (o *observer) forgetHistory() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	clear(o.fences)
	clear(o.sentRecords)
	clear(o.entryChecksums)
	clear(o.opens)
}

// The floors of the group are above the required LSN of the lost name.
func TestLostNameBelowTheFloorsIsListed(t *testing.T) {
	runPurgeScenario(t, func(s *scenario) {
		s.abandonLocks()
		time.Sleep(time.Minute)
		s.requireDamageUntilDelete(false)
	})
}
