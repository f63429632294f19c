package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// The owner verifies a restarted member. The members answer its probes before its first commit, and it gets their answers after that.
func TestFirstCommitDuringVerificationIsNoPurge(t *testing.T) {
	runScenarioWith(t, useLongLease, func(s *scenario) {
		creator := s.startLimitedClient(memberLetters)
		owner, err := creator.manager.Open(s.ctx, "created", quorum.OpenOptions{Creates: true, DefersCreation: true})
		s.requireSuccess("open", err)
		unblockRenewals := s.blockMessages(selectTypes("AB", &wire.Renew{}))
		releaseProbes, probeCount := s.addFilter(simnet.Hold, selector{client: creator.name, isReply: true, types: []wire.Message{&wire.Probe{}}})
		s.getMember('E').cutPower()
		s.getMember('E').startProcess()
		s.requireSuccess("wait for the verification", s.waitUntil(func() error { return checkEqual(probeCount.Load() >= int64(len(memberLetters)), true) }))
		s.commitValues(owner, "a")
		releaseProbes()
		unblockRenewals()
		time.Sleep(time.Second)
		s.commitValues(owner, "b")
		s.requireSuccess("close", owner.Close(s.ctx))
	})
}
