package simulation

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

var resizeCountFlag = flag.Int("resizes", 12, "the number of runs of TestRandomResizesSurviveTheLossOfAHost")

// Three hosts gain and lose nodes until one of them is destroyed. Unlike the model in package catchup, this has shards and real messages.
func TestRandomResizesSurviveTheLossOfAHost(t *testing.T) {
	const hostCount, resizedNodeCount = placement.ReplicaCount, 2 * placement.ReplicaCount
	for run := range *resizeCountFlag {
		t.Run(fmt.Sprint(run), func(t *testing.T) {
			runScenarioWith(t, func(changed *settings) {
				useShortLossTimeouts(changed)
				changed.NodeCount, changed.Layout.GroupCount = hostCount, 4
			}, func(s *scenario) {
				for range run {
					s.random.Uint64()
				}
				random, nodes := s.random.forkGenerator(), s.nodes[:resizedNodeCount]
				for index, node := range nodes {
					if node.hostLabel = fmt.Sprint("host-", index%hostCount); index < hostCount {
						node.killProcess()
						node.startProcess()
						s.requireHealth()
					}
				}
				s.createStripes()
				owner, unblock := s.openOn(memberLetters), func() {}
				for stepCount, unfinishedCount := 2+random.IntN(8), random.IntN(4); stepCount > 0; stepCount-- {
					if stepCount == unfinishedCount {
						unblock = s.blockCatchUps()
					}
					index := random.IntN(resizedNodeCount)
					s.toggleService(nodes[index], nodes[(index+hostCount)%resizedNodeCount])
					owner.requireCommit(random.IntN(8), fmt.Sprint("step ", stepCount))
					time.Sleep(random.drawDuration(4*time.Second, 6))
				}
				owner.client.killProcess()
				index := random.IntN(hostCount)
				lost := []*nodeHost{nodes[index], nodes[index+hostCount]}
				destroyNode(lost[0])
				destroyNode(lost[1])
				unblock()
				time.Sleep(30 * time.Second)
				if len(s.monitors.getMap().ListNodesInState(placement.NodeActive)) >= placement.ReplicaCount && !s.isActive(lost[0]) && !s.isActive(lost[1]) {
					s.verifyOn(memberLetters, owner)
				}
				for _, spare := range s.nodes[resizedNodeCount:] {
					spare.startProcess()
				}
				s.requireSuccess("replace the host", s.waitUntil(func() error {
					for _, group := range s.monitors.getMap().Groups {
						if members := placement.ListNodes(group.Members); group.ChangeGeneration != 0 || group.Leaving != 0 ||
							slices.ContainsFunc(lost, func(node *nodeHost) bool { return slices.Contains(members[:placement.ReplicaCount], node.id) }) {
							return fmt.Errorf("group is %+v", group)
						}
					}
					return nil
				}))
				s.verifyOn(memberLetters, owner)
			})
		})
	}
}

func (s *scenario) isActive(node *nodeHost) bool {
	return slices.Contains(s.monitors.getMap().ListNodesInState(placement.NodeActive), node.id)
}

// toggleService adds node, or starts or cancels its drain. If it is the last active node of its host, that applies to sibling instead.
func (s *scenario) toggleService(node, sibling *nodeHost) {
	if s.isActive(node) && !s.isActive(sibling) {
		node = sibling
	}
	if row := s.monitors.getMap().GetNode(node.id); row != nil && row.IsInitialized {
		s.sendDrain(node.id, !s.isActive(node))
		return
	}
	node.startProcess()
	s.requireSuccess("register", s.waitUntil(func() error { return checkEqual(s.isActive(node), true) }))
}
