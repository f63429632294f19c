package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

func (s *scenario) copyServersWithoutE() (restoreServers func()) { return s.copyServers("ABCD") }

// copyServers takes a snapshot of the monitors and of members. restoreServers boots them from it.
func (s *scenario) copyServers(members string) (restoreServers func()) {
	time.Sleep(witnessDelay)
	restoreDisks, restoreMonitors := s.copyDisks(members), s.monitors.store.TakeSnapshot()
	return func() {
		s.applyToMembers(members, (*nodeHost).cutPower)
		startMonitors := s.cutPower(nil)
		restoreDisks()
		restoreMonitors()
		s.observer.forgetHistory()
		startMonitors()
		s.applyToMembers(members, (*nodeHost).startProcess)
		time.Sleep(10 * time.Second)
	}
}

// pauseMember returns the function that resumes the member, which then may refuse its disk.
func (s *scenario) pauseMember(letter rune) (resume func()) {
	host := s.getMember(letter)
	host.mutex.Lock()
	host.expectsRefusal = true
	host.mutex.Unlock()
	running := host.getProcess()
	running.Pause()
	return running.Resume
}

func (s *scenario) restartMembers(members string) {
	s.applyToMembers(members, (*nodeHost).cutPower)
	s.applyToMembers(members, (*nodeHost).startProcess)
	time.Sleep(10 * time.Second)
}

// acceptRecognizedDisks accepts the disks that the map calls old.
func (s *scenario) acceptRecognizedDisks() {
	s.acceptOldDisks(strings.Map(func(letter rune) rune {
		if s.monitors.getMap().GetNode(s.getMember(letter).id).OldDisk.Version == 0 {
			return -1
		}
		return letter
	}, memberLetters))
}

const lostValues = "LLLLLLLLLLLLLLLLLLLLLLLLLLLLLL"

func TestNodeThatMissedARestoreIsRefused(t *testing.T) {
	for name, test := range map[string]struct {
		isPaused     bool
		beforeReturn func(s *scenario)
	}{
		"stopped": {},
		"paused":  {isPaused: true},
		"return without monitors": {beforeReturn: func(s *scenario) {
			startMonitors := s.cutPower(nil)
			s.getMember('E').startProcess()
			time.Sleep(10 * time.Second)
			s.getMember('E').killProcess()
			startMonitors()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.createStripes()
				absent, restoreServers := s.getMember('E'), s.copyServersWithoutE()
				s.databases = nil
				s.commitInNewProcess(lostValues)
				time.Sleep(witnessDelay)
				resume := func() {}
				if test.isPaused {
					resume = s.pauseMember('E')
				} else {
					absent.shutDownMachine()
				}
				restoreServers()
				s.commitInNewProcess("N")
				time.Sleep(witnessDelay)
				if test.beforeReturn != nil {
					test.beforeReturn(s)
				}
				resume()
				s.requireConflict(absent)
				databases := s.startOperatorAtMember('A')
				defer databases.Close()
				s.requireSuccess("stored value", s.checkValueIn(databases, 'N'))

				absent.replaceDisk(nil)
				s.requireEqual("refused starts on an empty disk", s.countRefusedStarts(absent), 0)
				s.waitForHealth(status.Healthy)
				s.requireStoredValue('N')
			})
		})
	}
}

// No heartbeat has reported the new commit when E returns.
func TestNodeThatMissedARestoreWaitsForTheOtherReports(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		absent, restoreServers := s.getMember('E'), s.copyServersWithoutE()
		s.databases = nil
		s.commitInNewProcess(lostValues)
		time.Sleep(witnessDelay)
		absent.cutPower()
		restoreServers()
		s.applyToMembers("ABCD", func(host *nodeHost) {
			time.AfterFunc(time.Second, s.blockMessages(selector{client: host.name, types: []wire.Message{&wire.Heartbeat{}}}))
		})
		s.commitInNewProcess("N")
		s.requireConflict(absent)

		s.restartOnEmptyDisks("E")
		s.acceptRecognizedDisks()
		s.waitForHealth(status.Healthy)
		s.requireStoredValue('N')
	})
}

