package simulation

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

var restoreCountFlag = flag.Uint64("restores", 40, "the number of runs of TestRandomRestores")

// The times from a commit until the monitors, and the witnesses, have stored the position of a quiet node's disk.
const (
	monitorDelay = 100 * time.Millisecond
	witnessDelay = 2 * time.Second
)

// checkOldDisks fails the run if saved is the first map to call a disk old that has never lost a flushed write.
func (c *cluster) checkOldDisks(saved *placement.Map) {
	for _, row := range saved.Nodes {
		if host := c.getNode(row.ID); row.OldDisk.Version == saved.Version {
			c.addCount("recognized old disks", 1)
			host.changeDisk(func(*memdisk.FileSystem) {
				if host.damageTime.IsZero() {
					c.reportFailure("%s has reported its intact disk as old", host.name)
				}
			})
		}
	}
}

// copyDisks returns a function that stops the members and gives them their present disks again.
func (s *scenario) copyDisks(members string) (restoreDisks func()) {
	snapshots := map[rune]*memdisk.FileSystem{}
	for _, letter := range members {
		snapshots[letter], _ = s.getMember(letter).snapshotDisk()
	}
	return func() {
		for _, letter := range members {
			s.getMember(letter).replaceDisk(snapshots[letter])
		}
	}
}

func (s *scenario) applyToMembers(members string, action func(*nodeHost)) {
	for _, letter := range members {
		action(s.getMember(letter))
	}
}

// commitAndCrash leaves commits in the logs of members alone. Checkpoints must be blocked.
func (s *scenario) commitAndCrash(members string) *session {
	owner := s.openOn(members)
	for block := range 5 {
		owner.requireCommit(block, "after the snapshot")
	}
	owner.client.killProcess()
	return owner
}

func (s *scenario) requireMonitorCommand(description string, request wire.Message) {
	s.requireSuccess(description, s.waitUntil(func() (err error) {
		for _, endpoint := range s.monitors.endpoints {
			if _, err = transport.Call(s.ctx, s.admin, endpoint, transport.ClassControl, request); err == nil {
				break
			}
		}
		return err
	}))
}

// Only A, B and C have the commits. A and B return with old disks while C is down.
func TestPromiseTwoOldDisksHideNoCommit(t *testing.T) {
	for _, test := range []struct {
		name  string
		delay time.Duration
		// prepareStart runs while A, B and C are stopped.
		prepareStart func(s *scenario, restoreMonitors func())
	}{
		{"running monitors", monitorDelay, func(*scenario, func()) {}},
		{"power loss", monitorDelay, func(s *scenario, _ func()) { s.cutPower([]*nodeHost{s.getMember('D'), s.getMember('E')})() }},
		{"restored monitors", witnessDelay, func(s *scenario, restoreMonitors func()) {
			defer s.cutPower(nil)()
			restoreMonitors()
		}},
		{"restored monitors and late witnesses", witnessDelay, func(s *scenario, restoreMonitors func()) {
			defer s.cutPower([]*nodeHost{s.getMember('D'), s.getMember('E')})()
			restoreMonitors()
			s.monitors.startProcesses()
			s.applyToMembers("AB", (*nodeHost).startProcess)
			time.Sleep(20 * time.Second)
			// The witnesses then answer the catch-ups of A and B before any monitor can warn those.
			s.applyToMembers("AB", func(host *nodeHost) {
				time.AfterFunc(10*time.Second, s.blockMessages(selector{client: host.name, types: []wire.Message{&wire.Heartbeat{}}, isReply: true}))
			})
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.createStripes()
				s.blockCheckpoints()
				restoreDisks, restoreMonitors := s.copyDisks("AB"), s.monitors.store.TakeSnapshot()
				owner := s.commitAndCrash("ABC")
				time.Sleep(test.delay)
				s.getMember('C').killProcess()
				restoreDisks()
				test.prepareStart(s, restoreMonitors)
				s.applyToMembers("AB", (*nodeHost).startProcess)
				s.requireFailedOpen(memberLetters, quorum.ErrUnavailable)
				if test.delay == witnessDelay {
					// The witnesses have stored ticks that the monitors have lost.
					s.requireEqual("D conflicts with the monitors", s.isConflicting(s.getMember('D')), true)
					s.requireRestoredMap()
					s.requireFailedOpen(memberLetters, quorum.ErrUnavailable)
				}
				s.cutPower([]*nodeHost{s.getMember('A'), s.getMember('B')})()
				s.requireFailedOpen(memberLetters, quorum.ErrUnavailable)

				s.getMember('C').startProcess()
				s.requireHealth()
				s.verifyOn("ABD", owner)
				// A and B are sources again.
				s.applyToMembers("CD", (*nodeHost).killProcess)
				s.restartOnDisk('D', nil)
				s.verifyOn("ABD", owner)
			})
		})
	}
}

