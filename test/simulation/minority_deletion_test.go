package simulation

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// openIfExists opens and closes the database, and reports whether it exists.
func (s *scenario) openIfExists(databases operator) bool {
	opened, err := databases.volumes.Open(s.ctx, survivorDatabaseName, quorum.OpenOptions{})
	if err == nil {
		s.requireSuccess("close", opened.Close(s.ctx))
	} else {
		s.requireError("open", err, quorum.ErrNotFound)
	}
	return err == nil
}

// Only A has the record of a deletion that has failed. A command that reports the database as deleted must make that final.
func TestCommandsAgreeWithNextOpenOnDeletionOfMinority(t *testing.T) {
	for name, reportsDatabase := range map[string]func(*scenario, operator) bool{
		"db list": func(s *scenario, databases operator) bool {
			summaries, _, err := databases.ListDatabases(s.ctx, survivorDatabaseName)
			s.requireSuccess("list", err)
			return len(summaries) > 0
		},
		"db info": func(s *scenario, databases operator) bool {
			_, err := databases.DescribeDatabase(s.ctx, survivorDatabaseName)
			if err != nil {
				s.requireError("describe", err, quorum.ErrNotFound)
			}
			return err == nil
		},
		"backup": func(s *scenario, databases operator) bool {
			states, err := databases.ListLockStates(s.ctx)
			s.requireSuccess("list", err)
			return new(wire.LockList{Locks: states}).FindState(survivorDatabaseName).Last.Exists
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				deleter, databases := s.startOperator(), s.startOperator()
				defer deleter.Close()
				defer databases.Close()
				s.commitAsNewOwner(deleter, "a")
				owner := s.requireOpen(deleter, survivorDatabaseName)
				unblock := s.blockMessages(selectTypes("BCDE", &wire.Append{}))
				s.requireError("delete", owner.Delete(s.ctx), quorum.ErrUnknownOutcome)
				deleter.client.Close()
				_ = owner.Close(s.ctx) // Its client has ended.
				unblock()
				time.Sleep(2 * s.Lease)

				unblock = s.blockMessages(selectTypes("DE", &wire.Probe{}, &wire.ListLocks{}))
				isReported := reportsDatabase(s, databases)
				unblock()
				s.getMember('A').killProcess()
				s.requireEqual("the command has reported the database", isReported, s.openIfExists(databases))
			})
		})
	}
}

// The opener has raised the epoch, and dies before it has decided the deletion. Its lease outlasts an operation's timeout.
func TestListWaitsForTheLeaseOfADeadOpener(t *testing.T) {
	runScenarioWith(t, func(changed *settings) { changed.Lease = 15 * time.Second }, func(s *scenario) {
		deleter, opener, databases := s.startOperator(), s.startOperator(), s.startOperator()
		defer deleter.Close()
		defer opener.Close()
		defer databases.Close()
		s.commitAsNewOwner(deleter, "a")
		owner := s.requireOpen(deleter, survivorDatabaseName)
		defer s.blockCheckpoints()()
		_ = owner.Delete(s.ctx) // It stores its record, but no checkpoint.
		deleter.client.Close()
		_ = owner.Close(s.ctx) // Its client has ended.
		unblock := s.blockMessages(selectTypes(memberLetters, &wire.Append{}, &wire.Release{}, &wire.ReadLog{}))
		time.Sleep(s.Lease + time.Second)
		ctx, cancel := context.WithTimeout(s.ctx, time.Second)
		defer cancel()
		_, err := opener.volumes.Open(ctx, survivorDatabaseName, quorum.OpenOptions{})
		s.requireEqual("the open has failed", err != nil, true)
		opener.client.Close()
		unblock()

		states, err := databases.ListLockStates(s.ctx)
		s.requireSuccess("list", err)
		s.requireEqual("the database exists", new(wire.LockList{Locks: states}).FindState(survivorDatabaseName).Last.Exists, false)
	})
}

// The new database has no checkpoint, and its last record is on two of the four members that answer. The other two have no space for it.
func TestListNeedsNoCopyOfARecordThatFollowsACreation(t *testing.T) {
	runScenario(t, func(s *scenario) {
		databases := s.startOperator()
		defer databases.Close()
		owner := s.openWithLargeRecords(s.model, memberLetters)
		owner.requireCommit(0, "created")
		s.fillDisksOfCDE()
		s.requireError("commit", owner.fillBlocks(0, oversizedBlockCount, 'l'), wire.StatusDiskFull)
		owner.client.killProcess()
		s.getMember('E').killProcess()
		time.Sleep(2 * s.Lease)
		summaries, _, err := databases.ListDatabases(s.ctx, s.model.name)
		s.requireSuccess("list", err)
		s.requireEqual("number of databases", len(summaries), 1)
		s.requireEqual("the last commit is reported as undecided", summaries[0].UndecidedCause != "", true)
		s.requireEqual("size", summaries[0].Size, uint64(8))
	})
}

// Only A has the last record, and the next open misses A.
func TestListShowsNoCommitThatTheNextOpenDiscards(t *testing.T) {
	for name, failCommit := range map[string]func(*scenario, operator){
		"growth": func(s *scenario, writer operator) {
			owner := s.requireOpen(writer, survivorDatabaseName)
			defer s.blockMessages(selectTypes("BCDE", &wire.Append{}))()
			s.requireError("commit", commitBlock(owner, 'a'), quorum.ErrUnknownOutcome)
			writer.client.Close()
			_ = owner.Close(s.ctx) // Its client has ended.
		},
		"creation": func(s *scenario, writer operator) {
			defer s.blockMessages(selectTypes("BCDE", &wire.Append{}))()
			defer s.blockMessages(selectTypes("", &wire.Release{}))() // The lease stays, as after a crash.
			ctx, cancel := context.WithTimeout(s.ctx, time.Second)
			defer cancel()
			_, err := writer.volumes.Open(ctx, survivorDatabaseName, quorum.OpenOptions{Creates: true})
			s.requireEqual("the open has failed", err != nil, true)
			writer.client.Close()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenarioWith(t, useLongLease, func(s *scenario) {
				writer, databases := s.startOperator(), s.startOperator()
				defer writer.Close()
				defer databases.Close()
				listSizes := func(blockedMembers string) string {
					defer s.blockMessages(selectTypes(blockedMembers, &wire.Probe{}, &wire.ListLocks{}))()
					summaries, _, err := databases.ListDatabases(s.ctx, survivorDatabaseName)
					s.requireSuccess("list", err)
					var sizes []uint64
					for _, summary := range summaries {
						sizes = append(sizes, summary.Size)
					}
					return fmt.Sprint(sizes)
				}
				failCommit(s, writer)
				sizes := listSizes("DE")
				s.getMember('A').killProcess()
				s.openIfExists(databases)
				s.requireEqual("sizes before the open", sizes, listSizes("A"))
			})
		})
	}
}
