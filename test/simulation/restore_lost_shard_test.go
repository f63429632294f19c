package simulation

import (
	"bytes"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// listMembersWithBytes returns the letters of the members that have pattern anywhere in a file, freed log entries included.
func (s *scenario) listMembersWithBytes(pattern []byte) (members string) {
	for _, letter := range memberLetters {
		fileSystem, _ := s.getMember(letter).snapshotDisk()
		if len(fileSystem.FindFiles(pattern)) > 0 {
			members += string(letter)
		}
	}
	return members
}

// E misses the restore. It has the checkpoint of the commit, but neither its record nor a replica of its shard.
func TestKnownBugKeepingTheEarlierCommitsDamagesADatabase(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		restoreServers := s.copyServersWithoutE()
		s.databases = nil
		unblockAppends := s.blockMessages(selectTypes("DE", &wire.Append{}))
		unblockCheckpoints := s.blockMessages(selectTypes("AB", &wire.SetCheckpoint{}))
		unblockCatchUps := s.blockCatchUps()
		s.commitInNewProcess("L")
		time.Sleep(witnessDelay)
		changedBytes := bytes.Repeat([]byte("L"), 64)
		s.requireEqual("members with the change before the restore", s.listMembersWithBytes(changedBytes), "ABC")
		s.getMember('E').cutPower()
		unblockAppends()
		unblockCheckpoints()
		unblockCatchUps()
		restoreServers()
		s.requireConflict(s.getMember('E'))
		restoreServers()
		s.requireRestoredMap()
		s.acceptRecognizedDisks()
		s.waitForDamage()

		s.requireEqual("members with the change after the restore", s.listMembersWithBytes(changedBytes), "")
		databases := s.startOperator()
		defer databases.Close()
		s.requireDamages("damage", databases, catalog.Damage{Name: s.model.name, LostShards: []int{0}})
		s.requireEqual("a read of the snapshots' value fails", s.checkValueIn(databases, 'x') != nil, true)
		knownbug.ExpectFailure(t, "restore-map cannot keep a commit whose shard only restored nodes have", s.checkValueIn(databases, 'L'))
	})
}
