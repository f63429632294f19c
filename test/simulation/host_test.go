package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// shareHost restarts the members on one host.
func (s *scenario) shareHost(members string) {
	for _, letter := range members {
		member := s.getMember(letter)
		member.killProcess()
		member.hostLabel = "shared"
		member.startProcess()
		s.requireHealth()
	}
}

// A's replica moves to D, on the same host. Only those two receive a checkpoint, and then their host is lost.
func TestRegressionCheckpointNeedsTwoHosts(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.shareHost("AD")
		s.createStripes()
		// The move cannot end while B and C do not compare their shards with those of their peers.
		unblockB := s.blockMessages(selector{client: s.getMember('B').name, types: []wire.Message{&wire.ListShards{}}})
		unblockC := s.blockMessages(selector{client: s.getMember('C').name, types: []wire.Message{&wire.ListShards{}}})
		s.sendDrain(s.getMember('A').id, false)
		time.Sleep(checkpointDelay)
		group := s.monitors.getMap().Groups[0]
		s.requireEqual("leaving replica", group.Leaving, s.getMember('A').id)
		s.requireEqual("its successor", group.Members[2].Node, s.getMember('D').id)

		owner := s.openOn(memberLetters)
		unblockWrites := s.blockMessages(selectTypes("BC", &wire.WriteShard{}))
		unblockRepair := s.blockMessages(selectTypes("", &wire.ReadChanges{}, &wire.ReadHint{}))
		owner.requireCommit(1, "not only on A and D")
		time.Sleep(checkpointDelay)
		owner.client.killProcess()
		s.restartOnDisk('A', nil)
		s.restartOnDisk('D', nil)
		for _, unblock := range []func(){unblockB, unblockC, unblockWrites, unblockRepair} {
			unblock()
		}
		s.requireHealth()
		s.verifyOn(memberLetters, owner)
	})
}

// A commit is on A, D and E. The host of A and D returns from a snapshot, and E answers their catch-ups late.
func TestRegressionRestartedHostCatchesUpFromOtherHosts(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.shareHost("AD")
		s.blockCheckpoints()
		owner := s.openOn("ADE")
		snapshots := map[rune]*memdisk.FileSystem{}
		for _, letter := range "AD" {
			snapshots[letter], _ = s.getMember(letter).snapshotDisk()
		}
		owner.requireCommit(0, "after the snapshot")
		owner.client.killProcess()
		time.AfterFunc(5*time.Second, s.blockMessages(selectTypes("E", &wire.ListLocks{})))
		for _, letter := range "AD" {
			s.restartOnDisk(letter, snapshots[letter])
		}
		s.requireHealth()
		s.verifyOn("ABD", owner)
	})
}
