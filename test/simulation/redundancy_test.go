package simulation

import (
	"sync"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/config"
	"github.com/pumice-fleetworks/picket/internal/placement"
	"github.com/pumice-fleetworks/picket/internal/status"
	"github.com/pumice-fleetworks/picket/internal/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// A acknowledges a batch and is wiped. C, which has not heard of that, acknowledges it under the same generation.
// C is wiped once the status has been healthy, which must not happen before A has the batch again.
func TestRegressionLateAcknowledgementUnderOldMap(t *testing.T) {
	runScenarioWith(t, useLongLease, func(s *scenario) {
		s.createStripes()
		owner := s.openOn(memberLetters)
		owner.requireCommit(1, "first on A only")
		unblockB := s.blockMessages(selectTypes("B", &wire.WriteShard{}))
		unblockC := s.blockMessages(selectTypes("C", &wire.WriteShard{}))
		mapTypes := []wire.Message{&wire.Heartbeat{}, &wire.GetMap{}}
		unblockOwnerMap := s.blockMessages(selector{client: owner.client.name, types: mapTypes, isReply: true})
		unblockReplicaMap := s.blockMessages(selector{client: s.getMember('C').name, types: mapTypes, isReply: true})
		resumeBatch := sync.OnceFunc(func() {
			unblockC()
			time.AfterFunc(time.Second, unblockOwnerMap)
			time.AfterFunc(time.Second, unblockReplicaMap)
		})
		unblockRepair := s.blockMessages(selectTypes("A", &wire.ReadChanges{}))
		_, batchCount := s.addFilter(simnet.Deliver, selector{members: "A", types: []wire.Message{&wire.WriteShard{}}, isReply: true})
		s.requireSuccess("wait for the acknowledgement of A", s.waitUntil(func() error { return checkEqual(batchCount.Load() > 0, true) }))
		s.restartOnDisk('A', nil)
		unblockRepair()
		time.AfterFunc(3*time.Second, resumeBatch)
		time.Sleep(2 * time.Second)
		s.requireHealth()

		unblockRepair = s.blockMessages(selectTypes("", &wire.ReadChanges{}))
		resumeBatch()
		time.Sleep(checkpointDelay)
		owner.client.killProcess()
		s.restartOnDisk('C', nil)
		unblockB()
		unblockRepair()
		s.requireSuccess("restore three copies", s.waitUntil(s.checkRedundancy))
		s.verifyOn(memberLetters, owner)
	})
}

// A checkpoint is on A and C only. A is wiped, and cannot list the shards of C.
func TestRegressionUncomparedReplicaIsNoCopy(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		unblockRepair := s.blockMessages(selectTypes("AC", &wire.ReadChanges{}))
		s.blockMessages(selectTypes("B", &wire.WriteShard{}))
		unblockLists := s.blockMessages(selectTypes("AC", &wire.ListShards{}))
		owner := s.openOn(memberLetters)
		owner.requireCommit(1, "on A and C")
		s.requireSuccess("close", owner.closeSession())
		s.restartOnDisk('A', nil)
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			s.requireEqual("health", s.evaluateStatus().Health, status.Degraded)
		}
		unblockLists()
		unblockRepair()
		s.requireHealth()
		s.requireSuccess("compare the versions", s.checkRedundancy())
	})
}

// Half of the nodes are destroyed at once, but only one of them is in a group.
func TestRegressionSilentSparesAreNoOutage(t *testing.T) {
	changeSettings := func(changed *settings) {
		changed.NodeCount, changed.Timeouts.Promote, changed.Timeouts.Lost = maxNodeCount, 10*time.Second, 20*time.Second
	}
	runScenarioWith(t, changeSettings, func(s *scenario) {
		s.createStripes()
		lost := s.getMember('A')
		for _, host := range s.nodes {
			if host == lost || !s.isMember(host.id) {
				host.killProcess()
			}
		}
		s.requireSuccess("declare the member lost", s.waitUntil(func() error {
			return checkEqual(s.monitors.getMap().GetNode(lost.id).State, placement.NodeLost)
		}))
	})
}

// Members are replaced one after another while the status waits for a silent node.
func TestRegressionStatusDuringMemberChanges(t *testing.T) {
	runScenarioWith(t, func(changed *settings) { changed.NodeCount = maxNodeCount }, func(s *scenario) {
		s.createStripes()
		owner := s.openOn(memberLetters)
		client := &config.Client{Nodes: []string{s.getMember('B').name}}
		s.addFilter(simnet.Drop, selector{client: "admin", members: "A", types: []wire.Message{&wire.GetNodeReport{}}})
		releaseMap, _ := s.addFilter(simnet.Hold, selector{client: "admin", types: []wire.Message{&wire.GetMap{}}, isReply: true})
		waitForStatus := startOperation(func() error {
			collected, err := status.Collect(s.ctx, s.admin, client)
			if err != nil {
				return err
			}
			return checkEqual(collected.Groups.Unavailable, 0)
		})
		time.Sleep(10 * time.Millisecond)
		for _, letter := range "CDE" {
			s.sendDrain(s.getMember(letter).id, false)
		}
		time.AfterFunc(500*time.Millisecond, releaseMap)
		for range 400 {
			start := time.Now()
			owner.requireCommit(1, start.String())
			s.requireEqual("a commit takes less than 100 ms", time.Since(start) < 100*time.Millisecond, true)
			time.Sleep(10 * time.Millisecond)
		}
		s.requireSuccess("count the unavailable groups", waitForStatus())
	})
}

// Two of five nodes are destroyed. Their drains finish only after the operator has started one of them empty.
func TestRegressionOperatorShrinksGroupWithTwoDestroyedMembers(t *testing.T) {
	runScenario(t, func(s *scenario) {
		owner := s.openOn("ADE")
		s.blockCheckpoints()
		owner.requireCommit(1, "on ADE")
		owner.client.killProcess()
		for _, letter := range "DE" {
			lost := s.getMember(letter)
			lost.setRetired(true)
			lost.replaceDisk(nil)
			s.sendDrain(lost.id, false)
			s.processes.Go(func() { s.runOperator(lost) })
		}
		s.requireHealth()
		s.requireEqual("member count", len(s.monitors.getMap().Groups[0].Members), placement.ReplicaCount)
		s.verifyOn("BC", owner)
	})
}
