package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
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
