package simulation

import (
	"testing"
	"time"
)

func (s *scenario) replaceEveryReplica() {
	s.nodes[s.NodeCount].startProcess()
	for _, letter := range "ABC" {
		s.drainMember(letter)
	}
	time.Sleep(time.Minute)
}

func TestRegressionReadTransactionSurvivesMoveOfEveryReplica(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		reader, owner := s.openFollowerOn(memberLetters, ""), s.openOn(memberLetters)
		expected := owner.state
		s.requireSuccess("begin a read", reader.beginRead())
		s.requireSuccess("commit", owner.fillBlocks(0, 8, 'n'))
		s.requireSuccess("close", owner.closeSession())
		s.replaceEveryReplica()
		s.requireEqual("state of the read", reader.requireState(), expected)
		s.requireHealth()
	})
}

// The reader's pins would otherwise last as long as its transactions follow each other.
func TestBusyReaderKeepsNoShardOnFormerReplica(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		reader, waitForMove := s.openFollowerOn(memberLetters, ""), startOperation(func() error {
			s.replaceEveryReplica()
			return nil
		})
		for start := time.Now(); time.Since(start) < 2*time.Minute; time.Sleep(s.Lease / 10) {
			s.requireSuccess("begin a read", reader.beginRead())
			reader.requireState()
		}
		s.requireEqual("stored groups of A", s.getMember('A').getReport().StoredGroupCount, uint32(0))
		s.requireSuccess("move", waitForMove())
	})
}
