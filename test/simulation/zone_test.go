package simulation

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

const (
	clientZone = "zone-0"
	// zoneDelay is the one-way delay between a client and another zone.
	zoneDelay = 2 * time.Millisecond
	// The seeds from zoneSeedOffset to domainSeedOffset have zones.
	zoneSeedOffset, seedsPerZoneSeed = 500_000_000, 10
)

func addZones(createSettings func(generator) settings) func(generator) settings {
	return func(random generator) settings {
		drawn := createSettings(random)
		drawn.ZoneCount = drawElement(random, 3, 3, 4)
		return drawn
	}
}

// isLastOfZone reports whether the removal of host would empty a zone. The monitors do not replace such a node.
func (in *injector) isLastOfZone(host *nodeHost) bool {
	return !slices.ContainsFunc(in.nodes[:in.nodeCount], func(other *nodeHost) bool {
		return other != host && other.zone == host.zone && !slices.Contains(in.removedNodes, other)
	})
}

// runZoneOperator follows the manual after the removal of last, which has emptied its zone. Until faultContext ends, it drains the
// destroyed node. A cluster with two zones stays degraded, so it then starts the node, on an empty disk if it was destroyed, and cancels the drain.
func (c *cluster) runZoneOperator(faultContext context.Context, last *nodeHost) {
	c.addCount("emptied zones", 1)
	for clock.Sleep(faultContext, 2*time.Second) == nil {
		if last.isDestroyed() {
			c.sendDrain(last.id, false)
		}
	}
	for clock.Sleep(c.ctx, 2*time.Second) == nil {
		last.setRetired(false)
		last.startProcess()
		if row := c.monitors.getMap().GetNode(last.id); row != nil && row.State.IsRemoved() {
			c.sendDrain(last.id, true)
		}
	}
}

// assignZones restarts the members in three zones: AD, BE and C. The clients are in that of the replica localLetter.
func (s *scenario) assignZones(localLetter rune) {
	s.clientOptions.Zone = clientZone
	for index, letter := range memberLetters {
		member := s.getMember(letter)
		member.killProcess()
		if member.zone = fmt.Sprint("zone-", (index+placement.ReplicaCount-int(localLetter-'A'))%placement.ReplicaCount); member.zone != clientZone {
			s.network.SetServerDelay(member.name, zoneDelay)
		}
		member.startProcess()
		s.requireHealth()
	}
}

func TestRemoteZonesCauseNoHedgesAndHideNoSlowNode(t *testing.T) {
	runScenarioWith(t, useOverloadSettings, func(s *scenario) {
		s.assignZones('A')
		sessions := s.openBusyDatabases(2)
		_, appendCount := s.addFilter(simnet.Deliver, selectTypes("", &wire.Append{}))
		healthyP99, hedgesPerThousand := s.measureCommits(sessions[:1], 500)
		s.requireAtMost("hedges per 1,000 commits", hedgesPerThousand, 0)
		s.requireAtMost("copies and probes of 500 commits", appendCount.Load(), 1500)
		for _, letter := range "BC" {
			s.getMember(letter).disk.SetLatency(20 * time.Millisecond)
		}
		slowP99, _ := s.measureCommits(sessions, 1500)
		s.requireAtMost("percent of the healthy p99", int64(100*slowP99/healthyP99), 125)
	})
}

func TestReadsStayInTheZoneOfTheClient(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.assignZones('C')
		owner := s.openOn(memberLetters)
		s.requireSuccess("commit", owner.fillBlocks(0, 800, 'x'))
		s.requireSuccess("close", owner.closeSession())
		// The local replica fails one read in 50, which must not move the others.
		var localCount, remoteCount int64
		s.network.AddFilter(func(message *simnet.Message) simnet.Action {
			if _, isRead := message.Request.(*wire.ReadBlocks); !isRead || message.Reply != nil {
				return simnet.Deliver
			}
			if s.findNode(message.Server).zone != clientZone {
				remoteCount++
			} else if localCount++; localCount%50 == 0 {
				return simnet.Reset
			}
			return simnet.Deliver
		})
		s.verifyOn(memberLetters, owner)
		s.requireAtMost("percent of remote reads", 100*remoteCount/(localCount+remoteCount), 4)
		s.getMember('C').killProcess()
		s.verifyOn(memberLetters, owner)
	})
}

func TestPromiseLostZoneIsNotReplacedAndItsHintsAreBounded(t *testing.T) {
	runScenarioWith(t, useShortLossTimeouts, func(s *scenario) {
		const databaseSize = 8 * blockSize
		s.assignZones('B')
		// A fourth zone could take the replica.
		s.nodes[s.NodeCount].zone = "spare"
		s.nodes[s.NodeCount].startProcess()
		s.createStripes()
		members := fmt.Sprint(s.monitors.getMap().Groups[0].Members)
		s.applyToMembers("AD", (*nodeHost).cutPower)
		owner := s.openOn(memberLetters)
		for value := range byte(40) {
			s.requireSuccess("commit", owner.fillBlocks(0, 8, value+1))
			time.Sleep(2 * time.Second)
			s.requireAtMost("bytes of hints", int64(s.sumCounter("hint_log_live_bytes")), 6*databaseSize)
		}
		s.requireEqual("members", fmt.Sprint(s.monitors.getMap().Groups[0].Members), members)
		s.requireSuccess("close", owner.closeSession())
		time.Sleep(checkpointDelay)

		// Only the standby E now has the commits, since the other replicas lose their disks before A has copied them.
		unblock := s.blockMessages(selectTypes("", &wire.ReadHint{}, &wire.ReadChanges{}))
		s.applyToMembers("AD", (*nodeHost).startProcess)
		time.Sleep(checkpointDelay)
		s.requireEqual("records in the log", len(s.readLog('E').Entries), 0)
		s.wipeDisks([]*nodeHost{s.getMember('B'), s.getMember('C')})
		unblock()
		s.requireHealth()
		s.verifyOn(memberLetters, owner)
	})
}
