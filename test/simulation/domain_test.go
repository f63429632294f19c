package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/knownbug"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

func listDomainMutations() []mutation {
	const rulePath = "internal/protocol/placement/copy_rule.go"
	ignoreDomains := harness.Patch{Path: rulePath, Function: "spansDomains", Statement: "return true"}
	return []mutation{
		{"second zone of a batch", ignoreDomains, "TestRegressionCheckpointNeedsTwoDomains$/^zone", "are in one zone"},
		{"second rack of a batch", ignoreDomains, "TestRegressionCheckpointNeedsTwoDomains$/^rack", "are in one rack"},
		{"wait of a batch for a second rack", harness.Patch{
			Path: "internal/client/shardclient/hint.go", Function: "hasCopies",
			Statement: "return a.countCopies() >= copyCount && a.view.GetCopyRule().AllowsBatch(a.group, a.listCopies())",
		}, "TestBatchWaitsForASecondRack", "the checkpoint waits for another rack"},
		{"second zone of a record", ignoreDomains, "TestRegressionCommitNeedsSecondZoneAfterZoneDrain", "are in one zone"},
		{"second zone in a catch-up", harness.Patch{Path: rulePath, Function: "IsEveryMajorityDurable", Statement: "return true"},
			"TestRegressionLastMemberOfZoneCopiesEveryRecord", "records in zone c"},
		{"one copy for both ends of a move", harness.Patch{Path: rulePath, Function: "HasAllShardCopies", Statement: "return len(nodes) >= ReplicaCount"},
			"TestRegressionHintOutlastsBothEndsOfAMove", "a standby has the hint"},
		{"size of the cluster", harness.Patch{Path: rulePath, Function: "AllowsTwoCopies", Statement: "return len(group.Members) == ReplicaCount"},
			"TestRegressionFourthNodeEndsTwoCopyCommits", "commit on two of four nodes"},
		{"generation of a new rule", harness.Patch{Path: rulePath, Function: "EnforceCopyRule", Statement: "return"},
			"TestRegressionFourthNodeEndsTwoCopyCommits", "the generation has risen"},
	}
}

// blockNodes fails the requests of the given types to the nodes that satisfy isBlocked.
func (s *scenario) blockNodes(isBlocked func(*nodeHost) bool, types ...wire.Message) (unblock func()) {
	return s.network.AddFilter(func(message *simnet.Message) simnet.Action {
		isType := func(example wire.Message) bool { return example.GetType() == message.Request.GetType() }
		if message.Reply == nil && slices.ContainsFunc(types, isType) && isBlocked(s.findNode(message.Server)) {
			return simnet.Reset
		}
		return simnet.Deliver
	})
}

// startEndlessMove drains a replica. The move lasts until unblock is called, because no replica can compare its shards.
func (s *scenario) startEndlessMove(leaving placement.NodeID) (group *placement.Group, unblock func()) {
	unblock = s.blockMessages(selectTypes("", &wire.ListShards{}))
	s.sendDrain(leaving, false)
	time.Sleep(checkpointDelay)
	group = s.monitors.getMap().Groups[0]
	s.requireEqual("leaving replica", group.Leaving, leaving)
	return group, unblock
}

// A replica moves within domain a, and no other domain accepts a checkpoint.
func TestRegressionCheckpointNeedsTwoDomains(t *testing.T) {
	for name, changeSettings := range map[string]func(*settings){
		"zone": func(changed *settings) { changed.Zones = "aaabc" },
		"rack": func(changed *settings) { changed.Racks = "aaabc" },
	} {
		t.Run(name, func(t *testing.T) {
			runScenarioWith(t, changeSettings, func(s *scenario) {
				isOutside := func(host *nodeHost) bool { return host.id > 3 }
				s.createStripes()
				leaving := slices.Min(placement.ListNodes(s.monitors.getMap().Groups[0].Members[:placement.ReplicaCount]))
				group, unblockMove := s.startEndlessMove(leaving)
				s.requireEqual("the successor is in another domain", isOutside(s.getNode(group.Members[2].Node)), false)
				owner := s.openOn(memberLetters)
				unblockWrites := s.blockNodes(isOutside, &wire.WriteShard{}, &wire.WriteHint{})
				owner.requireCommit(1, "not only in domain a")
				time.Sleep(2 * checkpointDelay)
				s.requireEqual("the log has the commit", s.observer.getStoredCheckpointLSN(s.model.name) < owner.volume.GetStatus().LSN, true)
				unblockWrites()
				s.requireSuccess("close", owner.closeSession())
				unblockMove()
				s.requireSuccess("end the move", s.waitUntil(s.checkRedundancy))
				s.verifyOn(memberLetters, owner)
			})
		})
	}
}