// The restored members have caught up from each other, so they need their snapshots again.
func TestNodeThatMissedARestoreBringsItsCommitsBack(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.blockCheckpoints()
		restoreServers := s.copyServersWithoutE()
		owner := s.commitAndCrash("CDE")
		time.Sleep(witnessDelay)
		s.getMember('E').cutPower()
		restoreServers()
		s.requireConflict(s.getMember('E'))
		s.requireError("restore-map", s.checkRestoreMap("E"), placement.ErrHistoryConflict)
		restoreServers()
		s.requireRestoredMap()
		s.verifyIfAvailable("state after the return", owner)
		s.acceptRecognizedDisks()
		s.requireHealth()
		s.verifyOn("ABC", owner)
	})
}

// A, B and C cannot catch up from each other, however often they start.
func TestTwoNodesThatMissedARestoreBringTheirCommitsBack(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.blockCheckpoints()
		time.Sleep(witnessDelay)
		restoreDisks, restoreMonitors := s.copyDisks("ABC"), s.monitors.store.TakeSnapshot()
		s.commitAndCrash("ABD")
		owner := s.commitAndCrash("BCD")
		time.Sleep(witnessDelay)
		s.applyToMembers(memberLetters, (*nodeHost).cutPower)
		startMonitors := s.cutPower(nil)
		restoreDisks()
		restoreMonitors()
		startMonitors()
		for range 3 {
			s.restartMembers("ABC")
		}
		s.restartMembers("DE")
		s.applyToMembers("DE", s.requireConflict)
		s.requireRestoredMap()
		s.acceptRecognizedDisks()
		s.requireHealth()
		s.verifyOn("ABC", owner)
	})
}

// returnAfterRestarts returns an error unless E is refused. The other members restart before and after their restore.
func (s *scenario) returnAfterRestarts(lostRestartCount, laterRestartCount int) error {
	s.createStripes()
	absent, restoreServers := s.getMember('E'), s.copyServersWithoutE()
	s.databases = nil
	for range lostRestartCount {
		s.restartMembers("ABCD")
	}
	s.commitInNewProcess(lostValues)
	time.Sleep(witnessDelay)
	absent.cutPower()
	restoreServers()
	s.commitInNewProcess("N")
	for range laterRestartCount {
		s.restartMembers("ABCD")
	}
	time.Sleep(witnessDelay)
	return checkEqual(s.countRefusedStarts(absent) > 0, true)
}

// Both histories use the same map versions for different processes.
func TestNodeThatMissedARestoreIsRefusedAfterRestarts(t *testing.T) {
	for lostRestartCount := range 7 {
		for _, laterRestartCount := range []int{0, 7} {
			t.Run(fmt.Sprint(lostRestartCount, " lost, ", laterRestartCount, " later"), func(t *testing.T) {
				runScenario(t, func(s *scenario) {
					s.requireSuccess("refusal of E", s.returnAfterRestarts(lostRestartCount, laterRestartCount))
				})
			})
		}
	}
}

func TestManyRestartsHideNoRestore(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.requireSuccess("refusal of E", s.returnAfterRestarts(0, 32))
	})
}

// returnAfterPowerLosses returns an error unless E is refused. The monitors and the other members lose power before their snapshot and after their restore.
// E is down at the snapshot, and runs in the lost history.
func (s *scenario) returnAfterPowerLosses(earlierCount, laterCount int) error {
	cutPower := func(count int) {
		for range count {
			startMonitors := s.cutPower(nil)
			s.applyToMembers("ABCD", (*nodeHost).cutPower)
			startMonitors()
			s.restartMembers("ABCD")
		}
	}
	s.createStripes()
	absent := s.getMember('E')
	absent.cutPower()
	cutPower(earlierCount)
	restoreServers := s.copyServersWithoutE()
	s.restartMembers("E")
	s.databases = nil
	s.commitInNewProcess(lostValues)
	time.Sleep(witnessDelay)
	absent.cutPower()
	restoreServers()
	s.commitInNewProcess("N")
	cutPower(laterCount)
	return checkEqual(s.countRefusedStarts(absent) > 0, true)
}

