package simulation

import (
	"testing"
	"time"
)

// Only A has the lost commits, and its drain ends while it is down.
func TestCanceledDrainBringsNoLostCommitsBack(t *testing.T) {
	runScenarioWith(t, func(changed *settings) { changed.NodeCount = 6 }, func(s *scenario) {
		s.requireHealth()
		holder := s.getMember('A')
		_, restoreDisks := s.commitBeforeLoss("BCDE")
		holder.cutPower()
		s.startRestoredDisks("BCDE", restoreDisks)
		s.requireRecovery(s.createAbandonRequest("A"))
		s.drainMember('A')
		s.commitInNewProcess("N")
		s.sendDrain(holder.id, true)
		time.Sleep(registrationDelay)
		s.requireEqual("A is still drained", s.monitors.getMap().GetNode(holder.id).State.IsRemoved(), false)
		s.requireRefusedStarts(holder)
		s.requireStoredValue('N')
	})
}

// The disk of the stopped node might have the last copy of what the damaged database lacks.
func TestDrainGivesUpNoDiskWhileADatabaseIsDamaged(t *testing.T) {
	runScenarioWith(t, func(changed *settings) { changed.NodeCount = 6 }, func(s *scenario) {
		s.createStripes()
		s.blockRepair()
		s.loseLastCommits()
		s.waitForDamage()
		stopped := s.getMember('E')
		stopped.killProcess()
		s.drainMember('E')
		time.Sleep(time.Minute)
		s.requireEqual("refused starts", s.countRefusedStarts(stopped), 0)
		s.requireDamageUntilDelete(false)
		s.databases = nil
	})
}
