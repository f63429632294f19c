package simulation

import (
	"bytes"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/history"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// removeContent makes the database empty, as a bulk load requires.
func (s *session) removeContent() error {
	if len(s.content) == 0 {
		return nil
	}
	t := s.beginTransaction()
	defer t.actual.Rollback()
	if t.truncateContent(0); t.err != nil {
		return t.err
	}
	return s.commitState(history.Empty, nil, t.actual.Commit)
}

// stageBulkLoad writes the header of a new state into content, and stores that on the shards.
func (s *session) stageBulkLoad(content []byte) (commit func() error, err error) {
	state := s.model.addState(content)
	var load *volume.BulkLoad
	// A bulk load is a checkpoint, a record and the batches, so it gets the bound of P4 twice more.
	err = s.client.runOperation(s.model.name+": bulk load", 2*operationTimeout, func() (err error) {
		load, err = s.volume.StageBulkLoad(s.client.ctx, bytes.NewReader(content), int64(len(content)))
		return err
	})
	s.client.cluster.addCount("bulk loads", 1)
	return func() error { return s.commitState(state, content, load.Commit) }, err
}

func (s *session) requireBulkLoad() (commit func() error) {
	commit, err := s.stageBulkLoad(bytes.Repeat([]byte{'a'}, 8*blockSize))
	s.client.cluster.requireSuccess("bulk load", err)
	return commit
}

// A checkpoint at the intent would send empty batches with the bulk load's own version.
func TestRuleNoCheckpointRunsDuringBulkLoad(t *testing.T) {
	runScenario(t, func(s *scenario) {
		owner := s.openOn(memberLetters)
		commit := owner.requireBulkLoad()
		_, partCount := s.addFilter(simnet.Deliver, selectTypes("", &wire.WriteShard{}))
		time.Sleep(2 * time.Minute)
		s.requireEqual("number of parts after the bulk load", partCount.Load(), int64(0))
		s.requireSuccess("commit", commit())
		owner.client.killProcess()
		s.verifyOn(memberLetters, owner)
	})
}

// The records say that the database has always been empty, but the first owner writes to both shards.
func TestRuleTakeoverFencesBulkLoad(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.openFrozenOwner().requireBulkLoad()
		_, fenceCount := s.addFilter(simnet.Deliver, selectTypes("", &wire.FenceShard{}))
		s.openOn(memberLetters)
		s.requireEqual("number of fences", fenceCount.Load(), int64(2*placement.ReplicaCount))
	})
}

// A misses the bulk load, of which only the log knows. If it applied the next batch, it would claim a version whose blocks it lacks.
func TestRuleBulkLoadSetsShardVersions(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.blockRepair()
		owner := s.openOn(memberLetters)
		unblockA := s.blockMessages(selectTypes("A", &wire.WriteShard{}))
		commit := owner.requireBulkLoad()
		unblockA()
		unblock := s.blockCheckpoints()
		s.requireSuccess("commit", commit())
		owner.client.killProcess()
		s.verifyOn(memberLetters, owner)

		unblock()
		successor := s.openOn(memberLetters)
		successor.requireCommit(1, "after the bulk load")
		s.requireSuccess("close", successor.closeSession())
		s.requireEqual("A claims the checkpoint", s.checkShardVersions(s.model.name) == nil, false)
		s.verifyOn(memberLetters, successor)
	})
}

// The peers have the bulk load's version, so A must drop its damaged later one, although only the log knows of the bulk load.
func TestRegressionOwnerlessShardReturnsToLoad(t *testing.T) {
	runScenarioWith(t, foldImmediately, func(s *scenario) {
		owner := s.openOn(memberLetters)
		commit := owner.requireBulkLoad()
		s.blockMessages(selectTypes("", &wire.SetCheckpoint{}))
		s.requireSuccess("commit", commit())
		loaded := s.corruptNextBatch(owner)
		s.requireSuccess("repair", s.waitUntil(func() error {
			return s.checkStripesAt(s.model.name, wire.Checkpoint{ShardVersions: []uint64{2, 2}}, loaded)
		}))
	})
}

// The commit reaches one member. Whether the next owner sees it or not, a later one must agree.
func TestRuleUnknownBulkLoadIsWholeOrAbsent(t *testing.T) {
	for _, members := range []string{"ABC", "CDE"} {
		runScenario(t, func(s *scenario) {
			owner := s.openOn(memberLetters)
			commit := owner.requireBulkLoad()
			s.blockMessages(selector{client: owner.client.name, members: "BCDE", types: []wire.Message{&wire.Append{}}})
			s.requireError("commit on one member", commit(), quorum.ErrUnknownOutcome)
			_ = owner.closeSession() // It must not remove the blocks.
			successor := s.openOn(members)
			s.requireEqual("the bulk load is present on "+members, len(successor.content) > 0, members == "ABC")
			s.requireSuccess("close", successor.closeSession())
			s.verifyOn("ADE", successor)
		})
	}
}