func TestManyPowerLossesHideNoRestore(t *testing.T) {
	for _, counts := range [][2]int{{0, 30}, {3, 30}, {20, 11}, {4, 12}} {
		t.Run(fmt.Sprint(counts[0], " earlier, ", counts[1], " later"), func(t *testing.T) {
			runScenario(t, func(s *scenario) { s.requireSuccess("refusal of E", s.returnAfterPowerLosses(counts[0], counts[1])) })
		})
	}
}

func TestPowerLossesOnBothSidesHideNoRestore(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.requireSuccess("refusal of E", s.returnAfterPowerLosses(4, 12))
	})
}

func TestRefusedNodeKeepsItsCommitsForASecondRestore(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.blockCheckpoints()
		absent, restoreServers := s.getMember('E'), s.copyServersWithoutE()
		owner := s.commitAndCrash("CDE")
		time.Sleep(witnessDelay)
		absent.cutPower()
		restoreServers()
		databases := s.startOperator()
		defer databases.Close()
		other := s.requireOpen(databases, survivorDatabaseName)
		s.requireSuccess("commit", commitBlock(other, 'N'))
		_ = other.Close(s.ctx) // Its checkpoint is blocked.
		time.Sleep(witnessDelay)
		s.requireConflict(absent)

		restoreServers()
		s.requireRestoredMap()
		s.acceptRecognizedDisks()
		s.requireHealth()
		s.verifyOn("ABC", owner)
	})
}

func TestNodeThatMissedPowerLossesReturns(t *testing.T) {
	for _, isPaused := range []bool{false, true} {
		t.Run(fmt.Sprint("paused ", isPaused), func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.createStripes()
				s.databases = nil
				s.commitInNewProcess("abc")
				time.Sleep(witnessDelay)
				resume := s.pauseMember('E')
				if !isPaused {
					s.getMember('E').cutPower()
				}
				for range 10 {
					startMonitors := s.cutPower(nil)
					s.applyToMembers("ABCD", (*nodeHost).cutPower)
					startMonitors()
					s.restartMembers("ABCD")
					s.commitInNewProcess("d")
				}
				resume()
				s.requireEqual("refused starts", s.countRefusedStarts(s.getMember('E')), 0)
				s.waitForHealth(status.Healthy)
				s.requireStoredValue('d')
			})
		})
	}
}

// E reaches no monitor after its pause, so it keeps running.
func TestReadTransactionIgnoresAProcessThatMissedARestore(t *testing.T) {
	runScenarioWith(t, useLongLease, func(s *scenario) {
		s.testsTransportCheck = true
		survivor, other := s.startOperator(), s.startOperator()
		defer survivor.Close()
		defer other.Close()
		s.commitSecondBlock(other, 'a')
		restoreServers, unblock := s.copyServersWithoutE(), s.blockCheckpoints()
		owner := s.requireOpen(other, survivorDatabaseName)
		unblockAppends := s.blockMessages(selectTypes("AB", &wire.Append{})) // E must have the reader's last record.
		s.commitValues(owner, "0123456789")
		unblockAppends()
		reader, err := survivor.volumes.OpenReader(s.ctx, survivorDatabaseName)
		s.requireSuccess("open a reader", err)
		defer func() { s.requireSuccess("close the reader", reader.Close(s.ctx)) }()
		_, err = reader.BeginRead(s.ctx)
		s.requireSuccess("begin a read", err)
		_ = owner.Close(s.ctx) // Its checkpoint is blocked.
		time.Sleep(witnessDelay)
		resume := s.pauseMember('E')
		s.blockHeartbeats('E')
		// The pins on the replicas expire or are lost, so the read needs new ones.
		restoreServers()
		unblock()
		s.commitSecondBlock(other, 'n')
		resume()
		time.Sleep(10 * time.Second)

		// A and B answer late, so E is among the first three that answer.
		time.AfterFunc(100*time.Millisecond, s.network.AddFilter(func(message *simnet.Message) simnet.Action {
			if _, isPin := message.Request.(*wire.PinShard); !isPin && (message.Server == s.getMember('A').name || message.Server == s.getMember('B').name) {
				return simnet.Hold
			}
			return simnet.Deliver
		}))
		value, err := readSecondBlock(reader)
		if err == nil {
			s.requireEqual("second block", value, "a")
		}
		reader.EndRead()
		s.requireFirstByte(reader, 0)
	})
}

