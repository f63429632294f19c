package simulation

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/node"
	"github.com/pumice-fleetworks/picket/internal/node/diskhistory"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// detachedNode is a process that still runs while its nodeHost stands for another machine with the same address.
type detachedNode struct {
	*process
	node   *node.Node
	bootID uint64
}

// detachProcess leaves the node stopped, with an empty disk and empty memory.
func (h *nodeHost) detachProcess() detachedNode {
	h.cluster.hasDetachedProcess.Store(true)
	bootID := h.getReport().BootID
	h.mutex.Lock()
	defer h.mutex.Unlock()
	detached := detachedNode{h.process, h.node, bootID}
	h.process, h.node, h.disk, h.memory, h.damageTime = nil, nil, h.createDisk(), new(diskhistory.WatermarkMemory), time.Now()
	h.diskVersion++
	return detached
}

// filterHeartbeats applies action to the heartbeats for which isSelected holds, or with isReply to their replies.
func (s *scenario) filterHeartbeats(action simnet.Action, isReply bool, isSelected func(*wire.Heartbeat) bool) (removeFilter func()) {
	return s.network.AddFilter(func(message *simnet.Message) simnet.Action {
		if heartbeat, isHeartbeat := message.Request.(*wire.Heartbeat); isHeartbeat && isReply == (message.Reply != nil) && isSelected(heartbeat) {
			return action
		}
		return simnet.Deliver
	})
}

func selectProcess(bootID uint64) func(*wire.Heartbeat) bool {
	return func(heartbeat *wire.Heartbeat) bool { return heartbeat.Report.BootID == bootID }
}

func (s *scenario) getRegisteredBootID(letter rune) uint64 {
	return s.monitors.getMap().GetNode(s.getMember(letter).id).BootID
}

// replaceBehindOwner opens the database on A, D and E, and replaces A. Only the owner still reaches the old process.
func (s *scenario) replaceBehindOwner() (owner *session) {
	s.createStripes()
	s.blockCheckpoints()
	owner = s.openOn("ADE")
	replaced := s.getMember('A').detachProcess()
	owner.client.KeepConnection(replaced.Process)
	s.filterHeartbeats(simnet.Drop, false, selectProcess(replaced.bootID))
	s.getMember('A').startProcess()
	s.requireSuccess("catch up", s.waitUntil(func() error { return checkEqual(s.isVoter('A'), true) }))
	return owner
}

func TestPromiseReplacedProcessAcknowledgesNoCommit(t *testing.T) {
	runScenarioWith(t, useLongLease, func(s *scenario) {
		owner := s.replaceBehindOwner()
		for block := range 5 {
			owner.requireCommit(block, "after the replacement")
		}
		owner.client.killProcess()
		s.verifyOn("ABC", owner)
	})
}

// B and C know nothing of the renewals, so they and the new process of A would grant the lock.
func TestPromiseReplacedProcessRenewsNoLease(t *testing.T) {
	runScenarioWith(t, useLongLease, func(s *scenario) {
		s.replaceBehindOwner()
		time.Sleep(2 * s.Lease)
		_, err := s.startLimitedClient("ABC").openSession(s.model, quorum.OpenOptions{LockTimeout: new(time.Second)})
		s.requireError("open during the lease", err, quorum.ErrLocked)
	})
}

// Only D, E and a dead successor of the paused process have the commits.
func TestPromiseReplacedProcessNeverVotesAgain(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.blockCheckpoints()
		member := s.getMember('A')
		replaced := member.detachProcess()
		replaced.Pause()
		member.startProcess()
		s.requireHealth()
		owner := s.commitAndCrash("ADE")
		member.killProcess()
		time.Sleep(5 * time.Second)
		unblock := s.filterHeartbeats(simnet.Drop, true, selectProcess(replaced.bootID))
		replaced.Serve(replaced.node)
		replaced.Resume()
		s.requireFailedOpen("ABC", quorum.ErrUnavailable)

		unblock()
		time.Sleep(registrationDelay)
		s.requireError("the replaced process", replaced.ctx.Err(), context.Canceled)
		member.startProcess()
		s.verifyOn("ABC", owner)
	})
}

func TestPromiseSecondProcessAtTheSameAddressIsRefused(t *testing.T) {
	runScenario(t, func(s *scenario) {
		member, generation := s.getMember('A'), s.monitors.getMap().Groups[0].Generation
		first := member.detachProcess()
		member.startProcess()
		for index := range monitorCount {
			time.Sleep(10 * time.Second)
			s.monitors.electLeader(index)
			s.monitors.deposeOldLeaders()
		}
		s.requireEqual("generation beside a second process", s.monitors.getMap().Groups[0].Generation, generation)
		s.requireEqual("the node's row is unchanged", s.monitors.getMap().GetNode(member.id).Version <= generation, true)
		first.killProcess()
		s.requireHealth()
	})
}

// Only C, D and E have the commits. Several processes of C end before they have learned of their registrations.
func TestPromiseCrashLoopKeepsWatermark(t *testing.T) {
	kill, reboot := (*nodeHost).killProcess, (*nodeHost).shutDownMachine
	for name, stops := range map[string][2]func(*nodeHost){"crashes": {kill, kill}, "reboots": {reboot, reboot}, "crashes after a reboot": {reboot, kill}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.createStripes()
				s.blockCheckpoints()
				owner, member := s.commitAndCrash("CDE"), s.getMember('C')
				s.applyToMembers("DE", (*nodeHost).cutPower)
				stops[0](member)
				unblockCatchUps := s.blockMessages(selectTypes("C", &wire.ListLocks{}))
				unblockReplies := s.filterHeartbeats(simnet.Drop, true, func(heartbeat *wire.Heartbeat) bool {
					return heartbeat.Report.Node == member.id && heartbeat.Report.IsInitialized
				})
				for range 10 {
					member.startProcess()
					time.Sleep(registrationDelay)
					s.requireEqual("registered process", s.getRegisteredBootID('C'), member.getReport().BootID)
					stops[1](member)
				}
				unblockReplies()
				unblockCatchUps()
				member.startProcess()
				s.verifyOn("ABC", owner)
			})
		})
	}
}

