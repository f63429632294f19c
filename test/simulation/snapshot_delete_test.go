package simulation

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// startUntilRecord starts operation, and returns once it has sent a record for which isBlocked is true. finish delivers that, and returns the result.
func (s *scenario) startUntilRecord(operation func() error, isBlocked func(*wire.GuardedRecord) bool) (finish func() error) {
	var hasBlocked atomic.Bool
	unblock := s.network.AddFilter(func(message *simnet.Message) simnet.Action {
		if request, isAppend := message.Request.(*wire.Append); !isAppend || !isBlocked(&request.Records[0]) {
			return simnet.Deliver
		}
		hasBlocked.Store(true)
		return simnet.Reset
	})
	wait := startOperation(operation)
	s.requireSuccess("wait for the record", s.waitUntil(func() error { return checkEqual(hasBlocked.Load(), true) }))
	return func() error {
		unblock()
		return wait()
	}
}

func runDeleteBesideSnapshot(t *testing.T, run func(s *scenario, creator, deleter operator)) {
	runScenario(t, func(s *scenario) {
		creator, deleter := s.startOperator(), s.startOperator()
		defer creator.Close()
		defer deleter.Close()
		database := s.requireOpen(creator, "orders")
		s.requireSuccess("commit", commitBlock(database, 'a'))
		s.requireSuccess("close", database.Close(s.ctx))
		run(s, creator, deleter)
	})
}

func createSnapshot(s *scenario, creator operator) error {
	_, err := creator.CreateSnapshot(s.ctx, "orders", "nightly")
	return err
}

func isDeletion(record *wire.GuardedRecord) bool {
	return record.Name == "orders" && !record.Record.Exists
}

func TestDeleteFailsBesideRunningSnapshot(t *testing.T) {
	runDeleteBesideSnapshot(t, func(s *scenario, creator, deleter operator) {
		finish := s.startUntilRecord(func() error { return createSnapshot(s, creator) }, func(record *wire.GuardedRecord) bool {
			return wire.GetRecordKind(record.Record.Payload) == wire.RecordBulkLoadCommit
		})
		deleteErr := deleter.DeleteDatabase(s.ctx, "orders", true)
		s.requireSuccess("create the snapshot", finish())
		s.requireError("delete", deleteErr, quorum.ErrLocked)
		s.requireError("second delete", deleter.DeleteDatabase(s.ctx, "orders", false), catalog.ErrHasSnapshots)
	})
}

func TestSnapshotFailsBesideRunningDelete(t *testing.T) {
	runDeleteBesideSnapshot(t, func(s *scenario, creator, deleter operator) {
		finish := s.startUntilRecord(func() error { return deleter.DeleteDatabase(s.ctx, "orders", false) }, isDeletion)
		createErr := createSnapshot(s, creator)
		s.requireSuccess("delete", finish())
		s.requireError("create the snapshot", createErr, quorum.ErrLocked)
		_, err := creator.ListSnapshots(s.ctx, "orders")
		s.requireError("list the snapshots", err, quorum.ErrNotFound)
	})
}

// The deletion has reached no member, and the deleter's lease has ended without a release.
func TestSnapshotSucceedsAfterFailedDelete(t *testing.T) {
	runDeleteBesideSnapshot(t, func(s *scenario, creator, deleter operator) {
		unblockReleases := s.blockMessages(selectTypes("", &wire.Release{}))
		finish := s.startUntilRecord(func() error { return deleter.DeleteDatabase(s.ctx, "orders", false) }, isDeletion)
		time.Sleep(time.Minute)
		s.requireError("delete", finish(), quorum.ErrUnknownOutcome)
		unblockReleases()
		s.requireSuccess("create the snapshot", createSnapshot(s, creator))
	})
}

