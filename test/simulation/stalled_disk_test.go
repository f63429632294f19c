package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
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

// slowDownDisks makes all writes of the members end at the multiples of period, until restore is called.
func (s *scenario) slowDownDisks(members string, period time.Duration) (restore func()) {
	setHook := func(hook func(memdisk.Operation) error) {
		s.applyToMembers(members, func(host *nodeHost) {
			host.changeDisk(func(fileSystem *memdisk.FileSystem) { fileSystem.SetFaultHook(hook) })
		})
	}
	setHook(func(operation memdisk.Operation) error {
		if operation.Kind == memdisk.OperationWrite {
			// Only the end of the cluster is an error.
			_ = clock.Sleep(s.ctx, time.Until(time.Now().Truncate(period).Add(period)))
		}
		return nil
	})
	return func() { setHook(nil) }
}

func (s *scenario) isReplica(letter rune) bool {
	return slices.Contains(placement.ListNodes(s.monitors.getMap().Groups[0].Members[:placement.ReplicaCount]), s.getMember(letter).id)
}

func TestRegressionStandbyReplacesReplicaWithVerySlowDisk(t *testing.T) {
	runScenarioWith(t, func(changed *settings) { changed.Timeouts.Lost = 15 * time.Second }, func(s *scenario) {
		s.createStripes()
		owner, slow := s.openOn(memberLetters), s.getMember('A')
		restore := s.slowDownDisks("A", 9*time.Second)
		for start := time.Now(); time.Since(start) < time.Minute; time.Sleep(time.Second) {
			owner.requireCommit(1, time.Since(start).String())
			if time.Since(start) > 30*time.Second {
				s.requireEqual("A is a replica", s.isReplica('A'), false)
			}
		}
		s.requireEqual("state of A", s.requireStatus().Nodes[slow.id-1].State, status.NodeLost)
		restore()
		s.requireHealth()
		s.requireEqual("A votes with a fast disk", s.isVoter('A'), true)
		s.requireSuccess("close", owner.closeSession())
		s.verifyOn("ABD", owner)
	})
}

func TestDemotedReplicaRegainsItsRoleOnlyWithAFastDisk(t *testing.T) {
	runScenarioWith(t, useDefaultPromotion, func(s *scenario) {
		s.createStripes()
		owner, restore := s.openOn(memberLetters), s.slowDownDisks("A", 9*time.Second)
		for start := time.Now(); time.Since(start) < time.Minute; time.Sleep(time.Second) {
			owner.requireCommit(1, time.Since(start).String())
			switch elapsed := time.Since(start); {
			case elapsed > 30*time.Second:
				s.requireEqual("A is a replica", s.isReplica('A'), false)
				s.getMember('B').startProcess()
			case elapsed > 20*time.Second:
				s.getMember('B').killProcess() // A demotion needs a second replica that is down.
			}
		}
		restore()
		s.requireHealth()
		s.requireEqual("A is a replica with a fast disk", s.isReplica('A'), true)
		s.requireSuccess("close", owner.closeSession())
		s.verifyOn("ABD", owner)
	})
}

// A minority whose last write has taken longer than the others' may stay down, like any minority with slow disks.
func TestNodesSendHeartbeatsIfAllDisksAreVerySlow(t *testing.T) {
	const period, margin = 6 * time.Second, 100 * time.Millisecond
	runScenarioWith(t, useDefaultPromotion, func(s *scenario) {
		countDownNodes := func() int {
			return len(slices.DeleteFunc(slices.Clone(s.monitors.getMap().Nodes), func(node placement.Node) bool { return node.IsUp }))
		}
		s.createStripes()
		owner := s.openOn(memberLetters)
		restore := s.slowDownDisks(memberLetters, period)
		owner.requireCommit(1, "the first slow write")
		outageCount := 0
		for range 30 * time.Second / period {
			time.Sleep(time.Until(time.Now().Truncate(period).Add(period - margin)))
			isMajorityDown := 2*countDownNodes() > s.NodeCount
			time.Sleep(2 * margin)
			s.requireEqual("a majority is up after a write", 2*countDownNodes() < s.NodeCount, true)
			if isMajorityDown {
				outageCount++
				s.requireEqual("nodes that stay down after a majority was down", countDownNodes(), 0)
			}
		}
		s.requireEqual("a majority was down", outageCount > 0, true)
		restore()
		s.requireHealth()
	})
}
