package simulation

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// checkStoredValue returns an error unless a new reader finds expected in the first byte of the database.
func (s *scenario) checkStoredValue(expected byte) error {
	databases := s.startOperator()
	defer databases.Close()
	return s.checkValueIn(databases, expected)
}

func (s *scenario) checkValueIn(databases operator, expected byte) error {
	reader, err := databases.volumes.OpenReader(s.ctx, s.model.name)
	if err != nil {
		return err
	}
	defer func() { _ = reader.Close(s.ctx) }()
	if _, err := reader.BeginRead(s.ctx); err != nil {
		return err
	}
	defer reader.EndRead()
	content := make([]byte, 1)
	if _, err := reader.ReadAt(content, 0); err != nil {
		return err
	}
	return checkEqual(string(content), string(expected))
}

// restoreServersWhilePaused pauses the member absent, restores the monitors and the other members, and commits 'N'.
// The lost history begins with lostRestartCount restarts of restartedMembers.
func (s *scenario) restoreServersWhilePaused(absent rune, restartedMembers string, lostRestartCount int) (resume func()) {
	s.createStripes()
	restoreServers := s.copyServers(strings.ReplaceAll(memberLetters, string(absent), ""))
	s.databases = nil
	for range lostRestartCount {
		s.restartMembers(restartedMembers)
	}
	// Each close writes a checkpoint, so the lost shard versions exceed the new ones.
	for range 4 {
		s.commitInNewProcess("L")
	}
	time.Sleep(witnessDelay)
	resume = s.pauseMember(absent)
	restoreServers()
	s.commitInNewProcess("N")
	time.Sleep(witnessDelay)
	s.requireStoredValue('N')
	return resume
}

// resumeWithoutMonitors resumes the member absent while no monitor runs. No node may take a map meanwhile, and the monitors must then refuse that member.
func (s *scenario) resumeWithoutMonitors(absent rune, resume func(), duration time.Duration) {
	startMonitors := s.cutPower(nil)
	time.Sleep(time.Second)
	versions := map[*nodeHost]uint64{}
	s.applyToMembers(memberLetters, func(host *nodeHost) { versions[host] = host.getReport().MapVersion })
	resume()
	time.Sleep(duration)
	s.applyToMembers(memberLetters, func(host *nodeHost) {
		report := host.getReport()
		s.requireEqual(host.name+" runs with its earlier map", report != nil && report.MapVersion == versions[host], true)
	})
	startMonitors()
	s.replaceRefusedDisk(s.getMember(absent))
}

func (s *scenario) replaceRefusedDisk(absent *nodeHost) {
	s.requireConflict(absent)
	absent.replaceDisk(nil)
	s.requireEqual("refused starts on an empty disk", s.countRefusedStarts(absent), 0)
	s.requireSuccess("stored value", s.checkStoredValue('N'))
	s.waitForHealth(status.Healthy)
}

// A is a replica of the shards, and has their higher versions from the lost history. Its map version is below or above the restored one.
func TestPausedNodeIsNoSourceAfterARestore(t *testing.T) {
	for _, lostRestartCount := range []int{0, 1, 2, 12} {
		t.Run(fmt.Sprint(lostRestartCount, " lost restarts"), func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.resumeWithoutMonitors('A', s.restoreServersWhilePaused('A', "BCDE", lostRestartCount), 2*time.Minute)
			})
		})
	}
}

// The lost commits are only in the logs, and their owner has died. So anti-entropy would copy them from E.
func TestPausedNodeIsNoSourceOfLogsAfterARestore(t *testing.T) {
	for _, lostRestartCount := range []int{0, 12} {
		t.Run(fmt.Sprint(lostRestartCount, " lost restarts"), func(t *testing.T) {
			runScenarioWith(t, func(changed *settings) { changed.AntiEntropyInterval = 5 * time.Second }, func(s *scenario) {
				s.createStripes()
				restoreServers := s.copyServersWithoutE()
				for range lostRestartCount {
					s.restartMembers("ABCD")
				}
				unblock := s.blockCheckpoints()
				for range 3 {
					s.commitAndCrash("CDE")
				}
				s.databases = nil
				time.Sleep(witnessDelay)
				resume := s.pauseMember('E')
				restoreServers()
				unblock()
				s.commitInNewProcess("N")
				time.Sleep(witnessDelay)
				s.resumeWithoutMonitors('E', resume, time.Minute)
			})
		})
	}
}

