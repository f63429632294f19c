package simulation

import (
	"testing"
	"time"
)

func TestCheckListsABlockThatEveryReplicaHasLost(t *testing.T) {
	for members, expectedCount := range map[string]int{"AB": 0, "ABC": 1} {
		t.Run(members, func(t *testing.T) {
			runScenarioWith(t, foldImmediately, func(s *scenario) {
				s.createFoldedStripes()
				s.databases = nil
				s.applyToMembers(members, (*nodeHost).killProcess)
				s.applyToMembers(members, func(host *nodeHost) { host.changeDisk(s.corruptLastBlocks) })
				s.applyToMembers(members, (*nodeHost).startProcess)
				time.Sleep(time.Minute)
				s.requireEqual("damaged databases in the status", s.requireStatus().DamagedDatabaseCount, expectedCount)
				databases := s.startOperator()
				defer databases.Close()
				damages, err := databases.FindDamage(s.ctx)
				s.requireSuccess("check", err)
				s.requireEqual("damaged databases in the check", len(damages), expectedCount)
			})
		})
	}
}