// createSnapshotAfterDeletionOnA returns whether the snapshot exists without its database, after an open that reads A.
func (s *scenario) createSnapshotAfterDeletionOnA(afterDelete func()) (isOrphaned bool) {
	s.createStripes()
	databases := s.startOperator()
	defer databases.Close()
	unblockLists := s.blockMessages(selectTypes("A", &wire.ListLocks{}))
	unblockDeletion := s.network.AddFilter(func(message *simnet.Message) simnet.Action {
		if request, isAppend := message.Request.(*wire.Append); isAppend && !request.Records[0].Record.Exists && message.Server != s.getMember('A').name {
			return simnet.Reset
		}
		return simnet.Deliver
	})
	s.requireError("delete", databases.DeleteDatabase(s.ctx, s.model.name, false), quorum.ErrUnknownOutcome)
	unblockDeletion()
	reconnectA := s.blockMessages(selectTypes("A", &wire.Probe{}, &wire.Acquire{}, &wire.Renew{}, &wire.Append{}, &wire.ReadLog{}, &wire.ProbeLog{}))
	afterDelete()
	_, err := databases.CreateSnapshot(s.ctx, s.model.name, "nightly")
	s.requireSuccess("create the snapshot", err)
	reconnectA()
	unblockLists()
	s.blockMessages(selectTypes("DE", &wire.Probe{}, &wire.Acquire{}))
	database, err := databases.volumes.Open(s.ctx, s.model.name, quorum.OpenOptions{})
	if errors.Is(err, quorum.ErrNotFound) {
		return true
	}
	s.requireSuccess("open", err)
	s.requireSuccess("close", database.Close(s.ctx))
	return false
}

func TestSnapshotSettlesFailedDelete(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.requireEqual("the snapshot has outlived its database", s.createSnapshotAfterDeletionOnA(func() {}), false)
	})
}

// The contender's epoch hides that of the deleter. Its lease has expired, or still runs.
func TestSnapshotSettlesFailedDeleteAfterAbandonedTakeover(t *testing.T) {
	for _, leaseCount := range []time.Duration{0, 2} {
		runScenario(t, func(s *scenario) {
			s.requireEqual("the snapshot has outlived its database", s.createSnapshotAfterDeletionOnA(func() {
				s.abandonTakeover(memberLetters, 0)
				time.Sleep(leaseCount * s.Lease)
			}), false)
		})
	}
}

// The deleter waits for longer than the interval of checkpoints. It is then cut off, and a failed contender replaces its lock.
func TestSnapshotFencesHiddenDeleter(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		creator, process := s.startOperator(), s.startLimitedClient(memberLetters)
		defer creator.Close()
		deleter, err := process.openSession(s.model, quorum.OpenOptions{AnnouncesDeletion: true})
		s.requireSuccess("open", err)
		time.Sleep(3 * time.Minute)
		unblock := s.blockMessages(selector{client: process.name})
		time.Sleep(2 * s.Lease)
		s.abandonTakeover(memberLetters, 0)
		_, err = creator.CreateSnapshot(s.ctx, s.model.name, "nightly")
		s.requireSuccess("create the snapshot", err)
		unblock()
		s.requireError("delete", deleter.deleteDatabase(), quorum.ErrTakenOver)
	})
}

func TestSnapshotLeavesPausedOwner(t *testing.T) {
	for _, hasCommit := range []bool{false, true} {
		runScenario(t, func(s *scenario) {
			s.createStripes()
			creator, owner := s.startOperator(), s.openOn(memberLetters)
			defer creator.Close()
			if hasCommit {
				owner.requireCommit(1, "before")
			}
			unblock := s.blockMessages(selector{client: owner.client.name})
			if time.Sleep(2 * s.Lease); hasCommit {
				s.abandonTakeover(memberLetters, 0)
				time.Sleep(2 * s.Lease)
			}
			_, err := creator.CreateSnapshot(s.ctx, s.model.name, "nightly")
			s.requireSuccess("create the snapshot", err)
			unblock()
			owner.requireCommit(1, "after")
		})
	}
}

// The owner's log ends with an empty record, as after a handover to a requester that has died. The owner returns just after the snapshot has begun.
func TestSnapshotLetsOwnerRegainItsLease(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		creator, owner := s.startOperator(), s.openOn(memberLetters)
		defer creator.Close()
		unblock := s.blockMessages(selector{client: owner.client.name})
		time.Sleep(2 * s.Lease)
		s.abandonTakeover(memberLetters, 0)
		time.Sleep(2 * s.Lease)
		waitForSnapshot := startOperation(func() error {
			_, err := creator.CreateSnapshot(s.ctx, s.model.name, "nightly")
			return err
		})
		time.Sleep(500 * time.Millisecond)
		unblock()
		owner.requireCommit(1, "after")
		s.requireSuccess("create the snapshot", waitForSnapshot())
	})
}