// Empty disks take the place of up to all that were restored.
func TestReplacedDisksHideNoRestore(t *testing.T) {
	for _, members := range []string{"A", "AB", "ABC", "ABCD"} {
		t.Run(members, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.restoreServersWhilePaused('E', "", 0)
				absent := s.getMember('E')
				absent.cutPower()
				s.applyToMembers(members, func(host *nodeHost) {
					host.replaceDisk(nil)
					s.requireEqual("refused starts on an empty disk", s.countRefusedStarts(host), 0)
				})
				s.requireStoredValue('N')
				s.replaceRefusedDisk(absent)
			})
		})
	}
}

func TestNodeThatMissedDiskReplacementsReturns(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.databases = nil
		s.restartMembers("ABCD")
		s.commitInNewProcess("a")
		time.Sleep(witnessDelay)
		s.getMember('E').cutPower()
		s.applyToMembers("ABCD", func(host *nodeHost) {
			host.replaceDisk(nil)
			s.requireEqual("refused starts on an empty disk", s.countRefusedStarts(host), 0)
			s.commitInNewProcess("b")
		})
		s.requireEqual("refused starts", s.countRefusedStarts(s.getMember('E')), 0)
		s.waitForHealth(status.Healthy)
		s.requireStoredValue('b')
	})
}

// The lost restarts give E a higher map version than the restored nodes have. Those of E alone change no other node's row.
func TestRestoredNodesInstallNoLostMap(t *testing.T) {
	for _, restartedMembers := range []string{"ABCD", "E"} {
		t.Run(restartedMembers, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.resumeWithoutMonitors('E', s.restoreServersWhilePaused('E', restartedMembers, 12), 10*time.Second)
			})
		})
	}
}

// The restarts of A raise the restored map above that of E. The rows of B, C and D are older than that, so a delta omits them.
func TestPausedNodeInstallsNoRestoredMap(t *testing.T) {
	runScenario(t, func(s *scenario) {
		resume := s.restoreServersWhilePaused('E', "A", 12)
		for s.monitors.getMap().Version <= s.getMember('E').getReport().MapVersion {
			s.restartMembers("A")
		}
		s.resumeWithoutMonitors('E', resume, 10*time.Second)
	})
}

// The replaced process reaches only its witnesses.
func TestReplacedProcessExitsWithoutMonitors(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		member := s.getMember('A')
		replaced := member.detachProcess()
		replaced.Pause()
		member.startProcess()
		s.requireHealth()
		s.cutPower(nil)
		replaced.Resume()
		time.Sleep(registrationDelay)
		s.requireError("the replaced process", replaced.ctx.Err(), context.Canceled)
	})
}

// E reaches no monitor while the other members restart, one at a time.
func TestNodeFollowsTheMapOfItsPeers(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		isolated := s.getMember('E')
		s.filterHeartbeats(simnet.Reset, false, func(heartbeat *wire.Heartbeat) bool {
			return heartbeat.Report.Node == isolated.id && heartbeat.Address != ""
		})
		for _, letter := range "ABCD" {
			s.restartMembers(string(letter))
			s.requireEqual("E has the registration", isolated.getReport().MapVersion >= s.monitors.getMap().GetNode(s.getMember(letter).id).BootVersion, true)
		}
	})
}

// readBesideResumedNode returns an error if a running client reads the lost value, after A has resumed without monitors.
// The lost restarts give A a map version that clients accept.
func (s *scenario) readBesideResumedNode(reachesOtherNodes bool) error {
	resume := s.restoreServersWhilePaused('A', "B", 12)
	databases := s.startOperator()
	defer databases.Close()
	s.requireSuccess("stored value", s.checkValueIn(databases, 'N'))
	s.cutPower(nil)
	if !reachesOtherNodes {
		s.blockMessages(selector{client: s.getMember('A').name})
	}
	resume()
	time.Sleep(10 * time.Second)
	for range 20 {
		if s.checkValueIn(databases, 'L') == nil {
			return errors.New("a reader has returned the lost value")
		}
	}
	return nil
}

