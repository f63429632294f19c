package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// silenceMember stops a node whose peers get no reset, as after the loss of its machine.
func (s *scenario) silenceMember(letter rune) {
	name := s.getMember(letter).name
	s.network.AddFilter(func(message *simnet.Message) simnet.Action {
		if message.Server == name || message.Client == name {
			return simnet.Drop
		}
		return simnet.Deliver
	})
}

// A and B are two of the three replicas of every shard. The time is simulated.
func TestTwoFailedReplicasStopADatabaseForAtMostFiveSeconds(t *testing.T) {
	const maxStopDuration = 5 * time.Second
	killMember := func(s *scenario, letter rune) { s.getMember(letter).killProcess() }
	for failure, failMember := range map[string]func(*scenario, rune){"killed": killMember, "silent": (*scenario).silenceMember} {
		for _, isOpen := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s, open=%t", failure, isOpen), func(t *testing.T) {
				runScenarioWith(t, func(changed *settings) {
					useLongLease(changed)
					changed.Timeouts.Promote, changed.Timeouts.Lost = servertiming.DefaultPromoteTimeout, servertiming.DefaultLostTimeout
				}, func(s *scenario) {
					s.createStripes()
					started := s.startLimitedClient(memberLetters)
					owner := started.requireSession(s.model)
					if !isOpen {
						s.requireSuccess("close", owner.closeSession())
					}
					failMember(s, 'A')
					failMember(s, 'B')
					start := time.Now()
					// The owner learns of the failure before its first read.
					if isOpen {
						owner.requireCommit(1, "before the read")
					} else {
						owner = started.requireSession(s.model)
					}
					s.requireSuccess("read", owner.verifyContent())
					owner.requireCommit(1, "after the read")
					t.Logf("the database has stopped for %v", time.Since(start))
					s.requireAtMost("milliseconds until a read and a commit", time.Since(start).Milliseconds(), maxStopDuration.Milliseconds())
					s.requireCheckpoints(owner, 'C')
					s.requireSuccess("close", owner.closeSession())
					s.verifyOn(memberLetters, owner)
				})
			})
		}
	}
}
