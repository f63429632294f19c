package simulation

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
)

// livenessSeedCount is the number of clusters of TestRandomFullDisksHaveAWayOut. -first-seed selects others.
const livenessSeedCount = 12

var drainCountFlag = flag.Uint64("drains", 12, "the number of runs of TestRandomDrainsBesideFullDisksHaveAWayOut")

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

// growDatabase appends 16 blocks to a database of blockCount, and returns its new size. Full disks may fail each step.
func (s *scenario) growDatabase(blockCount int) int {
	writer := s.startLimitedClient(memberLetters)
	defer writer.killProcess()
	if owner, err := writer.openSession(s.model, quorum.OpenOptions{Creates: true}); err == nil && owner.fillBlocks(blockCount, 16, byte(blockCount)) == nil {
		blockCount += 16
		_ = owner.closeSession()
	}
	return blockCount
}

// Disks fill for good, amid growth, new weights and an added node. The operator then does what the status says: adds nodes, and drains the full ones.
func TestRandomFullDisksHaveAWayOut(t *testing.T) {
	for seed := range uint64(livenessSeedCount) {
		runCluster(t, *firstSeedFlag+seed, drawLivenessSettings, func(c *cluster, random generator) {
			s := &scenario{cluster: c, random: random, model: c.addDatabase("db")}
			blockCount := s.growDatabase(0)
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
			blockCount = s.growDatabase(blockCount)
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
			s.growDatabase(blockCount)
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

// statusOperator takes only the actions that `picket status` names for the fields of a status.Cluster.
type statusOperator struct {
	*scenario
	spares []*nodeHost
	// hasRemedy has the nodes whose warning the operator has followed.
	hasRemedy map[placement.NodeID]bool
}

// followStatus returns nil once the cluster is healthy, and every drain has ended.
func (o *statusOperator) followStatus() error {
	evaluated := o.evaluateStatus()
	err := checkStatusHealth(evaluated)
	for _, node := range evaluated.Nodes {
		if node.State == status.NodeDraining {
			err = errors.Join(err, fmt.Errorf("node %d is still draining", node.ID))
		}
		if node.IsDiskFull && !o.hasRemedy[node.ID] {
			o.hasRemedy[node.ID] = o.tryRemedy(o.getNode(node.ID))
		}
	}
	return err
}

// tryRemedy follows the warning about a full disk: it enlarges the disk, or adds a node and drains the full one. It returns false if the drain is refused.
func (o *statusOperator) tryRemedy(full *nodeHost) bool {
	if len(o.spares) == 0 || o.random.drawBool(0.3) {
		o.logger.Info("OPERATOR enlarges the disk of " + full.name)
		full.changeDisk(func(fileSystem *memdisk.FileSystem) { fileSystem.SetCapacity(0) })
		return true
	}
	o.logger.Info("OPERATOR replaces " + full.name)
	o.spares[0].zone = full.zone
	o.spares[0].startProcess()
	o.spares = o.spares[1:]
	time.Sleep(registrationDelay)
	o.sendDrain(full.id, false)
	time.Sleep(registrationDelay)
	return o.monitors.getMap().GetNode(full.id).State.IsRemoved()
}

// Full disks, drains, their cancellations, new weights and added nodes overlap in a random order.
func TestRandomDrainsBesideFullDisksHaveAWayOut(t *testing.T) {
	for seed := range *drainCountFlag {
		runCluster(t, *firstSeedFlag+seed, drawLivenessSettings, func(c *cluster, random generator) {
			s := &scenario{cluster: c, random: random, model: c.addDatabase("db")}
			blockCount, nodeCount, isFilled := s.growDatabase(0), s.NodeCount, map[placement.NodeID]bool{}
			for range 3 + random.IntN(6) {
				host := s.nodes[random.IntN(nodeCount)]
				restartHost := func(change func()) {
					host.killProcess()
					change()
					host.startProcess()
				}
				switch action := drawElement(random, "fill", "fill", "drain", "drain", "cancel", "weight", "add", "grow"); action {
				case "fill":
					if !isFilled[host.id] {
						isFilled[host.id] = true
						restartHost(func() { s.fillWithForeignFile(host) })
					}
				case "drain", "cancel":
					s.sendDrain(host.id, action == "cancel")
				case "weight":
					restartHost(func() { host.weight = uint32(1 + random.IntN(3)) })
				case "add":
					nodeCount = min(nodeCount+1, s.NodeCount+1)
					s.nodes[nodeCount-1].startProcess()
					time.Sleep(registrationDelay)
				case "grow":
					blockCount = s.growDatabase(blockCount)
				}
				time.Sleep(random.drawDuration(checkpointDelay, 4))
			}
			operator := statusOperator{s, s.nodes[nodeCount:], map[placement.NodeID]bool{}}
			s.requireSuccess(fmt.Sprint("follow the status in seed ", *firstSeedFlag+seed), s.waitUntil(operator.followStatus))
			s.requireProgress(s.model, []*client{s.startLimitedClient(memberLetters)})
		})
	}
}
