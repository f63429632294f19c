package simulation

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

const distributedRebuildsName = "heartbeats of an empty leaving replica"

func listRebuildMutations() []mutation {
	const planPath = "internal/protocol/placement/plan_rebuild.go"
	return []mutation{
		{"wait for an absent replica", harness.Patch{Path: planPath, Function: "canAwaitReturn", Statement: "return false"},
			"TestRuleAbsentReplicaReplaysHints", "bytes of copied blocks"},
		{"promotion beside one replica", harness.Patch{Path: planPath, Function: "canAwaitReturn", Statement: "return true"},
			"TestRegressionCheckpointsContinueWhileSuccessorCopies", "cluster is unavailable"},
		{"replay of missed batches", harness.Patch{Path: "internal/node/repair/replay.go", Function: "replayMissedBatches", Statement: "return"},
			"TestRuleAbsentReplicaReplaysHints", "bytes of copied blocks"},
		{"distribution of a rebuild", harness.Patch{Path: planPath, Function: "distributeRebuild", Statement: "return false"},
			"TestRuleAllNodesRebuildAnEmptyNode", "blocks that one node has copied"},
		{"delay of a refill", harness.Patch{Path: "internal/protocol/placement/plan.go", Function: "isPrematureRefill", Statement: "return false"},
			"TestRuleAllNodesRebuildAnEmptyNode", "the refill has begun"},
		{"omission of a leaving node's copies", harness.Patch{Path: "internal/node/repair/rebuild.go", Function: "omitCopiesOfLeavingNode", Statement: "return tasks"},
			"TestRuleAllNodesRebuildAnEmptyNode", "after it has lost its role"},
	}
}

// distributeRebuilds lets any missing shard start a rebuild, for which the simulated databases are otherwise too small.
func distributeRebuilds(createSettings func(generator) settings) func(generator) settings {
	return func(random generator) settings {
		created := createSettings(random)
		created.MinRebuildSize = 1
		return created
	}
}

func (c *cluster) countDistributedRebuilds(message *simnet.Message) simnet.Action {
	if heartbeat, isHeartbeat := message.Request.(*wire.Heartbeat); isHeartbeat && slices.ContainsFunc(heartbeat.Report.Groups, func(report wire.GroupReport) bool {
		return report.NeedsRebuild && c.monitors.getMap().Groups[report.Group].Leaving == heartbeat.Report.Node
	}) {
		c.addCount(distributedRebuildsName, 1)
	}
	return simnet.Deliver
}

// The hints alternate between the standbys, and the owner continues during the replay.
func TestRuleAbsentReplicaReplaysHints(t *testing.T) {
	runScenarioWith(t, func(changed *settings) {
		changed.Timeouts.Promote, changed.Timeouts.Lost = servertiming.DefaultPromoteTimeout, servertiming.DefaultLostTimeout
	}, func(s *scenario) {
		s.createStripes()
		owner := s.openOn(memberLetters)
		returnTime := time.Now().Add(s.Timeouts.Lost - 3*time.Second)
		s.getMember('A').cutPower()
		for _, standby := range "DED" {
			unblock := s.blockMessages(selectTypes(string(standby), &wire.WriteHint{}))
			commitCheckpoints(owner, 10)
			unblock()
		}
		time.Sleep(time.Until(returnTime))
		s.requireEqual("records in the log", len(s.readLog('B').Entries), 0)
		s.getMember('A').startProcess()
		commitCheckpoints(owner, 2)
		s.requireHealth()
		s.requireEqual("bytes of copied blocks", s.sumCounter("repair_pulled_bytes"), uint64(0))
		s.requireAtMost("replayed bytes", int64(s.sumCounter("repair_replayed_bytes")), int64(s.sumCounter("hint_bytes")))
		s.requireSuccess("close", owner.closeSession())
		s.requireSuccess("compare the replicas", s.checkStripes(s.model.name, owner.content))
		s.requireSuccess("drop the hints", s.waitUntil(func() error { return checkEqual(s.sumCounter("hint_log_live_bytes"), uint64(0)) }))
	})
}