// B misses a batch, which a standby stores. A then moves, so three holders have the batch, but only two replicas will.
func TestRegressionHintOutlastsBothEndsOfAMove(t *testing.T) {
	runScenarioWith(t, func(changed *settings) { changed.NodeCount = 6 }, func(s *scenario) {
		s.createStripes()
		s.blockMessages(selectTypes("B", &wire.WriteShard{}))
		s.blockMessages(selector{client: s.getMember('B').name, types: []wire.Message{&wire.ReadChanges{}, &wire.ReadHint{}}})
		owner := s.openOn(memberLetters)
		owner.requireCommit(1, "on A, C and a standby")
		s.requireSuccess("close", owner.closeSession())
		s.sendDrain(s.getMember('A').id, false)
		time.Sleep(recoveryTimeout)
		s.requireEqual("leaving replica", s.monitors.getMap().Groups[0].Leaving, s.getMember('A').id)
		s.requireEqual("a standby has the hint", s.sumCounter("hint_log_live_bytes") > 0, true)
		s.requireEqual("shards that lack a copy", s.evaluateStatus().UnderReplicatedShardCount, 1)
	})
}

// runWithTwoZones drains zone a, which leaves four members in zone b and one, lastMember, in zone c.
func runWithTwoZones(t *testing.T, run func(s *scenario, lastMember *nodeHost)) {
	runScenarioWith(t, func(changed *settings) { changed.NodeCount, changed.Zones = 6, "abbbbc" }, func(s *scenario) {
		s.createStripes()
		destroyNode(s.nodes[0])
		s.requireSuccess("drain zone a", s.waitUntil(func() error {
			s.sendDrain(s.nodes[0].id, false)
			group := s.monitors.getMap().Groups[0]
			return checkEqual(!s.isMember(s.nodes[0].id) && len(group.Members) == placement.MaxMemberCount && group.ChangeGeneration+uint64(group.Leaving) == 0, true)
		}))
		run(s, s.nodes[5])
	})
}

func TestRegressionCommitNeedsSecondZoneAfterZoneDrain(t *testing.T) {
	runWithTwoZones(t, func(s *scenario, lastMember *nodeHost) {
		// Each process prefers other members. The larger commit has chunks.
		for value := range byte(8) {
			owner := s.openOn(memberLetters)
			owner.requireCommit(1, fmt.Sprint(value))
			s.requireSuccess("commit with chunks", owner.fillBlocks(0, oversizedBlockCount, value))
			s.requireSuccess("close", owner.closeSession())
		}
		owner := s.openOn(memberLetters)
		lastMember.killProcess()
		s.requireError("commit in zone b alone", owner.fillBlocks(1, 1, 'p'), quorum.ErrUnknownOutcome)
		s.requireEqual("health", s.evaluateStatus().Health, status.Unavailable)
	})
}

// Four of five members run, but a commit on them would not survive the loss of zone b.
func TestKnownBugOnlyNodeOfSecondZoneStopsCommits(t *testing.T) {
	runWithTwoZones(t, func(s *scenario, lastMember *nodeHost) {
		owner := s.openOn(memberLetters)
		lastMember.killProcess()
		knownbug.ExpectFailure(t, "with two zones left, one stopped node stops commits", owner.fillBlocks(1, 1, 'p'))
		owner.client.killProcess()
		lastMember.startProcess()
		s.requireProgress(s.model, []*client{s.startLimitedClient(memberLetters)})
	})
}