// A heartbeat of a dead process of C arrives while D and E are down.
func TestPromiseDelayedHeartbeatChangesNothing(t *testing.T) {
	for name, hasOldDisk := range map[string]bool{"current disk": false, "old disk": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.createStripes()
				s.blockCheckpoints()
				member, restoreOldDisk := s.getMember('C'), s.copyDisks("C")
				owner := s.commitAndCrash("CDE")
				time.Sleep(witnessDelay)
				restoreCurrentDisk := s.copyDisks("C")
				var isDead atomic.Bool
				releaseHeartbeats := s.filterHeartbeats(simnet.Hold, false, func(heartbeat *wire.Heartbeat) bool {
					return !isDead.Load() && heartbeat.Report.Node == member.id && heartbeat.Report.IsInitialized && heartbeat.HasOldDisk == hasOldDisk
				})
				if hasOldDisk {
					restoreOldDisk()
					member.startProcess()
				}
				time.Sleep(registrationDelay)
				restoreCurrentDisk()
				isDead.Store(true)
				member.startProcess()
				s.requireHealth()
				s.applyToMembers("DE", (*nodeHost).cutPower)
				releaseHeartbeats()
				time.Sleep(registrationDelay)
				s.verifyOn("ABC", owner)
				member.killProcess()
				member.startProcess()
				s.verifyOn("ABC", owner)
			})
		})
	}
}

// The restarted process has a cluster map and a complete disk. The test's calls accept the reply of any process.
func TestRuleUnregisteredProcessRefusesByItself(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		member := s.getMember('A')
		member.killProcess()
		unblock := s.filterHeartbeats(simnet.Reset, false, func(heartbeat *wire.Heartbeat) bool {
			return heartbeat.Report.Node == member.id && heartbeat.Report.IsInitialized
		})
		member.startProcess()
		time.Sleep(registrationDelay)
		s.requireEqual("the process is initialized", member.getReport().IsInitialized, true)
		s.requireError("grant of an unregistered process", s.callMember('A', &wire.Acquire{Route: s.getRoute('A'), Epoch: 10, Owner: wire.Owner{Token: 1}}), wire.StatusNotReady)
		peer := s.network.StartProcess("peer", transport.Peer{Role: transport.RoleNode, Node: s.getMember('B').id})
		listLocks := func() error {
			_, err := transport.Call(s.ctx, peer, member.getEndpoint(), transport.ClassControl, &wire.ListLocks{})
			return err
		}
		s.requireError("listing of an unregistered process", listLocks(), wire.StatusNotReady)
		unblock()
		s.waitForVote('A')
		s.requireSuccess("list the locks", listLocks())
	})
}

func listRegistrationMutations() []mutation {
	const monitorPath = "internal/monitor/processes.go"
	ignoreProcess := harness.Patch{Path: "internal/transport/registration.go", Function: "EnforceRegistration", Statement: "return nil"}
	ignoreMapVersion := harness.Patch{Path: monitorPath, Function: "isFromReplacedProcess", Statement: "return false"}
	return []mutation{
		{"process check of an acknowledgement", ignoreProcess, "TestPromiseReplacedProcessAcknowledgesNoCommit", "is not durable"},
		{"process check of a renewal", ignoreProcess, "TestPromiseReplacedProcessRenewsNoLease", "open during the lease"},
		{"map check of a registration", ignoreMapVersion, "TestPromiseReplacedProcessNeverVotesAgain", "open on ABC"},
		{"map check of a delayed heartbeat", ignoreMapVersion, "TestPromiseDelayedHeartbeatChangesNothing", "have replaced this process"},
		{"history check of a reply to a client", harness.Patch{
			Path: "internal/client/cluster/view.go", Function: "publishViewLocked", Statement: "clusterMap.Settings.ClusterVersion = placement.HistoryVersion - 1",
		}, "TestReadTransactionIgnoresAProcessThatMissedARestore", "second block"},
		{"registration check of a requester", harness.Patch{
			Path: "internal/node/clustermap.go", Function: "checkRequester", Statement: "return nil",
		}, "TestRuleUnregisteredProcessGetsNoListing", "listing for another boot ID"},
		{"refusal of a second process", harness.Patch{
			Path: monitorPath, Function: "isFromSecondProcess", Statement: "return false",
		}, "TestPromiseSecondProcessAtTheSameAddressIsRefused", "beside a second process"},
		{"node's check of its vote", harness.Patch{
			Path: "internal/node/acceptor/member.go", Function: "CheckVoter", Statement: "return nil",
		}, "TestRuleUnregisteredProcessRefusesByItself", "grant of an unregistered process"},
		{"node's check of its registration", harness.Patch{
			Path: "internal/node/clustermap.go", Function: "getRegisteredMap", Statement: "return n.clusterMap.Load()",
		}, "TestRuleUnregisteredProcessRefusesByItself", "listing of an unregistered process"},
		{"successors of a watermark", harness.Patch{
			Path: "internal/node/diskhistory/watermark.go", Function: "ExtendWatermark", Statement: "return",
		}, "TestPromiseCrashLoopKeepsWatermark", "cluster is unavailable"},
	}
}
