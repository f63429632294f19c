package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// longLogRecordCount fills four requests for payloads.
const longLogRecordCount = 500

func (s *scenario) writeLongLog() *session {
	owner := s.startLargeClient("owner").requireSession(s.model)
	for range longLogRecordCount {
		owner.requireCommit(1, "value")
	}
	return owner
}

func TestContenderSpreadsLogReadsUntilExpiry(t *testing.T) {
	for name, injectFault := range map[string]func(*scenario){
		"no fault": func(*scenario) {},
		"new generation": func(s *scenario) {
			s.nodes[0].killProcess()
			s.nodes[0].startProcess()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenarioWith(t, useOverloadSettings, func(s *scenario) {
				owner := s.writeLongLog()
				owner.client.killProcess()
				earlyCount := s.sumMessages(countClientPayloads)
				_, acquisitionCount := s.addFilter(simnet.Deliver, selectTypes("", &wire.Acquire{}))
				lateCount := s.sumMessages(func(message *simnet.Message) int {
					return countClientPayloads(message) * int(min(acquisitionCount.Load(), 1))
				})
				wait := s.startContenders([]*session{owner}, quorum.OpenOptions{})
				for second := range s.Lease / time.Second {
					if second == 5 {
						injectFault(s)
					}
					time.Sleep(time.Second)
					s.requireAtMost("payloads in one second", earlyCount.Swap(0), longLogRecordCount*2/3)
				}
				s.requireSuccess("open", wait())
				s.requireAtMost("payloads after the expiry", lateCount.Load(), 0)
			})
		})
	}
}

// countClientPayloads omits the payloads that a node copies.
func countClientPayloads(message *simnet.Message) int {
	if request, isLogRead := message.Request.(*wire.ReadLog); isLogRead && request.Generation != 0 {
		return countPayloads(message)
	}
	return 0
}

func TestContenderNoticesReleaseWhileItReadsLog(t *testing.T) {
	runScenarioWith(t, useOverloadSettings, func(s *scenario) {
		owner := s.writeLongLog()
		s.blockMessages(selector{client: owner.client.name, types: []wire.Message{&wire.Renew{}}})
		payloadCount := s.sumMessages(countClientPayloads)
		wait := s.startContenders([]*session{owner}, quorum.OpenOptions{LockTimeout: new(time.Minute)})
		for payloadCount.Load() == 0 {
			time.Sleep(100 * time.Millisecond)
		}
		s.requireSuccess("close", owner.closeSession())
		start := time.Now()
		s.requireSuccess("open", wait())
		s.requireAtMost("milliseconds from the release to the open", time.Since(start).Milliseconds(), 500)
	})
}
