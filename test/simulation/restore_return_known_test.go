package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// checkStoredValue returns an error unless a new reader finds expected in the first byte of the database.
func (s *scenario) checkStoredValue(expected byte) error {
	databases := s.startOperator()
	defer databases.Close()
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
// The other members restart lostRestartCount times in the lost history.
func (s *scenario) restoreServersWhilePaused(absent rune, lostRestartCount int) (resume func()) {
	s.createStripes()
	members := strings.ReplaceAll(memberLetters, string(absent), "")
	restoreServers := s.copyServers(members)
	s.databases = nil
	for range lostRestartCount {
		s.restartMembers(members)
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

// A is a replica of the shards, and has their higher versions from the lost history.
func TestKnownBugRepairCopiesShardsOfALostHistory(t *testing.T) {
	runScenario(t, func(s *scenario) {
		resume := s.restoreServersWhilePaused('A', 0)
		startMonitors := s.cutPower(nil)
		resume()
		time.Sleep(time.Minute)
		startMonitors()
		absent := s.getMember('A')
		s.requireRefusedStarts(absent)
		absent.replaceDisk(nil)
		s.requireEqual("refused starts on an empty disk", s.countRefusedStarts(absent), 0)
		knownbug.ExpectFailure(t, "repair copies the shards of a node that has missed a restore", s.checkStoredValue('N'))
	})
}

// The empty disks of A and B leave two nodes that count as writers.
func TestKnownBugReplacedDisksHideCommitsAfterARestore(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.restoreServersWhilePaused('E', 0)
		absent := s.getMember('E')
		absent.cutPower()
		s.applyToMembers("AB", func(host *nodeHost) {
			host.replaceDisk(nil)
			s.requireEqual("refused starts on an empty disk", s.countRefusedStarts(host), 0)
		})
		s.requireStoredValue('N')
		knownbug.ExpectFailure(t, "replaced disks hide the commits since a restore", checkEqual(s.countRefusedStarts(absent) > 0, true))
	})
}

// The lost restarts give E a higher map version than the restored nodes have.
func TestKnownBugRestoredNodesInstallALostMap(t *testing.T) {
	runScenario(t, func(s *scenario) {
		resume := s.restoreServersWhilePaused('E', 12)
		s.applyToMembers("ABCD", func(host *nodeHost) {
			host.mutex.Lock()
			defer host.mutex.Unlock()
			host.allowsReplacedExit = true
		})
		s.cutPower(nil)
		resume()
		time.Sleep(10 * time.Second)
		exitCount := 0
		s.applyToMembers("ABCD", func(host *nodeHost) {
			host.mutex.Lock()
			defer host.mutex.Unlock()
			exitCount += host.refusalCount
		})
		knownbug.ExpectFailure(t, "restored nodes exit after they fetch the map of a lost history", checkEqual(exitCount, 0))
	})
}