// Three members in zone b have each record, which in another group would spare the empty member its copy.
func TestRegressionLastMemberOfZoneCopiesEveryRecord(t *testing.T) {
	runWithTwoZones(t, func(s *scenario, lastMember *nodeHost) {
		s.blockCheckpoints()
		owner := s.openOn(memberLetters)
		listLSNs := func(host *nodeHost) (lsns []uint64) {
			group := s.monitors.getMap().Groups[0]
			member, _ := group.FindMember(host.id)
			route := wire.Route{Name: s.model.name, Generation: group.Generation, Joined: member.Joined}
			page, err := callNode[*wire.LogPage](s.cluster, host.id, &wire.ReadLog{Route: route, FirstLSN: 1, LastLSN: 1 << 60})
			s.requireSuccess("read the log", err)
			for _, entry := range page.Entries {
				lsns = append(lsns, entry.Record.LSN)
			}
			return lsns
		}
		// The owner replaces each lost reply by a further copy.
		for _, host := range s.nodes[1:5] {
			unblock := s.network.AddFilter(func(message *simnet.Message) simnet.Action {
				if _, isAppend := message.Request.(*wire.Append); isAppend && message.Reply != nil && message.Server == host.name {
					return simnet.Reset
				}
				return simnet.Deliver
			})
			owner.requireCommit(1, host.name)
			unblock()
		}
		owner.client.killProcess()
		expected := fmt.Sprint(listLSNs(lastMember))
		s.wipeDisks([]*nodeHost{lastMember})
		s.requireEqual("records in zone c", fmt.Sprint(listLSNs(lastMember)), expected)
	})
}

// The fourth node has no space, so the group keeps its three members.
func TestRegressionFourthNodeEndsTwoCopyCommits(t *testing.T) {
	runScenarioWith(t, useThreeNodes, func(s *scenario) {
		added := s.getMember('D')
		s.getMember('C').killProcess()
		owner := s.openOn("AB")
		owner.requireCommit(1, "on two of three nodes")
		time.Sleep(checkpointDelay)
		generation := s.monitors.getMap().Groups[0].Generation
		addSpace := s.fillWithForeignFile(added)
		added.startProcess()
		time.Sleep(checkpointDelay)
		group := s.monitors.getMap().Groups[0]
		s.requireEqual("member count", len(group.Members), placement.ReplicaCount)
		s.requireError("commit on two of four nodes", owner.fillBlocks(1, 1, 'p'), quorum.ErrUnknownOutcome)
		s.requireEqual("the generation has risen", group.Generation > generation, true)
		s.requireEqual("health", s.evaluateStatus().Health, status.Unavailable)
		owner.client.killProcess()
		addSpace()
		time.Sleep(checkpointDelay)
		s.openOn("ABD").requireCommit(1, "on three of four nodes")
	})
}

// fillWithForeignFile makes the disk of host count as full, and leaves it the space that its logs need.
func (c *cluster) fillWithForeignFile(host *nodeHost) (addSpace func()) {
	const capacity, freeSize = 8 << 20, 480 << 10
	host.changeDisk(func(fileSystem *memdisk.FileSystem) {
		fileSystem.SetLatency(0)
		defer fileSystem.SetLatency(c.DiskLatency)
		content := bytes.Repeat([]byte{1}, int(capacity-freeSize-fileSystem.GetUsedBytes()))
		c.checkSuccess("write a foreign file", disk.ReplaceFile(fileSystem, "foreign", content))
		fileSystem.SetCapacity(capacity)
	})
	return func() { host.changeDisk(func(fileSystem *memdisk.FileSystem) { fileSystem.SetCapacity(0) }) }
}