// Of the restored disks, only that of E has the commits.
func TestPromiseOldDisksWaitForOperator(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.blockCheckpoints()
		restoreOlderDisks := s.copyDisks("ABCD")
		owner := s.commitAndCrash("CDE")
		restoreNewerDisk := s.copyDisks("E")
		s.cutPower(s.nodes[:s.NodeCount])()
		s.requireHealth()
		time.Sleep(monitorDelay)
		restoreOlderDisks()
		restoreNewerDisk()
		s.applyToMembers(memberLetters, (*nodeHost).startProcess)
		s.requireFailedOpen(memberLetters, quorum.ErrUnavailable)

		unblock := s.blockMessages(selectTypes("E", &wire.ListLocks{}))
		waitForRecovery := s.startRecovery(s.createAcceptRequest(memberLetters))
		s.requireFailedOpen("ABC", quorum.ErrUnavailable)
		unblock()
		s.requireSuccess("recovery", waitForRecovery())
		s.requireHealth()
		s.verifyOn("ABC", owner)
		s.cutPower(s.nodes[:s.NodeCount])()
		s.requireHealth()
	})
}

// Any members, and sometimes the monitors, return to random earlier states and start in a random order.
// The history and the model then fail an open or a read that succeeds without every commit.
func TestRandomRestores(t *testing.T) {
	for seed := range *restoreCountFlag {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := generator{rand.New(rand.NewPCG(*firstSeedFlag, seed))}
			changeSettings := func(changed *settings) { changed.NodeCount = drawElement(random, 3, 4, 5, 5) }
			runScenarioWith(t, changeSettings, func(s *scenario) { s.restoreAtRandom(random) })
		})
	}
}

func (s *scenario) drawMembers(random generator, count int) string {
	var members strings.Builder
	for _, index := range random.Perm(s.NodeCount)[:count] {
		members.WriteByte(memberLetters[index])
	}
	return members.String()
}

func (s *scenario) restoreAtRandom(random generator) {
	s.createStripes()
	oldMembers := s.drawMembers(random, 1+random.IntN(s.NodeCount))
	restoreMonitors := s.monitors.store.TakeSnapshot()
	var restores []func()
	var owner *session
	for _, letter := range oldMembers {
		restores = append(restores, s.copyDisks(string(letter)))
		if len(restores) < len(oldMembers) && random.drawBool(0.5) {
			continue
		}
		owner = s.openOn(s.drawMembers(random, placement.ReplicaCount))
		s.requireSuccess("commit", owner.fillBlocks(random.IntN(8), drawElement(random, 1, 8, 300), byte(letter)))
		if random.drawBool(0.3) {
			s.requireSuccess("close", owner.closeSession())
		}
		owner.client.killProcess()
		time.Sleep(witnessDelay)
	}
	s.applyToMembers(s.drawMembers(random, random.IntN(s.NodeCount+1)), (*nodeHost).cutPower)
	for _, restoreDisk := range restores {
		restoreDisk()
	}
	// After a restore of the monitors only a member with a current disk can tell, so one must start before any catch-up can end.
	// TestKnownBugRestoreBesideStoppedWitnessHidesCommits has the other order.
	startOrder := s.drawMembers(random, s.NodeCount)
	if strings.Trim(startOrder[:1+placement.CountCatchUpSources(s.NodeCount)], oldMembers) != "" && random.drawBool(0.5) {
		startMonitors := s.cutPower(nil)
		restoreMonitors()
		startMonitors()
	}
	for _, letter := range startOrder {
		s.getMember(letter).startProcess()
		s.verifyIfAvailable("state after the restore of "+oldMembers, owner)
	}
}
