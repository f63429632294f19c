package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// failCommit makes a commit of blockCount blocks that reaches every member except blockedMembers.
func (s *scenario) failCommit(owner *session, blockedMembers string, blockCount int) {
	defer s.blockMessages(selector{client: owner.client.name, members: blockedMembers, types: []wire.Message{&wire.Append{}}})()
	s.requireError("commit without a quorum", owner.fillBlocks(1, blockCount, 'u'), quorum.ErrUnknownOutcome)
}

func (s *scenario) requireSettlement(owner *session, expectsStored bool) {
	isStored, err := owner.settleCommit()
	s.requireSuccess("settle", err)
	s.requireEqual("the commit is stored", isStored, expectsStored)
	s.requireSuccess("read after the settlement", owner.verifyContent())
}

// Only A has the commit. The next owner reads the majority that would suggest the opposite outcome.
func TestSettledOutcomeIsFinal(t *testing.T) {
	for _, blockCount := range []int{1, 40} {
		for index, members := range []struct{ silent, next string }{{"DE", "BDE"}, {"AB", "ABC"}} {
			t.Run(fmt.Sprintf("%d blocks without %s", blockCount, members.silent), func(t *testing.T) {
				runScenario(t, func(s *scenario) {
					s.createStripes()
					owner := s.openOn(memberLetters)
					s.requireSuccess("fill the cache", owner.verifyContent())
					s.blockCheckpoints()
					s.failCommit(owner, "BCDE", blockCount)
					s.requireError("commit before the settlement", owner.fillBlocks(0, 1, 'r'), quorum.ErrUnavailable)
					s.blockMessages(selector{client: owner.client.name, members: members.silent, types: []wire.Message{&wire.Acquire{}, &wire.Append{}}})
					s.blockMessages(selector{client: owner.client.name, types: []wire.Message{&wire.Append{}}, minLSN: owner.volume.GetStatus().LSN + 2})
					s.requireSettlement(owner, index == 0)
					owner.client.killProcess()
					s.verifyOn(members.next, owner)
				})
			})
		}
	}
}

// The first attempt leaves a barrier on E, beside the commit on A. The second must not take either for another owner's record.
func TestSettlementContinuesAfterFailedAttempt(t *testing.T) {
	runScenario(t, func(s *scenario) {
		owner := s.openOn(memberLetters)
		s.failCommit(owner, "BCDE", 1)
		unblockGrants, unblockRecords := s.blockMessages(selectTypes("A", &wire.Acquire{})), s.blockMessages(selectTypes("ABCD", &wire.Append{}))
		_, err := owner.settleCommit()
		s.requireError("settlement without a quorum", err, quorum.ErrUnavailable)
		unblockGrants()
		unblockRecords()
		s.blockMessages(selector{client: owner.client.name, members: "CD", types: []wire.Message{&wire.Acquire{}}})
		s.requireSettlement(owner, false)
		owner.requireCommit(1, "after")
		owner.client.killProcess()
		s.verifyOn(memberLetters, owner)
	})
}

func TestSettlementFailsAfterAnotherOpen(t *testing.T) {
	for _, isSuccessorClosed := range []bool{false, true} {
		t.Run(fmt.Sprint("closed ", isSuccessorClosed), func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				owner := s.openOn(memberLetters)
				s.failCommit(owner, "BCDE", 1)
				if successor := s.openOn(memberLetters); isSuccessorClosed {
					s.requireSuccess("close", successor.closeSession())
				}
				_, err := owner.settleCommit()
				s.requireError("settlement after another owner's open", err, quorum.ErrTakenOver)
				s.requireError("lease check", owner.checkLease(), quorum.ErrFailed)
			})
		})
	}
}

func TestSettlementsOfProcessShareOneRetryRate(t *testing.T) {
	const databaseCount = 133
	runScenarioWith(t, useLongLease, func(s *scenario) {
		process := s.startLimitedClient(memberLetters)
		var owners []*session
		for index := range databaseCount {
			owners = append(owners, process.requireSession(s.addDatabase(fmt.Sprint("tenant-", index))))
		}
		// runOnAll returns the number of requests for each database.
		runOnAll := func(expected error, operation func(*session) error) int64 {
			stopCounting, requestCount := s.addFilter(simnet.Deliver, selector{client: process.name})
			defer stopCounting()
			if expected != nil {
				defer s.blockMessages(selector{client: process.name, isReply: true})()
			}
			var waits []func() error
			for _, owner := range owners {
				waits = append(waits, startOperation(func() error { return operation(owner) }))
			}
			for _, wait := range waits {
				if err := wait(); !errors.Is(err, expected) {
					s.requireEqual("result", err, expected)
				}
			}
			return requestCount.Load() / databaseCount
		}
		settleCommit := func(owner *session) error {
			_, err := owner.settleCommit()
			return err
		}
		runOnAll(quorum.ErrUnknownOutcome, func(owner *session) error { return owner.fillBlocks(0, 1, 'u') })
		outageCount := runOnAll(quorum.ErrUnavailable, settleCommit)
		start := time.Now()
		recoveryCount := runOnAll(nil, settleCommit)
		t.Logf("requests for each database: %d in 10 s of outage, and %d to recover in %v", outageCount, recoveryCount, time.Since(start))
		s.requireEqual("requests above 80 for each database in the outage", max(outageCount-80, 0), int64(0))
		s.requireEqual("requests above 40 for each database in the recovery", max(recoveryCount-40, 0), int64(0))
	})
}
