package simulation

import (
	"testing"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// The deletion reaches only two members, which the next owner misses. They then answer every query, beside C.
func TestFailedDeleteHidesNoDatabase(t *testing.T) {
	for name, test := range map[string]struct{ ownerMembers, answeringMembers string }{"on A and B": {"CDE", "ABC"}, "on D and E": {"ABC", "CDE"}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.createStripes()
				s.blockCheckpoints()
				unblockAntiEntropy := s.blockMessages(selectTypes("", &wire.ListLocks{}))
				deleter := s.openOn(memberLetters)
				s.blockMessages(selector{client: deleter.client.name, members: test.ownerMembers, types: []wire.Message{&wire.Append{}}})
				s.requireError("delete", deleter.deleteDatabase(), quorum.ErrUnknownOutcome)
				deleter.client.killProcess()
				s.openOn(test.ownerMembers)
				unblockAntiEntropy()

				for range 20 {
					observer := s.startLimitedClient(test.answeringMembers)
					_, err := observer.quorumClient.DescribeDatabase(observer.ctx, s.model.name)
					s.requireSuccess("describe", err)
					states, err := observer.quorumClient.ListLockStates(observer.ctx)
					s.requireSuccess("list", err)
					s.requireEqual("the list has the database", len(states) == 1 && states[0].Last.Exists, true)
					observer.killProcess()
				}
			})
		})
	}
}

// No open has settled the deletion, which only A has. A takeover that misses A discards it.
func TestReaderIgnoresDeletionThatMajorityLacks(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.blockCheckpoints()
		s.blockMessages(selectTypes("", &wire.ListLocks{}))
		deleter := s.openOn(memberLetters)
		expected := deleter.state
		s.blockMessages(selector{client: deleter.client.name, members: "BCDE", types: []wire.Message{&wire.Append{}}})
		s.requireError("delete", deleter.deleteDatabase(), quorum.ErrUnknownOutcome)
		deleter.client.killProcess()
		for range 20 {
			s.requireRead(s.openFollowerOn(memberLetters, ""), expected)
		}
	})
}