func listReturningNodeMutations() []mutation {
	return []mutation{
		{"refusal of a node that has missed a restore", harness.Patch{
			Path: "internal/monitor/history.go", Function: "checkPosition", Statement: "return nil",
		}, "TestNodeThatMissedARestoreIsRefused", "conflicts with the monitors"},
		{"history of a client's request", harness.Patch{
			Path: "internal/client/cluster/request.go", Function: "SendRequest", Statement: "view.endpoints[node-1].History = nil",
		}, "TestClientIgnoresReplicaOfAnotherHistory", "returns the lost value"},
		{"conflict between the histories of two nodes", harness.Patch{
			Path: "internal/protocol/placement/history.go", Function: "MergeHistory", Statement: "if !other.CoversPosition(h.GetPosition()) { return h, nil }",
		}, "TestPausedNodeAnswersNoClientAfterARestore", "have replaced this process"},
	}
}

// returnWithUnreportedCommits restores all servers but A, calls useCluster, and starts A.
// No tick and no report separates the snapshot from A's last writes, so its position is one that a power loss also gives.
func (s *scenario) returnWithUnreportedCommits(useCluster func()) (refusalCount int) {
	s.createStripes()
	return s.restoreWithoutA(useCluster)
}

// restoreWithoutA is returnWithUnreportedCommits for a database that need not exist.
func (s *scenario) restoreWithoutA(useCluster func()) (refusalCount int) {
	absent, restoreServers := s.getMember('A'), s.copyServers("BCDE")
	s.databases = nil
	s.commitInNewProcess("12L")
	absent.shutDownMachine()
	restoreServers()
	useCluster()
	// The peers' repair would copy A's shards before the end of its catch-up.
	time.AfterFunc(2*time.Second, s.blockMessages(selector{client: absent.name, types: []wire.Message{&wire.ListLocks{}}}))
	return s.countRefusedStarts(absent)
}

func (s *scenario) checkValueOn(letter rune, expected byte) error {
	databases := s.startOperatorAtMember(letter)
	defer databases.Close()
	return s.checkValueIn(databases, expected)
}

func TestReturningNodeReplacesNoLaterCommit(t *testing.T) {
	for _, laterValues := range []string{"N", "abN", "abcdN"} {
		runScenario(t, func(s *scenario) {
			refusalCount := s.returnWithUnreportedCommits(func() { s.commitInNewProcess(laterValues) })
			s.requireSuccess("value after A's return", s.checkValueOn('B', 'N'))
			s.requireEqual("A refuses one start after another", refusalCount > 10, true)
		})
	}
}

func TestReturningNodeBringsCommitsBackToUnchangedLog(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.requireEqual("refused starts", s.returnWithUnreportedCommits(func() {}), 0)
		s.requireSuccess("value after A's return", s.checkValueOn('A', 'L'))
	})
}

