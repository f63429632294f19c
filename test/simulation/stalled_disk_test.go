package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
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
