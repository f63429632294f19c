package simulation

import (
	"testing"
	"time"
)

// runElections appends more timelines than an announcement has.
func (s *scenario) runElections() {
	position := s.monitors.getMap().GetPosition()
	for index := range 10 {
		s.monitors.electLeader(index % monitorCount)
		s.monitors.deposeOldLeaders()
		time.Sleep(250 * time.Millisecond)
	}
	announcement := s.monitors.getMap().History.GetAnnouncement()
	s.requireEqual("an announcement covers the earlier position", announcement.CoversPosition(position), false)
}

func TestClientThatMissedManyElectionsCommits(t *testing.T) {
	runScenario(t, func(s *scenario) {
		databases := s.startOperator()
		defer databases.Close()
		s.commitAsNewOwner(databases, "a")
		position := databases.client.GetHistory().GetPosition()
		unblock := s.blockMessages(selector{client: "admin"})
		s.runElections()
		time.Sleep(2 * time.Second)
		s.monitors.killProcesses()
		s.requireEqual("timeline of the partitioned client", databases.client.GetHistory().GetPosition().TimelineID, position.TimelineID)
		unblock()
		s.commitAsNewOwner(databases, "b")
		s.requireStoredByte(databases, 'b')
	})
}

func TestNodesThatMissedManyElectionsVote(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.processes.Go(func() { s.auditHistories(s.ctx) })
		s.createStripes()
		paused := s.getMember('A').getProcess()
		paused.Pause()
		s.getMember('D').cutPower()
		s.runElections()
		owner := s.commitAndCrash("BCE")
		paused.Resume()
		s.getMember('D').startProcess()
		s.requireHealth()
		s.verifyOn("ADE", owner)
	})
}
