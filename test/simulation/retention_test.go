package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
)

// The owner stands for an agent that renews a lease after the last close, and releases it at the first heartbeat after the retention.
func TestOpenOutlastsTheRetentionOfAnAgent(t *testing.T) {
	runScenario(t, func(s *scenario) {
		owner, contender := s.openOn(memberLetters), s.startLimitedClient(memberLetters)
		owner.requireCommit(1, "before")
		waitForOpen := startOperation(func() error {
			_, err := contender.openSession(s.model, quorum.OpenOptions{})
			return err
		})
		time.Sleep(timing.RetentionPeriod * 5 / 4)
		s.requireSuccess("close", owner.closeSession())
		s.requireSuccess("open", waitForOpen())
	})
}
