package simulation

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/monitor"
	"github.com/pumice-fleetworks/picket/internal/node/catchup"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
)

var restartCountFlag = flag.Uint64("restarts", 30, "the number of runs of TestRandomRestarts")

// registrationDelay is enough time for a started node to register and to attempt its catch-ups.
const registrationDelay = 2 * time.Second

// shutDownMachine closes the node in order, if it runs, and then cuts the power.
func (h *nodeHost) shutDownMachine() {
	if running := h.getProcess(); running != nil {
		running.cancel()
		time.Sleep(time.Second)
	}
	h.cutPower()
}

// blockHeartbeats keeps the monitors and the witnesses from learning the member's position, so only a watermark can show that its disk is old.
func (s *scenario) blockHeartbeats(letter rune) (unblock func()) {
	return s.blockMessages(selector{client: s.getMember(letter).name, types: []wire.Message{&wire.Heartbeat{}}})
}

// Only C, D and E have the commits, and only C returns.
func TestPromiseThirdMemberRestoresGroup(t *testing.T) {
	for name, stopNode := range map[string]func(*nodeHost){"crash": (*nodeHost).killProcess, "reboot": (*nodeHost).shutDownMachine} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.createStripes()
				s.blockCheckpoints()
				owner := s.commitAndCrash("CDE")
				s.applyToMembers("DE", (*nodeHost).cutPower)
				for range 2 {
					stopNode(s.getMember('C'))
					s.getMember('C').startProcess()
					s.verifyOn("ABC", owner)
				}
				// The first of them runs once without enough sources.
				s.applyToMembers("ABC", stopNode)
				s.getMember('A').startProcess()
				time.Sleep(registrationDelay)
				stopNode(s.getMember('A'))
				s.applyToMembers("ABC", (*nodeHost).startProcess)
				s.verifyOn("ABC", owner)
			})
		})
	}
}

func TestPromiseRestartBesideTwoDeadNodesLeavesNoGroupWaiting(t *testing.T) {
	useSpareNodes := func(changed *settings) {
		changed.NodeCount, changed.Layout.GroupCount = maxNodeCount, 32
		changed.Timeouts = monitor.Timeouts{Promote: 5 * time.Second, Lost: 20 * time.Second}
	}
	runScenarioWith(t, useSpareNodes, func(s *scenario) {
		s.nodes[0].cutPower()
		s.nodes[1].cutPower()
		time.Sleep(10 * time.Second)
		s.nodes[2].killProcess()
		s.nodes[2].startProcess()
		time.Sleep(registrationDelay)
		groups := s.evaluateStatus().Groups
		s.requireEqual("number of waiting groups", groups.Waiting, 0)
		s.requireEqual("number of unavailable groups", groups.Unavailable, 0)
		s.requireHealth()
	})
}

// Only C, D and E have the commits. D and E are down, and C returns without the commits, at a position that it has never reported passing.
func TestRuleUnprovenDiskDoesNotResume(t *testing.T) {
	keepRunning := func(*nodeHost) {}
	restartNode := func(host *nodeHost) {
		host.startProcess()
		time.Sleep(registrationDelay)
		host.killProcess()
	}
	for name, test := range map[string]struct {
		afterRestore func(*nodeHost)
		isFoundOld   bool
	}{
		"crash":          {keepRunning, true},
		"power loss":     {(*nodeHost).cutPower, false},
		"second restart": {restartNode, true},
		"second restart after a power loss": {func(host *nodeHost) {
			host.cutPower()
			restartNode(host)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.createStripes()
				s.blockCheckpoints()
				unblock := s.blockHeartbeats('C')
				restoreDisk := s.copyDisks("C")
				owner := s.commitAndCrash("CDE")
				s.applyToMembers("DE", (*nodeHost).killProcess)
				restoreDisk()
				unblock()
				test.afterRestore(s.getMember('C'))
				s.requireWaitForD(owner, test.isFoundOld)
			})
		})
	}
}

// A node also calls such a disk old, which hides this rule from every scenario.
func TestRuleWatermarkBeyondTheDiskProvesNothing(t *testing.T) {
	const provenVersion, bootVersion uint64 = 3, 9
	reached := wire.LogPosition{Incarnation: 2, End: 100}
	watermark := catchup.Watermark{
		Registration: placement.Registration{BootID: 1, BootVersion: 5}, FirstVersion: provenVersion, Position: wire.DiskPosition{reached, reached},
	}
	self := &placement.Node{BootID: 2, BootVersion: bootVersion, Predecessor: watermark.Registration}
	for position, expected := range map[wire.DiskPosition]uint64{
		{reached, reached}:                    provenVersion,
		{{Incarnation: 2, End: 99}, reached}:  bootVersion,
		{reached, {Incarnation: 2, End: 99}}:  bootVersion,
		{{Incarnation: 1, End: 200}, reached}: bootVersion,
	} {
		require.Equal(t, expected, catchup.FindFirstVersion(self, position, 0, watermark), "first version at position %+v", position)
	}
}

