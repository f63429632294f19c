package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	slowRepairBlockCount = 240
	// slowRepairRate copies slowRepairBlockCount blocks in one minute.
	slowRepairRate = 4 * blockSize
)

// runWithPromotedStandby stops A, and calls run when a standby has begun to copy the only shard.
func runWithPromotedStandby(t *testing.T, run func(s *scenario, owner *session)) {
	runScenarioWith(t, func(changed *settings) {
		changed.Timeouts.Promote, changed.RepairRate, changed.Layout.ShardCount = 15*time.Second, slowRepairRate, 1
	}, func(s *scenario) {
		creator := s.openOn(memberLetters)
		s.requireSuccess("fill the shard", creator.fillBlocks(0, slowRepairBlockCount, 'x'))
		s.requireSuccess("close", creator.closeSession())
		owner := s.openOn(memberLetters)
		s.getMember('A').cutPower()
		owner.requireCommit(1, "missed by A")
		s.demoteA()
		run(s, owner)
	})
}

// demoteA gives a standby the role of A, which is stopped. That takes a second replica that counts as down.
func (s *scenario) demoteA() {
	second := s.getMember('B')
	time.Sleep(s.Timeouts.Promote)
	unblock := s.blockMessages(selector{client: second.name, types: []wire.Message{&wire.Heartbeat{}}})
	s.waitForLeavingNode(s.getMember('A').id)
	unblock()
	s.requireSuccess("mark B up", s.waitUntil(func() error { return checkEqual(s.monitors.getMap().GetNode(second.id).IsUp, true) }))
}

func (s *scenario) waitForLeavingNode(expected placement.NodeID) {
	s.requireSuccess("wait for the leaving node", s.waitUntil(func() error { return checkEqual(s.monitors.getMap().Groups[0].Leaving, expected) }))
}

func TestRegressionReturningReplicaCopiesOnlyChanges(t *testing.T) {
	for name, waitForReturn := range map[string]func(*scenario){
		"during the copy": func(*scenario) { time.Sleep(3 * time.Second) },
		"after the copy":  func(s *scenario) { s.waitForLeavingNode(0) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithPromotedStandby(t, func(s *scenario, owner *session) {
				waitForReturn(s)
				sizeBefore := s.sumCounter("repair_pulled_bytes")
				s.getMember('A').startProcess()
				time.Sleep(90 * time.Second)
				s.requireHealth()
				pulledSize := s.sumCounter("repair_pulled_bytes") - sizeBefore
				t.Logf("the nodes pulled %d bytes after the return", pulledSize)
				s.requireEqual("A holds the shard", slices.Contains(s.monitors.getMap().Groups[0].ListShardHolders(), s.getMember('A').id), true)
				s.requireEqual("less than a tenth of the shard was pulled", pulledSize < slowRepairBlockCount*blockSize/10, true)
				for _, standby := range "DE" {
					s.requireEqual("groups stored on a standby", s.getMember(standby).getReport().StoredGroupCount, uint32(0))
				}
				s.requireSuccess("close", owner.closeSession())
				s.requireSuccess("compare the replicas", s.checkStripes(s.model.name, owner.content))
			})
		})
	}
}

// Each checkpoint changes more blocks than repair can copy until the next one.
func TestRegressionCopyOfBusyShardConverges(t *testing.T) {
	runWithPromotedStandby(t, func(s *scenario, owner *session) {
		for start := time.Now(); s.monitors.getMap().Groups[0].Leaving != 0 && time.Since(start) < 5*time.Minute; time.Sleep(checkpointDelay) {
			transaction := owner.beginTransaction()
			for block := 0; block < slowRepairBlockCount; block += 2 {
				transaction.writeBytes(fmt.Append(nil, time.Now().Unix()), block*blockSize+time.Now().Second())
			}
			s.requireSuccess("commit", transaction.commitWrites(nil))
		}
		pulledSize := s.sumCounter("repair_pulled_bytes")
		t.Logf("the nodes pulled %d bytes", pulledSize)
		s.requireEqual("leaving node", s.monitors.getMap().Groups[0].Leaving, placement.NodeID(0))
		s.requireEqual("the shard was pulled less than twice", pulledSize < 2*slowRepairBlockCount*blockSize, true)
		s.requireSuccess("drop the hints", s.waitUntil(func() error { return checkEqual(s.sumCounter("hint_log_live_bytes"), uint64(0)) }))
		s.requireEqual("lost blocks", s.sumCounter("shard_lost_blocks"), uint64(0))
		// The drain keeps the new replica in its role for the comparison.
		s.sendDrain(s.getMember('A').id, false)
		s.getMember('A').startProcess()
		s.requireHealth()
		s.requireSuccess("close", owner.closeSession())
		s.requireSuccess("compare the replicas", s.checkStripes(s.model.name, owner.content))
	})
}
