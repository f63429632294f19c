package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// stallDisks blocks every write of the members until resume is called, or the cluster ends.
func (s *scenario) stallDisks(members string) (resume func()) {
	resumed := make(chan struct{})
	for _, letter := range members {
		s.getMember(letter).changeDisk(func(fileSystem *memdisk.FileSystem) {
			fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
				if operation.Kind == memdisk.OperationWrite {
					select {
					case <-resumed:
					case <-s.ctx.Done():
					}
				}
				return nil
			})
		})
	}
	return func() { close(resumed) }
}

func TestRegressionStandbyReplacesReplicaWithStalledDisk(t *testing.T) {
	runScenarioWith(t, func(changed *settings) { changed.Timeouts.Promote = 15 * time.Second }, func(s *scenario) {
		s.createStripes()
		owner := s.openOn(memberLetters)
		resume := s.stallDisks("AB")
		owner.requireCommit(1, "beside two stalled disks")
		time.Sleep(12 * time.Second)
		current := s.requireStatus()
		s.requireEqual("health before the promotion", current.Health, status.Unavailable)
		s.requireEqual("state of A", current.Nodes[s.getMember('A').id-1].State, status.NodeDown)
		time.Sleep(12 * time.Second)
		commitCheckpoints(owner, 2)
		s.requireEqual("records in the log", len(s.readLog('C').Entries), 0)
		s.requireEqual("health after the promotion", s.requireStatus().Health, status.Degraded)
		owner.client.killProcess()
		s.verifyOn(memberLetters, owner)
		resume()
		s.requireHealth()
		s.verifyOn("ABD", owner)
	})
}

func TestRegressionCheckAndReadsWorkBesideStalledDisk(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		owner := s.openOn(memberLetters)
		s.stallDisks("A")
		commitCheckpoints(owner, 2)
		owner.requireCommit(1, "only in the log")
		s.requireRead(s.openFollowerOn(memberLetters, ""), owner.state)
		databases := s.startOperator()
		defer databases.Close()
		damages, err := databases.FindDamage(s.ctx)
		s.requireSuccess("check", err)
		s.requireEqual("databases that the check lists", len(damages), 0)
	})
}

// Each finished write lets a heartbeat out, which restarts the promote timeout.
func TestKnownBugReplicaWithVerySlowDiskKeepsItsRole(t *testing.T) {
	const writeDuration = 9 * time.Second
	runScenarioWith(t, useDefaultPromotion, func(s *scenario) {
		s.createStripes()
		owner, slow := s.openOn(memberLetters), s.getMember('A')
		slow.changeDisk(func(fileSystem *memdisk.FileSystem) {
			fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
				if operation.Kind == memdisk.OperationWrite {
					// All writes end at the same moments. Only the end of the cluster is an error.
					_ = clock.Sleep(s.ctx, time.Until(time.Now().Truncate(writeDuration).Add(writeDuration)))
				}
				return nil
			})
		})
		isReplica := true
		for start := time.Now(); isReplica && time.Since(start) < time.Minute; time.Sleep(time.Second) {
			owner.requireCommit(1, time.Since(start).String())
			isReplica = slices.Contains(placement.ListNodes(s.monitors.getMap().Groups[0].Members[:placement.ReplicaCount]), slow.id)
		}
		knownbug.ExpectFailure(t, "a replica whose writes take 9 s keeps its role", checkEqual(isReplica, false))
		slow.changeDisk(func(fileSystem *memdisk.FileSystem) { fileSystem.SetFaultHook(nil) })
	})
}