// During a move, a new owner fences two of the four holders. The two others have stopped clocks, and apply a batch of the earlier owner afterwards.
func TestRuleBatchBesideTheFenceIsHarmless(t *testing.T) {
	runScenarioWith(t, func(changed *settings) { changed.NodeCount, changed.HasClockFaults = 6, true }, func(s *scenario) {
		s.createStripes()
		group, unblockMove := s.startEndlessMove(s.getMember('A').id)
		unfenced := []placement.NodeID{group.Leaving, group.Members[0].Node}
		isUnfenced := func(host *nodeHost) bool { return slices.Contains(unfenced, host.id) }
		earlier := s.openOn(memberLetters)
		for _, id := range unfenced {
			s.getNode(id).getProcess().clock.setSkew(0, 0)
		}
		s.blockNodes(isUnfenced, &wire.FenceShard{})
		var heldCount, appliedCount atomic.Int64
		releaseBatch := s.network.AddFilter(func(message *simnet.Message) simnet.Action {
			if _, isBatch := message.Request.(*wire.WriteShard); isBatch && message.Client == earlier.client.name && message.Reply == nil {
				heldCount.Add(1)
				return simnet.Hold
			}
			return simnet.Deliver
		})
		earlier.requireCommit(1, "earlier owner")
		s.requireSuccess("start the checkpoint", s.waitUntil(func() error { return checkEqual(heldCount.Load() > 0, true) }))
		s.blockMessages(selector{client: earlier.client.name, types: []wire.Message{&wire.Renew{}, &wire.Acquire{}}})
		later := s.openOn(memberLetters)
		later.requireCommit(1, "later owner")
		s.observer.setSubscriber(func(message *simnet.Message) {
			if _, isBatch := message.Request.(*wire.WriteShard); isBatch && message.Client == earlier.client.name {
				appliedCount.Add(1)
			}
		})
		releaseBatch()
		time.Sleep(100 * time.Millisecond)
		s.requireEqual("two holders have applied the batch", int(appliedCount.Load()) >= len(unfenced), true)
		s.requireSuccess("read", later.verifyContent())
		later.client.killProcess()
		for _, id := range unfenced {
			s.getNode(id).getProcess().clock.setSkew(0, 1)
		}
		last := s.openOn(memberLetters)
		s.requireEqual("state after the batch", last.state, later.state)
		s.requireSuccess("read", last.verifyContent())
		s.requireSuccess("close", last.closeSession())
		unblockMove()
		s.requireSuccess("end the move", s.waitUntil(s.checkRedundancy))
		s.requireSuccess("compare the replicas", s.waitUntil(func() error { return s.checkStripes(s.model.name, last.content) }))
	})
}

// No monitor can mark the members outside rack a as down.
func TestRegressionOneRackCommitsWithoutMonitors(t *testing.T) {
	runScenarioWith(t, func(changed *settings) { changed.Racks = "aaabc" }, func(s *scenario) {
		owner := s.openOn(memberLetters)
		restorePower := s.cutPower(s.nodes[3:s.NodeCount])
		owner.requireCommit(1, "in rack a alone")
		start := time.Now()
		s.requireSuccess("commit", owner.fillBlocks(0, 1, 'r'))
		s.requireEqual("a later commit waits for another rack", time.Since(start) >= timing.TwoCopyTimeout, false)
		s.requireSuccess("commit with chunks", owner.fillBlocks(0, chunkedBlockCount, 'c'))
		owner.client.killProcess()
		restorePower()
		s.requireSuccess("recover", s.waitUntil(s.checkRedundancy))
		s.verifyOn(memberLetters, owner)
	})
}

