package simulation

import (
	"sync"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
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

// Read-only connections need no lease, and must not show the restored state while the survivor's lease still runs.
func TestReaderAfterRestoreWaitsForSurvivingOwner(t *testing.T) {
	for name, test := range map[string]struct{ exists, isOpenBeforeRestore bool }{
		"new reader": {true, false}, "surviving reader": {true, true}, "unknown name": {false, false},
	} {
		t.Run(name, func(t *testing.T) {
			runScenarioWith(t, useMinuteLease, func(s *scenario) {
				survivor, other := s.startOperator(), s.startOperator()
				defer survivor.Close()
				defer other.Close()
				openReader := sync.OnceValues(func() (*volume.Volume, error) { return other.volumes.OpenReader(s.ctx, survivorDatabaseName) })
				if test.exists {
					s.commitAsNewOwner(other, "a")
				}
				restoreServers := s.copyAllServers()
				owner := s.requireOpen(survivor, survivorDatabaseName)
				s.commitValues(owner, "b")
				if test.isOpenBeforeRestore {
					reader, err := openReader()
					s.requireSuccess("open a reader", err)
					s.requireFirstByte(reader, 'b')
				}
				s.blockMessages(selectTypes("", &wire.Renew{}))
				restoreServers()
				if reader, err := openReader(); test.exists {
					s.requireSuccess("open a reader", err)
					s.requireFirstByte(reader, 'a')
					s.requireSuccess("close the reader", reader.Close(s.ctx))
				} else {
					s.requireError("open a reader", err, quorum.ErrNotFound)
				}
				mayRead := owner.CheckLease() == nil
				survivor.client.Close()
				_ = owner.Close(s.ctx) // Its client has ended.
				s.requireEqual("the surviving owner reads beside a reader of the restored state", mayRead, false)
			})
		})
	}
}

// The restored disks have the lock of an owner that was cut off for the survivor's whole ownership. It renews as after a power loss.
func TestPredecessorAfterRestoreWaitsForSurvivingOwner(t *testing.T) {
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
		err := commitBlock(predecessor.volume, 'X')
		mayRead := survivor.volume.CheckLease() == nil
		predecessor.client.killProcess()
		survivor.client.killProcess()
		s.requireSuccess("commit of the predecessor", err)
		s.requireEqual("the surviving owner reads beside its predecessor", mayRead, false)
	})
}

// No other owner can have followed one whose term has lasted until the restart.
func TestOwnerWithValidTermWaitsForNoUnknownLease(t *testing.T) {
	runScenarioWith(t, useMinuteLease, func(s *scenario) {
		owner := s.openOn(memberLetters)
		owner.requireCommit(0, "before")
		restartTime := time.Now()
		s.copyAllServers()()
		owner.requireCommit(0, "after")
		s.requireEqual("the commit has waited for a lease", time.Since(restartTime) >= s.Lease, false)
		s.requireSuccess("close", owner.closeSession())
	})
}

// The nodes cannot tell a power loss from a restore that has lost a later owner's grant.
func TestKnownBugReaderAndLapsedOwnerWaitAfterPowerLoss(t *testing.T) {
	for _, isReader := range []bool{true, false} {
		runScenarioWith(t, func(changed *settings) { changed.Lease = 20 * time.Second }, func(s *scenario) {
			process := s.startOperator()
			defer process.Close()
			s.commitAsNewOwner(process, "a")
			owner := s.openOn(memberLetters)
			owner.requireCommit(0, "before")
			startServers := s.cutPower(s.nodes[:s.NodeCount])
			time.Sleep(2 * s.Lease)
			startServers()
			startTime := time.Now()
			time.Sleep(s.Lease / 4)
			if isReader {
				reader, err := process.volumes.OpenReader(s.ctx, survivorDatabaseName)
				s.requireSuccess("open a reader", err)
				s.requireFirstByte(reader, 'a')
				s.requireSuccess("close the reader", reader.Close(s.ctx))
			} else {
				owner.requireCommit(0, "after")
			}
			owner.client.killProcess()
			knownbug.ExpectFailure(t, "a reader or a lapsed owner waits one lease after a power loss", checkEqual(time.Since(startTime) < s.Lease/2, true))
		})
	}
}