// loseProcessOfC leaves C, D and E stopped. The disk of C has the valid watermark of an orderly
// stop, but a later process has acknowledged the owner's commits. restoreMonitors makes the map forget that process.
func (s *scenario) loseProcessOfC() (owner *session, restoreMonitors func()) {
	s.createStripes()
	s.blockCheckpoints()
	s.getMember('C').shutDownMachine()
	restoreDisk, restoreMonitors := s.copyDisks("C"), s.monitors.store.TakeSnapshot()
	unblockCatchUp := s.blockMessages(selectTypes("", &wire.ListLocks{}))
	s.getMember('C').startProcess()
	time.Sleep(registrationDelay)
	defer s.blockHeartbeats('C')()
	unblockCatchUp()
	owner = s.commitAndCrash("CDE")
	s.applyToMembers("CDE", (*nodeHost).cutPower)
	restoreDisk()
	return owner, restoreMonitors
}

func TestRuleWatermarkOfEarlierProcessProvesNothing(t *testing.T) {
	runScenario(t, func(s *scenario) {
		owner, _ := s.loseProcessOfC()
		s.requireWaitForD(owner, false)
	})
}

// A and B cannot tell the restored monitors of their later map.
func TestRuleRestoredMapProvesNothing(t *testing.T) {
	runScenario(t, func(s *scenario) {
		_, restoreMonitors := s.loseProcessOfC()
		time.Sleep(10 * time.Second)
		s.blockHeartbeats('A')
		s.blockHeartbeats('B')
		startMonitors := s.cutPower(nil)
		restoreMonitors()
		startMonitors()
		s.getMember('C').startProcess()
		time.Sleep(20 * time.Second)
		s.requireEqual("C is registered", s.monitors.getMap().GetNode(s.getMember('C').id).BootID, s.getMember('C').getReport().BootID)
		s.requireFailedOpen("ABC", quorum.ErrUnavailable)
	})
}

// A and B are stopped throughout the life of a process of C, so after the restore nothing but D and E knows of that process.
func TestRuleRestoredMonitorsProveNothing(t *testing.T) {
	for name, stopNode := range map[string]func(*nodeHost){"stale memory": (*nodeHost).killProcess, "file": (*nodeHost).shutDownMachine} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.createStripes()
				s.blockCheckpoints()
				s.applyToMembers("ABC", stopNode)
				restored := s.getMember('C')
				restoreDisk, restoreMonitors, memory := s.copyDisks("C"), s.monitors.store.TakeSnapshot(), restored.memory.Clone()
				restored.startProcess()
				s.model = s.addDatabase("later")
				s.commitAndCrash("CDE")
				s.applyToMembers("CDE", (*nodeHost).cutPower)
				startMonitors := s.cutPower(nil)
				restoreDisk()
				restoreMonitors()
				restored.memory = memory
				startMonitors()
				s.applyToMembers("ABC", (*nodeHost).startProcess)
				time.Sleep(20 * time.Second)
				s.requireFailedOpen("ABC", quorum.ErrUnavailable)
			})
		})
	}
}

// The leading monitor shares its machine with C.
func TestPromiseThirdMemberResumesUnderNewLeader(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.blockCheckpoints()
		owner := s.commitAndCrash("CDE")
		s.applyToMembers("DE", (*nodeHost).cutPower)
		for index := range monitorCount {
			s.getMember('C').shutDownMachine()
			s.monitors.electLeader(index)
			s.monitors.deposeOldLeaders()
			time.Sleep(registrationDelay)
			s.getMember('C').startProcess()
			s.verifyOn("ABC", owner)
		}
	})
}

// requireWaitForD starts C, which must vote only once D has started too.
func (s *scenario) requireWaitForD(owner *session, isFoundOld bool) {
	s.getMember('C').startProcess()
	time.Sleep(registrationDelay)
	s.requireFailedOpen("ABC", quorum.ErrUnavailable)
	s.requireEqual("the monitors have found the disk of C old", s.monitors.getMap().GetNode(s.getMember('C').id).OldDisk.Version != 0, isFoundOld)
	s.getMember('D').startProcess()
	s.verifyOn("ABC", owner)
}

// A and B know nothing of the renewals on C, D and E. C must not grant the lock while that lease may be valid.
func TestRuleResumedMemberAssumesLeases(t *testing.T) {
	runScenarioWith(t, useLongLease, func(s *scenario) {
		s.openOn("CDE").requireCommit(0, "under the lease")
		s.applyToMembers("CDE", (*nodeHost).killProcess)
		s.getMember('C').startProcess()
		time.Sleep(registrationDelay)
		s.requireEqual("C votes", s.isVoter('C'), true)
		_, err := s.startLimitedClient("ABC").openSession(s.model, quorum.OpenOptions{LockTimeout: new(time.Second)})
		s.requireError("open during the lease", err, quorum.ErrLocked)
	})
}

