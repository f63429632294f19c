package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// requireDecidedSummary returns the model's summary, which db list and db info must agree on.
func (s *scenario) requireDecidedSummary(databases operator) catalog.Summary {
	summaries, _, err := databases.ListDatabases(s.ctx, s.model.name)
	s.requireSuccess("list", err)
	s.requireEqual("number of databases", len(summaries), 1)
	s.requireEqual("cause of an undecided commit", summaries[0].UndecidedCause, "")
	details, err := databases.DescribeDatabase(s.ctx, s.model.name)
	s.requireSuccess("describe", err)
	s.requireEqual("LSN of db info", details.LSN, summaries[0].LSN)
	return summaries[0]
}

// A list of many busy databases must not transfer their logs.
func TestListConfirmsACommitWithoutReadingTheLog(t *testing.T) {
	for name, offset := range map[string]uint32{"home": homeOffset, "moved": firstOffset} {
		t.Run(name, func(t *testing.T) {
			runMoveScenario(t, func(s *moveScenario) {
				s.blockCheckpoints()
				owner := s.openOn(memberLetters)
				s.commitMove(owner, offset)
				databases := s.startOperator()
				defer databases.Close()
				s.blockMessages(selectTypes(memberLetters, &wire.ReadLog{}))
				owner.requireCommit(1, "first")
				firstLSN := s.requireDecidedSummary(databases).LSN
				owner.requireCommit(1, "second")
				s.requireEqual("LSN", s.requireDecidedSummary(databases).LSN, firstLSN+1)
			})
		})
	}
}

// The commit has moved the log, so the group that its position names does not have it.
func TestListShowsAMoveAsTheLastCommit(t *testing.T) {
	runMoveScenario(t, func(s *moveScenario) {
		s.blockCheckpoints()
		owner, databases := s.openMovedOwner(memberLetters), s.startOperator()
		defer databases.Close()
		firstLSN := s.requireDecidedSummary(databases).LSN
		s.commitMove(owner, secondOffset)
		s.requireEqual("LSN", s.requireDecidedSummary(databases).LSN, firstLSN+1)
	})
}

// An opener has raised the epoch above that of the last commit, and has died.
func TestListShowsTheLastCommitAfterAnAbandonedTakeover(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.blockCheckpoints()
		owner, databases := s.openOn(memberLetters), s.startOperator()
		defer databases.Close()
		owner.requireCommit(1, "acknowledged")
		expectedLSN := s.requireDecidedSummary(databases).LSN
		owner.client.killProcess()
		time.Sleep(2 * s.Lease)
		s.abandonTakeover("CDE", 0)
		s.requireEqual("LSN", s.requireDecidedSummary(databases).LSN, expectedLSN)
	})
}

// The last record is on A and B. C and D have no space for it, and E does not answer.
func TestKnownBugListOnFullDisksAwaitsUnresponsiveMember(t *testing.T) {
	runScenario(t, func(s *scenario) {
		databases := s.startOperator()
		defer databases.Close()
		owner := s.openWithLargeRecords(s.model, memberLetters)
		owner.requireCommit(0, "created")
		s.fillDisksOfCDE()
		s.requireError("commit", owner.fillBlocks(0, oversizedBlockCount, 'l'), wire.StatusDiskFull)
		owner.client.killProcess()
		time.Sleep(2 * s.Lease)
		s.getMember('E').getProcess().Pause()
		defer s.getMember('E').getProcess().Resume()
		start := time.Now()
		summaries, _, err := databases.ListDatabases(s.ctx, s.model.name)
		s.requireSuccess("list", err)
		s.requireEqual("number of databases", len(summaries), 1)
		knownbug.ExpectFailure(t, "a list on full disks waits for its timeout", checkEqual(time.Since(start) < timing.OperationTimeout/2, true))
	})
}
