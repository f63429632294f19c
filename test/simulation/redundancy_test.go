package simulation

import (
	"sync"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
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
		unblockRepair := s.blockMessages(selectTypes("A", &wire.ReadChanges{}, &wire.ReadHint{}))
		_, batchCount := s.addFilter(simnet.Deliver, selector{members: "A", types: []wire.Message{&wire.WriteShard{}}, isReply: true})
		s.requireSuccess("wait for the acknowledgement of A", s.waitUntil(func() error { return checkEqual(batchCount.Load() > 0, true) }))
		s.restartOnDisk('A', nil)
		unblockRepair()
		time.AfterFunc(3*time.Second, resumeBatch)
		time.Sleep(2 * time.Second)
		s.requireHealth()

		unblockRepair = s.blockMessages(selectTypes("", &wire.ReadChanges{}, &wire.ReadHint{}))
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
		unblockRepair := s.blockMessages(selectTypes("AC", &wire.ReadChanges{}, &wire.ReadHint{}))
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

// C misses every message about a database, just after a pass over its group. Nothing tells it of the ownerless log.
func TestRegressionUnknownOwnerlessLogIsCopiedWithinFourPasses(t *testing.T) {
	const interval = 30 * time.Second
	runScenarioWith(t, func(changed *settings) {
		changed.NodeCount, changed.AntiEntropyInterval = placement.ReplicaCount, interval
	}, func(s *scenario) {
		_, listCount := s.addFilter(simnet.Deliver, selector{client: s.getMember('C').name, types: []wire.Message{&wire.ListLocks{}}})
		for start := time.Now(); listCount.Load() == 0 && time.Since(start) < 10*interval; {
			time.Sleep(100 * time.Millisecond)
		}
		passTime := time.Now()
		time.Sleep(time.Second)
		s.blockCheckpoints()
		owner := s.openOn("AB")
		owner.requireCommit(1, "on A and B")
		owner.client.killProcess()
		s.requireEqual("the record lacks a copy", s.checkLogCopies(s.model) != nil, true)
		time.Sleep(time.Until(passTime.Add(4*interval + time.Second)))
		s.requireSuccess("replicate the log", s.checkLogCopies(s.model))
	})
}

func (s *scenario) destroyAndDrain(lost *nodeHost, drainDelay time.Duration) {
	lost.setRetired(true)
	lost.replaceDisk(nil)
	if drainDelay == 0 {
		s.sendDrain(lost.id, false)
	} else {
		time.AfterFunc(drainDelay, func() { s.sendDrain(lost.id, false) })
	}
}

// Two members of a group without a spare are destroyed, and no operator replaces them. The group
// keeps every promise, has three copies of all data, and reports its state.
func TestPromiseTwoDestroyedMembersNeedNoReplacement(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCount int
		// A sixth node is destroyed too. It replaces A before the monitors know that.
		destroyedLetters string
		// Without a delay the monitors start to remove one member, and the group shrinks to three. Otherwise it cannot shrink.
		drainDelay time.Duration
		expected   status.Health
	}{
		"standbys":                  {5, "DE", time.Minute, status.Degraded},
		"replicas":                  {5, "AB", time.Minute, status.Degraded},
		"standbys during a removal": {5, "DE", 0, status.Healthy},
		"replicas during a removal": {5, "AB", 0, status.Healthy},
		"member and new member":     {6, "AB", 0, status.Degraded},
	} {
		t.Run(name, func(t *testing.T) {
			runScenarioWith(t, func(changed *settings) {
				changed.NodeCount, changed.Timeouts.Promote, changed.Timeouts.Lost = test.nodeCount, 5*time.Second, 10*time.Second
				changed.AntiEntropyInterval = 20 * time.Second
			}, func(s *scenario) {
				s.createStripes()
				owner := s.openOn("ABD")
				unblock := s.blockCheckpoints()
				owner.requireCommit(1, "on ABD")
				owner.client.killProcess()
				unblock()
				for _, host := range s.nodes[:test.nodeCount] {
					if !s.isMember(host.id) {
						s.destroyAndDrain(host, time.Minute)
					}
				}
				for _, letter := range test.destroyedLetters {
					s.destroyAndDrain(s.getMember(letter), test.drainDelay)
				}
				for range 3 {
					time.Sleep(recoveryTimeout)
					s.requireSuccess("replicate the log", s.checkLogCopies(s.model))
					s.requireEqual("health", s.evaluateStatus().Health, test.expected)
					successor := s.openOn(memberLetters)
					s.requireEqual("state after the takeover", successor.state, owner.state)
					s.requireSuccess("read", successor.verifyContent())
					successor.requireCommit(2, time.Now().String())
					time.Sleep(checkpointDelay)
					s.requireSuccess("compare the replicas", s.checkStripesAt(s.model.name, s.readLog('C').Checkpoint, successor.content))
					successor.client.killProcess()
					owner = successor
				}
			})
		})
	}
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
			s.destroyAndDrain(lost, 0)
			s.processes.Go(func() { s.runOperator(lost) })
		}
		s.requireHealth()
		s.requireEqual("member count", len(s.monitors.getMap().Groups[0].Members), placement.ReplicaCount)
		s.verifyOn("BC", owner)
	})
}
