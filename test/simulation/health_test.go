package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// observationTime exceeds the timeouts of the monitors in these tests, and several rounds of repair.
const observationTime = 40 * time.Second

func (s *scenario) requireStatus() *status.Cluster {
	collected, err := s.collectStatus()
	s.requireSuccess("collect the status", err)
	return collected
}

func (s *scenario) waitForHealth(expected status.Health) {
	s.requireSuccess("health", s.waitUntil(func() error { return checkEqual(s.requireStatus().Health, expected) }))
}

// observeStatus calls check with a new status twice a second, for observationTime.
func (s *scenario) observeStatus(check func(*status.Cluster)) {
	for start := time.Now(); time.Since(start) < observationTime; time.Sleep(500 * time.Millisecond) {
		check(s.requireStatus())
	}
}

func (s *scenario) requireLastingHealth(expected status.Health) {
	s.observeStatus(func(current *status.Cluster) { s.requireEqual("health", current.Health, expected) })
}

// A checkpoint is on B and C only, because D has lost its hint. B stops with its disk intact, and C returns empty.
func TestRegressionStoppedNodeWithLastCopyIsNotRemoved(t *testing.T) {
	for name, lostTimeout := range map[string]time.Duration{"drain": time.Hour, "eviction": 10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			runScenarioWith(t, func(changed *settings) {
				changed.NodeCount, changed.Timeouts.Promote, changed.Timeouts.Lost = maxNodeCount, 5*time.Second, lostTimeout
			}, func(s *scenario) {
				s.createStripes()
				unblockRepair := s.blockMessages(selectTypes("", &wire.ReadChanges{}, &wire.ReadHint{}))
				owner, stopped := s.leaveReplicaBehind(), s.getMember('B')
				s.restartOnDisk('D', nil)
				s.requireSuccess("D votes", s.waitUntil(func() error { return checkEqual(s.isVoter('D'), true) }))
				stopped.killProcess()
				s.restartOnDisk('C', nil)
				unblockRepair()
				if name == "drain" {
					s.sendDrain(stopped.id, false)
				}
				s.observeStatus(func(current *status.Cluster) {
					s.requireEqual("B is drained", current.GetNode(stopped.id).State == status.NodeDrained, false)
					s.requireEqual("the cluster is healthy", current.Health == status.Healthy, false)
				})
				s.requireEqual("health", s.requireStatus().Health, status.Unavailable)
				s.requireEqual("groups that wait for the disk of B", s.requireStatus().GetNode(stopped.id).AwaitedByCount, 1)

				stopped.startProcess()
				s.waitForHealth(status.Healthy)
				stopped.replaceDisk(nil)
				s.verifyOn(memberLetters, owner)
			})
		})
	}
}

// C has left its group. Before it drops its shards, all three replicas lose blocks.
func TestRegressionFormerHolderKeepsLastIntactCopy(t *testing.T) {
	runScenarioWith(t, foldImmediately, func(s *scenario) {
		s.createStripes()
		owner, former := s.openOn(memberLetters), s.getMember('C')
		s.requireSuccess("close", owner.closeSession())
		unblockDrop := s.blockMessages(selector{client: former.name, types: []wire.Message{&wire.ListShards{}}})
		s.drainMember('C')
		time.Sleep(checkpointDelay)
		unblockRepair := s.blockMessages(selectTypes("", &wire.ReadChanges{}, &wire.ReadHint{}))
		for _, replica := range s.monitors.getMap().Groups[0].ListShardHolders() {
			s.halveShardFiles(s.getNode(replica))
			s.getNode(replica).startProcess()
		}
		unblockDrop()
		time.Sleep(observationTime)
		s.requireEqual("state of C", s.requireStatus().GetNode(former.id).State, status.NodeDraining)
		// The status check of the random runs must reject "drained" in this state.
		lock, err := callNode[*wire.LockState](s.cluster, s.getMember('A').id, &wire.Probe{Route: s.getRoute('A')})
		s.requireSuccess("probe A", err)
		auditor := &statusAuditor{cluster: s.cluster, verifiedDiskVersions: make([]uint64, len(s.nodes))}
		s.requireError("check of a false status", auditor.checkShardCopies(s.captureTopology(), "drained", s.model.name, lock.Checkpoint, 1), errFalseStatus)
		former.killProcess()
		s.requireEqual("state of the stopped C", s.requireStatus().GetNode(former.id).State, status.NodeDraining)
		former.startProcess()
		unblockRepair()
		s.waitForHealth(status.Healthy)
		s.verifyOn(memberLetters, owner)
	})
}