// After each commit, random members stop in random ways, and one may lose its latest writes unnoticed. They start in a random order.
// The history and the model fail an open that succeeds without every commit.
func TestRandomRestarts(t *testing.T) {
	for seed := range *restartCountFlag {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := generator{rand.New(rand.NewPCG(*firstSeedFlag, seed))}
			changeSettings := func(changed *settings) { changed.NodeCount = drawElement(random, 3, 4, 5, 5, 5) }
			runScenarioWith(t, changeSettings, func(s *scenario) {
				s.createStripes()
				s.blockCheckpoints()
				for round := range 2 {
					s.restartAtRandom(random, byte(round))
				}
			})
		})
	}
}

func (s *scenario) restartAtRandom(random generator, value byte) {
	stopNode := func(host *nodeHost) {
		drawElement(random, host.killProcess, host.killProcess, host.shutDownMachine, host.cutPower)()
	}
	holders := s.drawMembers(random, placement.ReplicaCount)
	unblock, restoreDisk := s.blockHeartbeats(rune(holders[0])), s.copyDisks(holders[:1])
	owner := s.openOn(holders)
	s.requireSuccess("commit", owner.fillBlocks(random.IntN(8), drawElement(random, 1, 8), value))
	owner.client.killProcess()
	s.applyToMembers(holders+s.drawMembers(random, random.IntN(s.NodeCount)), stopNode)
	if random.drawBool(0.6) {
		restoreDisk()
	}
	unblock()
	for _, letter := range s.drawMembers(random, s.NodeCount) {
		if s.getMember(letter).startProcess(); random.drawBool(0.3) {
			time.Sleep(random.drawDuration(registrationDelay, 8))
			stopNode(s.getMember(letter))
			s.getMember(letter).startProcess()
		}
		s.verifyIfAvailable("state after the restarts", owner)
	}
	s.requireHealth()
	s.verifyOn(memberLetters, owner)
}

// verifyIfAvailable is verifyOn for a group that may be unavailable.
func (s *scenario) verifyIfAvailable(description string, previous *session) {
	reader := s.startLimitedClient(memberLetters)
	if opened, err := reader.openSession(s.model, quorum.OpenOptions{}); err == nil {
		s.requireEqual(description, opened.state, previous.state)
		_ = opened.verifyContent() // A shard may be unavailable. Wrong bytes fail the run.
	}
	reader.killProcess()
}

func listWatermarkMutations() []mutation {
	const path, lostCommits = "internal/node/catchup/watermark.go", "open on ABC"
	return []mutation{
		{"position check of a watermark", harness.Patch{
			Path: path, Function: "isReachedBy", Statement: "return true",
		}, "TestRuleWatermarkBeyondTheDiskProvesNothing", "first version"},
		// The failure follows that of the open on ABC, so the position check alone keeps C from voting.
		{"recognition of a disk behind its watermark", harness.Patch{
			Path: "internal/node/diskhistory/watermark.go", Function: "checkDiskAgainstWatermarks", Statement: "return",
		}, "TestRuleUnprovenDiskDoesNotResume", "have found the disk of C old"},
		{"position of a watermark, which both of those rules read", harness.Patch{
			Path: "internal/node/diskhistory/watermark.go", Function: "listWatermarks",
			Statement: "w := d.options.WatermarkMemory.getWatermark(); w.Position = wire.DiskPosition{}; return []catchup.Watermark{w}",
		}, "TestRuleUnprovenDiskDoesNotResume", lostCommits},
		{"process check of a watermark", harness.Patch{
			Path: path, Function: "describesPredecessor", Statement: "return w.Registration.BootVersion != 0",
		}, "TestRuleWatermarkOfEarlierProcessProvesNothing", lostCommits},
		{"monitor's check of a predecessor", harness.Patch{
			Path: "internal/monitor/processes.go", Function: "confirmsLatestProcess", Statement: "return true",
		}, "TestRuleRestored(Map|Monitors)Proves?Nothing", lostCommits},
		{"heartbeats to the followers", harness.Patch{
			Path: "internal/node/heartbeat.go", Function: "notifyFollowers", Statement: "return",
		}, "TestPromiseThirdMemberResumesUnderNewLeader", "cluster is unavailable"},
		{"first version of a watermark", harness.Patch{
			Path: path, Function: "FindFirstVersion", Statement: "candidates[0].FirstVersion = 0",
		}, "TestRuleUnprovenDiskDoesNotResume", lostCommits},
	}
}