// The deleter is cut off just before it lists the snapshots. Another process then opens the database, and creates one.
func TestFencedDeleteKeepsLaterSnapshot(t *testing.T) {
	for name, exists := range map[string]bool{"database": true, "missing name": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				deleter, other := s.startLimitedClient(memberLetters), s.startOperator()
				defer other.Close()
				if exists {
					s.commitAsNewOwner(other, "a")
				}
				waitForDelete := s.startDeleteUntil(deleter, survivorDatabaseName, &wire.ListLocks{})
				s.commitAsNewOwner(other, "b")
				s.requireSuccess("create the snapshot", createSnapshot(s, other))
				s.requireEqual("the delete has failed", waitForDelete() != nil, true)
				s.requireSnapshotCount(other, survivorDatabaseName, 1)
			})
		})
	}
}

// The deleter has found the log broken, and is cut off before or after it lists the snapshots. Another delete replaces the log meanwhile.
func TestPausedDeleteOfBrokenLogKeepsLaterSnapshot(t *testing.T) {
	for name, nextRequest := range map[string]wire.Message{"before the list": &wire.ListLocks{}, "after the list": &wire.Probe{}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.createStripes()
				s.loseLastCommits()
				s.waitForDamage()
				s.databases = nil
				deleter, other := s.startLimitedClient(memberLetters), s.startOperator()
				defer other.Close()
				waitForDelete := s.startDeleteUntil(deleter, s.model.name, nextRequest)
				s.requireSuccess("other delete", other.DeleteDatabase(s.ctx, s.model.name, false))
				owner := s.requireOpen(other, s.model.name)
				s.requireSuccess("commit to the new database", errors.Join(commitBlock(owner, 'n'), owner.Close(s.ctx)))
				_, err := other.CreateSnapshot(s.ctx, s.model.name, "nightly")
				s.requireSuccess("create the snapshot", err)
				deleteErr := waitForDelete()
				s.requireSnapshotCount(other, s.model.name, 1)
				_, err = other.client.DescribeDatabase(s.ctx, s.model.name)
				s.requireSuccess("describe the snapshot's database", err)
				s.requireEqual("the delete has noticed the change", strings.Contains(fmt.Sprint(deleteErr), "another process has"), true)
			})
		})
	}
}

// startDeleteUntil starts a delete with snapshots. It cuts deleter off at the first request of the type of
// nextRequest, from the list of the snapshots on. finish reconnects it, and returns the result.
func (s *scenario) startDeleteUntil(deleter *client, name string, nextRequest wire.Message) (finish func() error) {
	var hasListed, isCutOff atomic.Bool
	reconnect := s.network.AddFilter(func(message *simnet.Message) simnet.Action {
		if message.Client != deleter.name {
			return simnet.Deliver
		}
		if _, isList := message.Request.(*wire.ListLocks); isList {
			hasListed.Store(true)
		}
		if isNext := hasListed.Load() && message.Request.GetType() == nextRequest.GetType(); !isNext && !isCutOff.Load() {
			return simnet.Deliver
		}
		isCutOff.Store(true)
		return simnet.Reset
	})
	wait := startOperation(func() error {
		return catalog.New(deleter.quorumClient, deleter.manager).DeleteDatabase(deleter.ctx, name, true)
	})
	s.requireSuccess("wait for the request", s.waitUntil(func() error { return checkEqual(isCutOff.Load(), true) }))
	return func() error {
		reconnect()
		return wait()
	}
}

func (s *scenario) requireSnapshotCount(databases operator, name string, expected int) {
	snapshots, err := databases.ListSnapshots(s.ctx, name)
	s.requireSuccess("list the snapshots", err)
	s.requireEqual("number of snapshots", len(snapshots), expected)
}
