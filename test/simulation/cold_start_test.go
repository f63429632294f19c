package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
)

// runWithDefaultTimeouts passes run a balanced cluster of eight nodes, and a closed session that has written to every group.
func runWithDefaultTimeouts(t *testing.T, run func(*scenario, *session)) {
	const nodeCount, groupCount, shardCount = 8, 16, 32
	runScenarioWith(t, func(changed *settings) {
		disableScrubber(changed)
		changed.Timeouts.Promote, changed.Timeouts.Lost = servertiming.DefaultPromoteTimeout, servertiming.DefaultLostTimeout
		changed.NodeCount, changed.RackCount, changed.MinRebuildSize = nodeCount, nodeCount, 1
		changed.Layout = placement.Layout{GroupCount: groupCount, StripeBlockCount: 2, ShardCount: shardCount}
	}, func(s *scenario) {
		s.defersVerification.Store(true)
		owner := s.openOn(memberLetters)
		s.requireSuccess("fill the shards", owner.fillBlocks(0, 2*shardCount, 'x'))
		s.requireSuccess("close", owner.closeSession())
		time.Sleep(checkpointDelay)
		s.waitForHealth(status.Healthy)
		run(s, owner)
		s.requireSuccess("compare the replicas", s.checkStripes(s.model.name, owner.content))
		s.verifyOn(memberLetters, owner)
	})
}

// formatReplicas lists the replicas of each group in node order.
func (s *scenario) formatReplicas() (text string) {
	for _, group := range s.monitors.getMap().Groups {
		text += fmt.Sprintln(slices.Sorted(slices.Values(group.ListShardHolders())), group.Demotions)
	}
	return text
}

// Each node is down for longer than the promote timeout.
func TestRollingRestartCopiesNoShard(t *testing.T) {
	runWithDefaultTimeouts(t, func(s *scenario, _ *session) {
		expected := s.formatReplicas()
		for _, host := range s.nodes[:s.NodeCount] {
			host.shutDownMachine()
			time.Sleep(3 * s.Timeouts.Promote)
			s.requireEqual("replicas while "+host.name+" is down", s.formatReplicas(), expected)
			host.startProcess()
			s.waitForHealth(status.Healthy)
			s.requireEqual("bytes of copied blocks", s.sumCounter("repair_pulled_bytes"), uint64(0))
		}
	})
}

// Some groups have two replicas on the late nodes, and promote a standby.
func TestColdStartWithLateNodesRestoresTheReplicas(t *testing.T) {
	runWithDefaultTimeouts(t, func(s *scenario, _ *session) {
		expected, hosts := s.formatReplicas(), s.nodes[:s.NodeCount]
		for _, host := range hosts {
			host.shutDownMachine()
		}
		time.Sleep(time.Minute)
		const lateCount = 3
		for _, host := range hosts[lateCount:] {
			host.startProcess()
		}
		s.requireSuccess("promote a standby", s.waitUntil(func() error { return checkEqual(s.formatReplicas() == expected, false) }))
		for _, host := range hosts[:lateCount] {
			time.Sleep(2 * s.Timeouts.Promote)
			host.startProcess()
		}
		s.requireSuccess("restore the replicas", s.waitUntil(func() error { return checkEqual(s.formatReplicas(), expected) }))
		s.waitForHealth(status.Healthy)
		s.requireLastingHealth(status.Healthy)
	})
}