// Rack c is lost, so rack a has two replicas. The map shows the only other rack's member as up.
func TestRegressionOneRackCompletesCheckpoints(t *testing.T) {
	for name, failMember := range map[string]func(*scenario, *nodeHost) (endFault func()){
		"without monitors": func(s *scenario, host *nodeHost) func() { return s.cutPower([]*nodeHost{host}) },
		"silent": func(s *scenario, host *nodeHost) func() {
			return s.network.AddFilter(func(message *simnet.Message) simnet.Action {
				if message.Server == host.name && strings.HasPrefix(message.Client, "client-") {
					return simnet.Hold
				}
				return simnet.Deliver
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenarioWith(t, func(changed *settings) {
				useShortLossTimeouts(changed)
				changed.Racks = "aaabc"
			}, func(s *scenario) {
				s.createStripes()
				s.nodes[4].cutPower()
				time.Sleep(time.Minute)
				owner := s.openOn(memberLetters)
				endFault := failMember(s, s.nodes[3])
				for _, blockCount := range []int{1, oversizedBlockCount} {
					s.requireSuccess("commit", owner.fillBlocks(0, blockCount, byte(blockCount)))
					time.Sleep(2 * checkpointDelay)
					s.requireEqual("LSN of the checkpoint", s.observer.getStoredCheckpointLSN(s.model.name), owner.volume.GetStatus().LSN)
				}
				s.requireSuccess("close", owner.closeSession())
				endFault()
				s.nodes[4].startProcess()
				s.requireSuccess("recover", s.waitUntil(s.checkRedundancy))
				s.verifyOn(memberLetters, owner)
			})
		})
	}
}

// The members outside rack a are late, but answer within timing.TwoCopyTimeout. They have once been silent.
func TestCommitWaitsForASecondRack(t *testing.T) {
	runScenarioWith(t, func(changed *settings) { changed.Racks = "aaabc" }, func(s *scenario) {
		const delay = timing.TwoCopyTimeout / 4
		owner := s.openOn(memberLetters)
		unblock := s.blockNodes(func(host *nodeHost) bool { return host.id > 3 }, &wire.Append{})
		owner.requireCommit(1, "in rack a alone")
		unblock()
		for _, host := range s.nodes[3:s.NodeCount] {
			s.network.SetServerDelay(host.name, delay)
		}
		s.requireSuccess("commit", owner.fillBlocks(0, 1, 'p'))
		time.Sleep(timing.TwoCopyTimeout)
		for value := range byte(8) {
			start := time.Now()
			s.requireSuccess("commit", owner.fillBlocks(0, 1, value))
			s.requireEqual("the commit waits for another rack", time.Since(start) >= delay, true)
		}
		s.requireSuccess("close", owner.closeSession())
	})
}

// Rack c is lost, so rack a has two replicas and a standby. The replica in rack b is late, but answers within timing.LateReplicaTimeout.
func TestBatchWaitsForASecondRack(t *testing.T) {
	runScenarioWith(t, func(changed *settings) {
		useShortLossTimeouts(changed)
		changed.Racks = "aaabc"
	}, func(s *scenario) {
		const delay = timing.LateReplicaTimeout / 2
		s.createStripes()
		s.nodes[4].cutPower()
		time.Sleep(time.Minute)
		owner := s.openOn(memberLetters)
		// The first batch times out, so the client knows at the second one that the replica is late.
		for index, holdDuration := range []time.Duration{4 * timing.LateReplicaTimeout, delay} {
			var heldCount atomic.Int64
			release := s.network.AddFilter(func(message *simnet.Message) simnet.Action {
				if _, isBatch := message.Request.(*wire.WriteShard); isBatch && message.Server == s.nodes[3].name {
					heldCount.Add(1)
					return simnet.Hold
				}
				return simnet.Deliver
			})
			s.requireSuccess("commit", owner.fillBlocks(0, 1, byte('a'+index)))
			lsn := owner.volume.GetStatus().LSN
			for deadline := time.Now().Add(2 * checkpointDelay); heldCount.Load() == 0 && time.Now().Before(deadline); {
				time.Sleep(delay / 10)
			}
			s.requireEqual("rack b is sent the batch", heldCount.Load() > 0, true)
			time.Sleep(delay)
			s.requireEqual("the checkpoint waits for another rack", s.observer.getStoredCheckpointLSN(s.model.name) < lsn, true)
			time.Sleep(holdDuration - delay)
			release()
			time.Sleep(delay)
			s.requireEqual("LSN of the checkpoint", s.observer.getStoredCheckpointLSN(s.model.name), lsn)
		}
		s.requireSuccess("close", owner.closeSession())
	})
}

// The other member outside rack a supplies the second rack.
func TestPromiseOneSlowNodeCausesNoWaitForASecondRack(t *testing.T) {
	runScenarioWith(t, func(changed *settings) { changed.Racks = "aaabc" }, func(s *scenario) {
		owner := s.openOn(memberLetters)
		for _, host := range s.nodes[:s.NodeCount] {
			release := s.network.AddFilter(func(message *simnet.Message) simnet.Action {
				if _, isAppend := message.Request.(*wire.Append); isAppend && message.Server == host.name {
					return simnet.Hold
				}
				return simnet.Deliver
			})
			for value := range byte(8) {
				start := time.Now()
				s.requireSuccess("commit", owner.fillBlocks(0, 1, value))
				s.requireAtMost("milliseconds of a commit beside "+host.name, time.Since(start).Milliseconds(), timing.TwoCopyTimeout.Milliseconds()/4)
			}
			release()
			time.Sleep(s.Lease)
		}
		s.requireSuccess("close", owner.closeSession())
	})
}