// A misses a checkpoint, and B and C return empty. Only a standby's hints lead to the checkpoint's version.
func TestRegressionNoNodeIsDrainedBeforeHintReplay(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		unblockRepair := s.blockMessages(selectTypes("", &wire.ReadHint{}, &wire.ReadChanges{}))
		emptyNode := s.getMember('E')
		s.drainMember('E')
		checkDrained := func() error { return checkEqual(s.requireStatus().GetNode(emptyNode.id).State, status.NodeDrained) }
		s.requireSuccess("drain E", s.waitUntil(checkDrained))
		s.leaveReplicaBehind()
		for _, letter := range "BC" {
			s.restartOnDisk(letter, nil)
			s.requireSuccess("the empty replica votes", s.waitUntil(func() error { return checkEqual(s.isVoter(letter), true) }))
		}
		s.observeStatus(func(current *status.Cluster) {
			s.requireEqual("damaged databases", current.DamagedDatabaseCount, 0)
			s.requireEqual("state of E", current.GetNode(emptyNode.id).State, status.NodeDraining)
		})
		unblockRepair()
		s.requireSuccess("replay the hints", s.waitUntil(checkDrained))
		s.waitForHealth(status.Healthy)
	})
}

func TestRegressionIsolatedReplicaIsNotHealthy(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		reconnect := s.isolateNode(s.getMember('A'))
		s.waitForHealth(status.Degraded)
		s.requireLastingHealth(status.Degraded)
		reconnect()
		s.waitForHealth(status.Healthy)
	})
}

// The status follows the checkpoint directly, before any round of repair.
func TestRegressionMissedCheckpointIsNotHealthy(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.blockRepair()
		s.leaveReplicaBehind()
		s.requireLastingHealth(status.Degraded)
	})
}

// C misses the first commit only, and the owner neither stops nor stores a checkpoint.
func TestRegressionCommitOnTwoMembersIsNotHealthyUntilCopied(t *testing.T) {
	for name, test := range map[string]struct {
		missedType wire.Message
		blockCount int
	}{"record": {&wire.Append{}, 1}, "chunk": {&wire.WriteChunk{}, chunkedBlockCount}} {
		t.Run(name, func(t *testing.T) {
			runScenarioWith(t, useThreeNodes, func(s *scenario) {
				s.blockCheckpoints()
				owner := s.openOn("ABC")
				unblockRepair := s.blockMessages(selectTypes("", &wire.ListLocks{}))
				unblockCommits := s.blockMessages(selectTypes("C", test.missedType))
				s.requireSuccess("commit on A and B", owner.fillBlocks(0, test.blockCount, 'c'))
				unblockCommits()
				time.Sleep(checkpointDelay)
				owner.requireCommit(0, "second")
				s.requireLastingHealth(status.Degraded)
				unblockRepair()
				s.waitForHealth(status.Healthy)
				s.requireEqual("records on C", len(s.readLog('C').Entries), len(s.readLog('A').Entries))
				owner.requireCommit(0, "third")
			})
		})
	}
}

func TestRegressionTruncatedReplicaIsRepairedBeforeHealthy(t *testing.T) {
	runScenarioWith(t, foldImmediately, func(s *scenario) {
		s.createStripes()
		owner := s.openOn(memberLetters)
		s.requireSuccess("close", owner.closeSession())
		time.Sleep(checkpointDelay)
		for _, letter := range "ABC" {
			s.halveShardFiles(s.getMember(letter))
			s.getMember(letter).startProcess()
			s.waitForHealth(status.Healthy)
		}
		s.verifyOn(memberLetters, owner)
	})
}

func TestRegressionBlockLostOnEveryReplicaIsUnavailable(t *testing.T) {
	runScenarioWith(t, foldImmediately, func(s *scenario) {
		s.createStripes()
		time.Sleep(checkpointDelay)
		for _, letter := range "ABC" {
			s.zeroShardFiles(letter)
		}
		s.waitForHealth(status.Unavailable)
		s.requireLastingHealth(status.Unavailable)
	})
}

func TestRegressionFullDisksAreNotHealthy(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		for _, host := range s.nodes[:s.NodeCount] {
			host.changeDisk(func(fileSystem *memdisk.FileSystem) { fileSystem.SetCapacity(fileSystem.GetUsedBytes() + 1) })
		}
		s.requireLastingHealth(status.Degraded)
	})
}

// Every status meets commits and checkpoints in flight, and C is always the last to store them.
func TestBusyClusterStaysHealthy(t *testing.T) {
	for _, nodeCount := range []int{3, 5} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			runScenarioWith(t, func(changed *settings) {
				changed.NodeCount, changed.NetworkDelay, changed.DiskAuditPeriod = nodeCount, 10*time.Millisecond, 1000
			}, func(s *scenario) {
				s.getMember('C').changeDisk(func(fileSystem *memdisk.FileSystem) { fileSystem.SetLatency(5 * time.Millisecond) })
				owner := s.openOn(memberLetters)
				waitForCommits := startOperation(func() (err error) {
					for index, start := 0, time.Now(); err == nil && time.Since(start) < observationTime; index++ {
						err = owner.fillBlocks(index%8, 1, byte(index))
					}
					return err
				})
				s.requireLastingHealth(status.Healthy)
				s.requireSuccess("commit", waitForCommits())
				s.requireAtMost("checkpoints expected and made", 10, int64(owner.volume.GetStatus().CheckpointCount))
			})
		})
	}
}
