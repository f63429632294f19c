package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
)

// The simulation cannot copy a process, so C keeps its state, and only gets the hypervisor's signal. It may then lack any commit, of
// which D and E have the other copies. It must neither vote nor take its watermark for a proof, because that was in the snapshot too.
func TestResumedMachineDoesNotVote(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.blockCheckpoints()
		time.Sleep(witnessDelay)
		owner := s.commitAndCrash("CDE")
		s.applyToMembers("DE", (*nodeHost).killProcess)
		s.getMember('C').generation.Add(1)
		s.requireFailedOpen(memberLetters, quorum.ErrUnavailable)
		time.Sleep(s.Lease)
		s.requireFailedOpen(memberLetters, quorum.ErrUnavailable)
		s.getMember('D').startProcess()
		s.verifyOn("ABC", owner)
	})
}
