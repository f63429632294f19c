package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

func useMinuteLease(changed *settings) { changed.Lease = time.Minute }

// The restored nodes have a released lock or none, while the lease of an owner whose renewals are lost still runs.
func TestOpenAfterRestoreWaitsForSurvivingOwner(t *testing.T) {
	for name, test := range map[string]struct {
		hasLock          bool
		restartedMembers string
	}{"released lock": {true, ""}, "unknown name": {false, ""}, "rolling restart after the restore": {true, memberLetters}} {
		t.Run(name, func(t *testing.T) {
			runScenarioWith(t, useMinuteLease, func(s *scenario) {
				survivor, other := s.startOperator(), s.startOperator()
				defer survivor.Close()
				defer other.Close()
				if test.hasLock {
					s.commitAsNewOwner(other, "a")
				}
				restoreServers := s.copyAllServers()
				owner := s.requireOpen(survivor, survivorDatabaseName)
				s.commitValues(owner, "b")
				s.blockMessages(selectTypes("", &wire.Renew{}))
				restoreServers()
				s.applyToMembers(test.restartedMembers, func(host *nodeHost) {
					host.cutPower()
					host.startProcess()
					time.Sleep(registrationDelay)
					s.requireHealth()
				})
				s.commitAsNewOwner(other, "N")
				mayRead := owner.CheckLease() == nil
				survivor.client.Close()
				_ = owner.Close(s.ctx) // Its client has ended.
				s.requireEqual("the surviving owner reads beside a new one", mayRead, false)
			})
		})
	}
}

func TestOpenWaitsForNoLeaseInNewClusterOrAfterRollingRestart(t *testing.T) {
	runScenarioWith(t, useMinuteLease, func(s *scenario) {
		requireImmediateOpen := func() {
			opened, err := s.startLimitedClient(memberLetters).openSession(s.model, quorum.OpenOptions{Creates: true, LockTimeout: new(time.Duration(0))})
			s.requireSuccess("open", err)
			s.requireSuccess("close", opened.closeSession())
		}
		requireImmediateOpen()
		for _, letter := range memberLetters {
			s.restartMembers(string(letter))
			requireImmediateOpen()
		}
	})
}

// Read-only connections need no lease, so they show the restored state while the survivor's lease still runs.
func TestKnownBugSurvivingOwnerReadsBesideRestoredReader(t *testing.T) {
	runScenarioWith(t, useMinuteLease, func(s *scenario) {
		survivor, other := s.startOperator(), s.startOperator()
		defer survivor.Close()
		defer other.Close()
		s.commitAsNewOwner(other, "a")
		restoreServers := s.copyAllServers()
		owner := s.requireOpen(survivor, survivorDatabaseName)
		s.commitValues(owner, "b")
		s.blockMessages(selectTypes("", &wire.Renew{}))
		restoreServers()
		reader, err := other.volumes.OpenReader(s.ctx, survivorDatabaseName)
		s.requireSuccess("open a reader", err)
		s.requireFirstByte(reader, 'a')
		s.requireSuccess("close the reader", reader.Close(s.ctx))
		knownbug.ExpectFailure(t, "an owner that survives a restore reads its lost commits", checkEqual(owner.CheckLease() != nil, true))
		survivor.client.Close()
		_ = owner.Close(s.ctx) // Its client has ended.
	})
}

// The restored disks have the lock of an owner that was cut off for the survivor's whole ownership. It renews as after a power loss.
func TestKnownBugSurvivingOwnerReadsBesideItsPredecessor(t *testing.T) {
	runScenarioWith(t, useMinuteLease, func(s *scenario) {
		predecessor := s.openOn(memberLetters)
		predecessor.requireCommit(0, "restored")
		restoreServers := s.copyAllServers()
		unblock := s.blockMessages(selector{client: predecessor.client.name})
		survivor := s.openOn(memberLetters)
		survivor.requireCommit(0, "lost")
		s.blockMessages(selector{client: survivor.client.name})
		restoreServers()
		unblock()
		time.Sleep(registrationDelay)
		hasTwoOwners := commitBlock(predecessor.volume, 'X') == nil && survivor.volume.CheckLease() == nil
		knownbug.ExpectFailure(t, "an owner that survives a restore reads its lost commits", checkEqual(hasTwoOwners, false))
		predecessor.client.killProcess()
		survivor.client.killProcess()
	})
}