func TestReplicaPullsTheBlocksOfALostHint(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		owner := s.openOn(memberLetters)
		s.getMember('A').cutPower()
		for _, standby := range "EDE" {
			unblock := s.blockMessages(selectTypes(string(standby), &wire.WriteHint{}))
			commitCheckpoints(owner, 2)
			unblock()
		}
		s.requireSuccess("close", owner.closeSession())
		s.restartOnDisk('E', nil)
		s.getMember('A').startProcess()
		s.requireHealth()
		s.requireEqual("A has used hints and blocks", min(s.sumCounter("repair_replayed_bytes"), s.sumCounter("repair_pulled_bytes")) > 0, true)
		s.requireSuccess("compare the replicas", s.checkStripes(s.model.name, owner.content))
	})
}

func (s *scenario) countReplicaRoles(node placement.NodeID) int {
	return len(slices.DeleteFunc(slices.Clone(s.monitors.getMap().Groups), func(group *placement.Group) bool {
		return !slices.Contains(placement.ListNodes(group.Members[:placement.ReplicaCount]), node)
	}))
}

// forbidCopiesByLeavingNode allows for the time that host takes to get the map and to run a round.
func (s *scenario) forbidCopiesByLeavingNode(host *nodeHost) {
	const reactionTime = 2 * time.Second
	var moveTimes sync.Map
	s.network.AddFilter(func(message *simnet.Message) simnet.Action {
		if read, isRead := message.Request.(*wire.ReadChanges); isRead && read.Since == 0 && message.Client == host.name {
			if group := s.monitors.getMap().Groups[s.Layout.GetShardGroup(read.Name, read.Shard)]; group.Leaving == host.id {
				if moveTime, _ := moveTimes.LoadOrStore(group.Index, time.Now()); time.Since(moveTime.(time.Time)) > reactionTime {
					s.reportFailure("%s copies shard %d after it has lost its role", host.name, read.Shard)
				}
			}
		}
		return simnet.Deliver
	})
}

func TestRuleAllNodesRebuildAnEmptyNode(t *testing.T) {
	const nodeCount, groupCount, shardCount, blockCount = 6, 24, 192, 768
	runScenarioWith(t, func(changed *settings) {
		changed.NodeCount, changed.RackCount, changed.MinRebuildSize, changed.RepairRate = nodeCount, nodeCount, 1, slowRepairRate
		changed.Layout = placement.Layout{GroupCount: groupCount, StripeBlockCount: blockCount / shardCount, ShardCount: shardCount}
	}, func(s *scenario) {
		creator := s.openOn(memberLetters)
		s.requireSuccess("fill the shards", creator.fillBlocks(0, blockCount, 'x'))
		s.requireSuccess("close", creator.closeSession())
		owner, wiped := s.openOn(memberLetters), s.getMember('A')
		roleCount := s.countReplicaRoles(wiped.id)
		lostCount := blockCount * roleCount / groupCount
		s.restartOnDisk('A', nil)
		s.forbidCopiesByLeavingNode(wiped)
		s.requireSuccess("restore three copies", s.waitUntil(func() error {
			owner.requireCommit(s.random.IntN(blockCount), fmt.Sprint(time.Now()))
			groups := s.monitors.getMap().Groups
			isRefill := func(group *placement.Group) bool {
				return group.Leaving != 0 && group.Members[placement.ReplicaCount-1].Node == wiped.id
			}
			isRebuild := func(group *placement.Group) bool { return group.Leaving == wiped.id }
			s.requireEqual("the refill has begun during the rebuild", slices.ContainsFunc(groups, isRefill) && slices.ContainsFunc(groups, isRebuild), false)
			current := s.requireStatus()
			return checkEqual(current.IsAudited && current.UnderReplicatedShardCount+current.Groups.Unverified == 0, true)
		}))
		for _, host := range s.nodes[:nodeCount] {
			copiedCount := wire.GetCounterValue(host.getReport().Counters, "repair_pulled_bytes") / blockSize
			t.Logf("%s has copied %d of %d blocks", host.name, copiedCount, lostCount)
			s.requireAtMost("blocks that one node has copied", int64(copiedCount), int64(lostCount/3))
		}
		time.Sleep(recoveryTimeout)
		s.requireHealth()
		s.requireAtMost("roles that the node has not regained", int64(roleCount-s.countReplicaRoles(wiped.id)), 1)
		s.requireSuccess("close", owner.closeSession())
		s.requireSuccess("compare the replicas", s.checkStripes(s.model.name, owner.content))
	})
}
