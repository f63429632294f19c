package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// A large map can take longer than the heartbeat's timeout every time that it is sent.
func TestRegressionLateHeartbeatReplyDeliversMap(t *testing.T) {
	runScenario(t, func(s *scenario) {
		member := s.getMember('A')
		heartbeats := selector{client: member.name, types: []wire.Message{&wire.Heartbeat{}}}
		replies := heartbeats
		replies.isReply = true
		releaseReplies, _ := s.addFilter(simnet.Hold, replies)
		s.restartOnDisk('A', nil)
		time.Sleep(4 * time.Second)
		unblockHeartbeats := s.blockMessages(heartbeats)
		time.Sleep(2 * time.Second)
		releaseReplies()
		time.Sleep(time.Second)
		s.requireEqual("the node has a map", member.getReport().MapVersion > 0, true)
		unblockHeartbeats()
		s.requireHealth()
	})
}