// Only the catch-ups that have followed the restore have found where the logs ended then.
func TestReturningNodeReplacesNoCommitAfterFurtherRestarts(t *testing.T) {
	const antiEntropyInterval = 3 * time.Second
	for _, counts := range [][2]int{{0, 1}, {0, 5}, {5, 1}} {
		t.Run(fmt.Sprint(counts[0], " earlier, ", counts[1], " later"), func(t *testing.T) {
			runScenarioWith(t, func(changed *settings) { changed.AntiEntropyInterval = antiEntropyInterval }, func(s *scenario) {
				restartRepeatedly := func(members string, count int) {
					for range count {
						s.restartMembers(members)
						time.Sleep(2 * antiEntropyInterval) // Each member has then made a pass over all its groups.
					}
				}
				s.createStripes()
				restartRepeatedly(memberLetters, counts[0])
				refusalCount := s.restoreWithoutA(func() {
					s.commitInNewProcess("N")
					restartRepeatedly("BCDE", counts[1])
				})
				s.requireSuccess("value after A's return", s.checkValueOnA())
				s.requireEqual("A refuses one start after another", refusalCount > 10, true)
				s.requireSuccess("value on the other members", s.checkValueOn('B', 'N'))
			})
		})
	}
}

// The other members list A's locks before A has compared them: in their own catch-ups, or in anti-entropy passes.
func TestMembersCopyNoLostCommitFromReturningNode(t *testing.T) {
	for _, restartedMembers := range []string{"", "BCDE"} {
		t.Run(fmt.Sprint(len(restartedMembers), " restarts"), func(t *testing.T) {
			runScenarioWith(t, func(changed *settings) {
				if restartedMembers == "" {
					changed.AntiEntropyInterval = 300 * time.Millisecond
				}
			}, func(s *scenario) {
				refusalCount := s.returnWithUnreportedCommits(func() {
					s.commitInNewProcess("N")
					s.applyToMembers(restartedMembers, (*nodeHost).cutPower)
					time.AfterFunc(500*time.Millisecond, func() { s.applyToMembers(restartedMembers, (*nodeHost).startProcess) })
					// A is then among the first sources that answer.
					time.AfterFunc(time.Second, s.blockMessages(selectTypes("D", &wire.ListLocks{})))
				})
				s.requireSuccess("value after A's return", s.checkValueOn('B', 'N'))
				s.requireEqual("A refuses one start after another", refusalCount > 10, true)
			})
		})
	}
}

// Both histories have created the database.
func TestReturningNodeReplacesNoDatabaseThatSnapshotsLack(t *testing.T) {
	for _, laterValues := range []string{"N", "abN", "abcdN"} {
		runScenario(t, func(s *scenario) {
			refusalCount := s.restoreWithoutA(func() { s.commitInNewProcess(laterValues) })
			s.requireSuccess("value after A's return", s.checkValueOn('B', 'N'))
			s.requireEqual("A refuses one start after another", refusalCount > 10, true)
		})
	}
}

func TestReturningNodeBringsBackDatabaseThatSnapshotsLack(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.requireEqual("refused starts", s.restoreWithoutA(func() {}), 0)
		s.requireSuccess("value after A's return", s.checkValueOn('A', 'L'))
	})
}

// The catch-ups after the restart find no database either, but nothing is lost. A purge needs every member, so A returns with an earlier disk.
func TestReturningNodeAcceptsNameThatWasDeletedAndCreatedAgain(t *testing.T) {
	for name, isPurged := range map[string]bool{"tombstone": false, "purged": true} {
		t.Run(name, func(t *testing.T) {
			runPurgeScenario(t, func(s *scenario) {
				s.createSecrets()
				if restoreDisk := s.copyDisks("A"); isPurged {
					s.deleteOn(memberLetters)
					s.waitForPurge()
					restoreDisk()
				} else {
					s.getMember('A').shutDownMachine()
					s.deleteOn(memberLetters)
				}
				s.restartMembers("BCDE")
				creator := s.recreateOn("BCDE", 2)
				s.requireEqual("refused starts", s.countRefusedStarts(s.getMember('A')), 0)
				s.verifyOn("ABC", creator)
			})
		})
	}
}
