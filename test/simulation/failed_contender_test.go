package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// failContender lets the owner's lease expire, and a contender's barrier reach only the members that are not in blockedMembers.
func (s *scenario) failContender(owner *session, blockedMembers string) {
	defer s.blockMessages(selector{client: owner.client.name})()
	time.Sleep(s.Lease + time.Second)
	contender, barrierLSN := s.startLimitedClient(memberLetters), owner.volume.GetStatus().LSN+1
	s.blockMessages(selector{client: contender.name, members: blockedMembers, types: []wire.Message{&wire.Append{}}, minLSN: barrierLSN})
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