func TestPausedNodeAnswersNoClientAfterARestore(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.requireSuccess("reads", s.readBesideResumedNode(false))
	})
}

// movedNodesNetwork gives all other nodes an unused address in the maps of source, as if they had since been restored on other machines.
type movedNodesNetwork struct {
	transport.Network
	source *nodeHost
}

func (n movedNodesNetwork) Send(endpoint transport.Endpoint, class transport.TrafficClass, request wire.Message, completion transport.Completion) {
	n.Network.Send(endpoint, class, request, transport.CompletionFunc(func(reply *wire.Reply, err error) {
		if err == nil && endpoint.Address == n.source.name {
			if body, isMap := reply.Body.(*wire.MapUpdate); isMap {
				for index, row := range body.Update.Nodes {
					if row.ID != n.source.id {
						body.Update.Nodes[index].Address = n.source.cluster.nodes[n.source.cluster.NodeCount].name
					}
				}
			}
		}
		completion.Complete(reply, err)
	}))
}

// A has the highest map version, from the lost history. Other members restart in that history, and after the monitors have stopped.
func TestMapOfANodeThatMissedARestoreIsNotRestored(t *testing.T) {
	for _, restarts := range []struct{ lost, late string }{{"B", ""}, {"BCDE", ""}, {"B", "BCDE"}, {"BCDE", "BCDE"}} {
		t.Run(fmt.Sprint(restarts), func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				resume := s.restoreServersWhilePaused('A', restarts.lost, 12)
				s.cutPower(nil)
				s.applyToMembers(restarts.late, (*nodeHost).killProcess)
				s.applyToMembers(restarts.late, (*nodeHost).startProcess)
				time.Sleep(registrationDelay)
				resume()
				for _, seeds := range []string{"A", "B"} {
					s.requireError("restore-map", s.checkRestoreMap(seeds), placement.ErrHistoryConflict)
				}
				moved := movedNodesNetwork{s.auditor, s.getMember('A')}
				_, err := status.RestoreMap(s.ctx, moved, []transport.Endpoint{s.getMember('B').getEndpoint()}, nil, true, func(wire.Message) error { return nil })
				s.requireError("restore-map after the other nodes have moved", err, placement.ErrHistoryConflict)
				s.getMember('A').killProcess()
				s.requireSuccess("check the map without A", s.checkRestoreMap("B"))
			})
		})
	}
}

func TestMapIsRestoredBesideOlderDisksOfItsHistory(t *testing.T) {
	runScenario(t, func(s *scenario) {
		time.Sleep(witnessDelay)
		restoreDisks := s.copyDisks("DE")
		s.restartMembers("DE")
		s.cutPower(nil)
		s.applyToMembers("DE", (*nodeHost).cutPower)
		restoreDisks()
		s.restartMembers("DE")
		s.requireSuccess("check the map", s.checkRestoreMap("B"))
	})
}

// Both histories register the process of A, and the new log covers A's shard version. Only the history on the connection shows that A's blocks are lost ones.
func TestClientIgnoresReplicaOfAnotherHistory(t *testing.T) {
	runScenario(t, func(s *scenario) {
		resume := s.restoreServersWhilePaused('A', "", 0)
		s.blockCheckpoints()
		databases := s.startOperator()
		defer databases.Close()
		owner := s.requireOpen(databases, s.model.name)
		s.reuseLostLSNs(owner)
		_ = owner.Close(s.ctx) // Its checkpoint is blocked.
		s.cutPower(nil)
		resume()
		s.blockMessages(selectTypes("BCDE", &wire.ReadPinnedBlocks{}))
		s.requireEqual("a reader returns the lost value", s.checkValueIn(databases, 'L') == nil, false)
	})
}
