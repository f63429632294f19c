package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// A part of a checkpoint fills the window of each replica. Commits do not need those nodes' shard stores.
func TestRegressionLargeCommitPassesStalledCheckpoint(t *testing.T) {
	const blockCount, smallBlockCount = 300, 10
	runScenarioWith(t, func(changed *settings) { changed.Layout.ShardCount = 1 }, func(s *scenario) {
		_, partCount := s.addFilter(simnet.Drop, selectTypes("", &wire.WriteShard{}))
		owner := s.startClient("owner", volume.ComputeLimits(volume.DefaultMemoryBudget), s.random, func(*client) {}).requireSession(s.model)
		for firstBlock := 0; firstBlock < blockCount; firstBlock += smallBlockCount {
			s.requireSuccess("small commit", owner.fillBlocks(firstBlock, smallBlockCount, 'a'))
		}
		s.requireSuccess("start a checkpoint", s.waitUntil(func() error { return checkEqual(partCount.Load() > 0, true) }))
		start := time.Now()
		s.requireSuccess("large commit", owner.fillBlocks(0, blockCount, 'b'))
		s.requireAtMost("milliseconds of the large commit", time.Since(start).Milliseconds(), 100)
	})
}

// openDatabasesWithFailingBatches opens count databases in one process. Each has a large memtable, which all but the last cannot write.
func (s *scenario) openDatabasesWithFailingBatches(count int) []*session {
	sessions := s.openDatabases(count)
	s.network.AddFilter(func(message *simnet.Message) simnet.Action {
		if request, isPart := message.Request.(*wire.WriteShard); isPart && request.Name != sessions[count-1].model.name {
			return simnet.Reset
		}
		return simnet.Deliver
	})
	for _, owner := range sessions {
		s.requireSuccess("commit in chunks", owner.fillBlocks(0, chunkedBlockCount, 'c'))
	}
	return sessions
}

// Each failing batch keeps a slot for 10 s. A close waits only for those that have one already.
func TestRegressionClosePassesFailingBatches(t *testing.T) {
	runScenario(t, func(s *scenario) {
		sessions := s.openDatabasesWithFailingBatches(8)
		start := time.Now()
		s.requireSuccess("close", sessions[len(sessions)-1].closeSession())
		s.requireAtMost("seconds to close", int64(time.Since(start).Seconds()), 11)
	})
}

// Closes do not pass each other, so only the stall deadline bounds them.
func TestRegressionConcurrentFailingClosesHaveBoundedTime(t *testing.T) {
	runScenario(t, func(s *scenario) {
		sessions := s.openDatabasesWithFailingBatches(8)
		start := time.Now()
		var waits []func() error
		for _, owner := range sessions[:len(sessions)-1] {
			waits = append(waits, startOperation(owner.closeSession))
		}
		for _, waitForClose := range waits {
			s.requireError("close", waitForClose(), quorum.ErrUnavailable)
		}
		s.requireAtMost("seconds to close", int64(time.Since(start).Seconds()), 22)
		for _, owner := range sessions[:len(sessions)-1] {
			s.requireEqual("state after the close", s.startLimitedClient(memberLetters).requireSession(owner.model).state, owner.state)
		}
	})
}
