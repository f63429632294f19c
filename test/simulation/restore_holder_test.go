package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// copyCommitsBeforeComparison restores all servers but A, which has unreported commits up to the value L. The restored members store their
// log ends, restart, and copy A's log. A cannot compare its disk before compareDisk, which returns the number of its refused starts.
func (s *scenario) copyCommitsBeforeComparison(hasCheckpoint bool) (compareDisk func() int) {
	s.createStripes()
	holder, restoreServers := s.getMember('A'), s.copyServers("BCDE")
	s.databases = nil
	if hasCheckpoint {
		s.commitInNewProcess("12L")
		holder.shutDownMachine()
	} else {
		s.commitWithoutCheckpoint("12L", holder.shutDownMachine)
	}
	restoreServers()

	unblockHolder := s.blockMessages(selector{client: holder.name, types: []wire.Message{&wire.ListLocks{}}})
	unblockSource := s.blockMessages(selectTypes("D", &wire.ListLocks{})) // A is then a source of B, C and E.
	holder.startProcess()
	s.restartMembers("BCDE")
	unblockSource()
	return func() int {
		holder.mutex.Lock()
		holder.expectsRefusal = true
		holder.mutex.Unlock()
		unblockHolder()
		time.Sleep(time.Minute)
		holder.mutex.Lock()
		defer holder.mutex.Unlock()
		return holder.refusalCount
	}
}

// commitWithoutCheckpoint calls beforeClose after the commits, because the close waits for a timeout.
func (s *scenario) commitWithoutCheckpoint(values string, beforeClose func()) {
	defer s.blockCheckpoints()()
	databases := s.startOperator()
	defer databases.Close()
	owner := s.requireOpen(databases, s.model.name)
	s.commitValues(owner, values)
	beforeClose()
	_ = owner.Close(s.ctx) // Its checkpoint is blocked.
}

func TestReturningNodeAcceptsCopiesOfItsCommits(t *testing.T) {
	for _, hasCheckpoint := range []bool{false, true} {
		for _, laterValues := range []string{"", "abN"} {
			t.Run(fmt.Sprint("checkpoint ", hasCheckpoint, ", ", len(laterValues), " later commits"), func(t *testing.T) {
				runScenario(t, func(s *scenario) {
					compareDisk, expected := s.copyCommitsBeforeComparison(hasCheckpoint), byte('L')
					if laterValues != "" {
						s.commitWithoutCheckpoint(laterValues, func() {})
						expected = 'N'
					}
					s.requireEqual("refused starts", compareDisk(), 0)
					s.requireSuccess("value after A's return", s.checkValueOn('B', expected))
				})
			})
		}
	}
}

// The checkpoint trims the records that link the members' logs to that of A.
func TestKnownBugReturningNodeIsRefusedAfterCheckpointOfItsCommits(t *testing.T) {
	runScenario(t, func(s *scenario) {
		compareDisk := s.copyCommitsBeforeComparison(false)
		s.requireSuccess("value before A's comparison", s.checkValueOn('B', 'L'))
		s.commitInNewProcess("N")
		knownbug.ExpectFailure(t, "a returning node is refused although the group has its commits", checkEqual(compareDisk(), 0))
	})
}

// A has missed the restore. B starts on its snapshot, and then on its later disk, which alone has the second checkpoint.
// No application commits after the restore.
func TestKnownBugReturningNodeIsRefusedAfterLaterCheckpointOfSecondHolder(t *testing.T) {
	countRefusals := func(hasLaterCheckpoint bool) (refusalCount int) {
		runScenarioWith(t, func(changed *settings) { changed.AntiEntropyInterval = 3 * time.Second }, func(s *scenario) {
			s.createStripes()
			firstHolder, secondHolder, restoreServers := s.getMember('A'), s.getMember('B'), s.copyServers("BCDE")
			s.databases = nil
			unblockReports := s.blockMessages(selectTypes("", &wire.Heartbeat{})) // A witness would recognize the restored disks.
			s.commitInNewProcess("12L")
			time.Sleep(time.Millisecond) // The close has waited for only three members.
			if hasLaterCheckpoint {
				unblock := s.blockMessages(selectTypes("A", &wire.Acquire{}, &wire.Append{}, &wire.SetCheckpoint{}, &wire.Release{}))
				s.commitInNewProcess("L")
				time.Sleep(time.Millisecond)
				unblock()
			}
			firstHolder.cutPower()
			restoreLaterDisk := s.copyDisks("B")
			secondHolder.cutPower()
			unblockReports()
			restoreServers()
			secondHolder.cutPower()
			restoreLaterDisk()
			s.requireEqual("refused starts of B", s.countRefusedStarts(secondHolder), 0)
			s.requireSuccess("value before A's return", s.checkValueOn('B', 'L'))
			refusalCount = s.countRefusedStarts(firstHolder)
		})
		return refusalCount
	}
	require.Zero(t, countRefusals(false))
	knownbug.ExpectFailure(t, "a returning node is refused although the group has a checkpoint of its commits", checkEqual(countRefusals(true), 0))
}
