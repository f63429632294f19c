package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// failContender lets the owner's lease expire, and a contender's barrier reach only the members that are not in blockedMembers.
func (s *scenario) failContender(owner *session, blockedMembers string) {
	s.failBarrier(owner, selector{members: blockedMembers})
}

// failBarrier is failContender for the requests or replies of the barrier that blocked selects.
func (s *scenario) failBarrier(owner *session, blocked selector) {
	defer s.blockMessages(selector{client: owner.client.name})()
	time.Sleep(s.Lease + time.Second)
	contender, barrierLSN := s.startLimitedClient(memberLetters), owner.volume.GetStatus().LSN+1
	blocked.client, blocked.types, blocked.minLSN = contender.name, []wire.Message{&wire.Append{}}, barrierLSN
	s.blockMessages(blocked)
	_, err := contender.openSession(s.model, quorum.OpenOptions{})
	s.requireError("the contender's open", err, quorum.ErrUnavailable)
	contender.killProcess()
}

func TestOwnerOutlivesBarrierOnMinority(t *testing.T) {
	for _, hasUnknownCommit := range []bool{false, true} {
		for _, blockedMembers := range []string{"BCDE", "ABCD", "CDE", "ABC"} {
			t.Run(fmt.Sprint(blockedMembers, " unknown commit ", hasUnknownCommit), func(t *testing.T) {
				runScenario(t, func(s *scenario) {
					owner := s.openOn(memberLetters)
					owner.requireCommit(0, "before")
					if hasUnknownCommit {
						s.failCommit(owner, memberLetters, 1)
					}
					s.failContender(owner, blockedMembers)
					if time.Sleep(2 * s.Lease); hasUnknownCommit {
						s.requireSettlement(owner, false)
					}
					owner.requireCommit(1, "after")
					owner.client.killProcess()
					s.verifyOn("ABE", owner)
				})
			})
		}
	}
}

// The owner hears one member with the barrier and two without, which is no proof that the successor's open has failed.
func TestOwnerFailsWithoutMajorityThatLacksBarrier(t *testing.T) {
	runScenario(t, func(s *scenario) {
		owner := s.openOn(memberLetters)
		owner.requireCommit(0, "before")
		unblock := s.blockMessages(selector{client: owner.client.name})
		time.Sleep(s.Lease + time.Second)
		s.openOn("ABC").client.killProcess()
		time.Sleep(2 * s.Lease)
		s.blockMessages(selector{client: owner.client.name, members: "AB"})
		unblock()
		s.requireError("the earlier owner's commit", owner.fillBlocks(1, 1, 'x'), quorum.ErrTakenOver)
	})
}

// Every member stores the contender's barrier, and no reply reaches the contender.
func TestKnownBugFailedOpenEndsOwnership(t *testing.T) {
	runScenario(t, func(s *scenario) {
		owner := s.openOn(memberLetters)
		owner.requireCommit(0, "before")
		s.failBarrier(owner, selector{isReply: true})
		time.Sleep(2 * s.Lease)
		err := owner.fillBlocks(1, 1, 'x')
		if err != nil {
			s.requireError("the owner's commit", err, quorum.ErrTakenOver)
		}
		knownbug.ExpectFailure(t, "a failed open whose barrier has a majority ends the ownership", err)
		owner.client.killProcess()
		s.verifyOn(memberLetters, owner)
	})
}
