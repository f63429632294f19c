package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
)

// livenessSeedCount is the number of clusters of TestRandomFullDisksHaveAWayOut. -first-seed selects others.
const livenessSeedCount = 12

func listLivenessMutations() []mutation {
	return []mutation{
		{"replacement of a full successor", harness.Patch{Path: "internal/protocol/placement/plan_full_disk.go", Function: "replaceSuccessor", Statement: "return false"},
			"TestRandomFullDisksHaveAWayOut", "follow the status"},
	}
}

// The replicas in the zones c and d stop, and the standby in zone b can take a role.
func TestRegressionOnlyNodeOfAZoneIsOverdue(t *testing.T) {
	runScenarioWith(t, func(changed *settings) {
		useShortLossTimeouts(changed)
		changed.Zones = "abcda"
	}, func(s *scenario) {
		s.createStripes()
		stopped := slices.DeleteFunc(placement.ListNodes(s.monitors.getMap().Groups[0].Members[:placement.ReplicaCount]), func(id placement.NodeID) bool {
			return s.getNode(id).zone == "zone-a"
		})[:2]
		for _, id := range stopped {
			s.getNode(id).killProcess()
		}
		time.Sleep(2 * s.Timeouts.Lost)
		s.requireEqual("health", s.evaluateStatus().Health, status.Degraded)
		s.requireSuccess("read", s.openOn(memberLetters).verifyContent())
		for _, id := range stopped {
			s.requireEqual("state of a zone's only node", s.monitors.getMap().GetNode(id).State, placement.NodeActive)
		}
	})
}

func drawLivenessSettings(random generator) settings {
	drawn := drawSettings(random)
	drawn.NodeCount, drawn.HasClockFaults, drawn.SegmentSize = drawElement(random, 4, 5), false, 16<<10
	drawn.Layout = placement.Layout{GroupCount: 6, StripeBlockCount: 4, ShardCount: 4}
	drawn.RackCount, drawn.ZoneCount = maxNodeCount, drawElement(random, 0, 3)
	return drawn
}

// Disks fill for good, amid growth, new weights and an added node. The operator then does what the status says: adds nodes, and drains the full ones.
func TestRandomFullDisksHaveAWayOut(t *testing.T) {
	for seed := range uint64(livenessSeedCount) {
		runCluster(t, *firstSeedFlag+seed, drawLivenessSettings, func(c *cluster, random generator) {
			s := &scenario{cluster: c, random: random, model: c.addDatabase("db")}
			blockCount := 0
			growDatabase := func() {
				writer := s.startLimitedClient(memberLetters)
				defer writer.killProcess()
				// Full disks may fail each step.
				if owner, err := writer.openSession(s.model, quorum.OpenOptions{Creates: true}); err == nil && owner.fillBlocks(blockCount, 16, byte(blockCount)) == nil {
					blockCount += 16
					_ = owner.closeSession()
				}
			}
			growDatabase()
			added, member := s.nodes[s.NodeCount], s.nodes[random.IntN(s.NodeCount)]
			full := drawElement(random, []*nodeHost{member}, []*nodeHost{added}, []*nodeHost{member, added})
			for _, host := range s.nodes {
				host.killProcess()
				if host.weight = uint32(1 + random.IntN(3)); int(host.id) <= s.NodeCount {
					host.startProcess()
					s.requireHealth()
				}
			}
			if slices.Contains(full, member) {
				member.killProcess()
				s.fillWithForeignFile(member)
				member.startProcess()
			}
			growDatabase()
			added.startProcess()
			if slices.Contains(full, added) {
				// Its disk fills during its first moves.
				unblock := s.blockMessages(selector{client: added.name, types: []wire.Message{&wire.ReadChanges{}, &wire.ReadHint{}}})
				time.Sleep(checkpointDelay)
				added.killProcess()
				s.fillWithForeignFile(added)
				unblock()
				added.startProcess()
			}
			growDatabase()
			time.Sleep(checkpointDelay)

			spares, isReplaced := s.nodes[s.NodeCount+1:], map[placement.NodeID]bool{}
			s.requireSuccess(fmt.Sprint("follow the status in seed ", *firstSeedFlag+seed), s.waitUntil(func() error {
				evaluated := s.evaluateStatus()
				for _, node := range evaluated.Nodes {
					if node.IsDiskFull && !evaluated.Map.GetNode(node.ID).State.IsRemoved() {
						if !isReplaced[node.ID] {
							spares[0].zone, isReplaced[node.ID] = node.Zone, true
							spares[0].startProcess()
							spares = spares[1:]
						}
						s.sendDrain(node.ID, false)
					}
				}
				return checkStatusHealth(evaluated)
			}))
			s.requireProgress(s.model, []*client{s.startLimitedClient(memberLetters)})
		})
	}
}
