package simulation

import (
	"sync/atomic"
	"testing"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// A, B and C have the chunks. The one that D asks first answers none of its reads from then on.
func TestCatchUpAsksSilentSourceForOneChunk(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.allowOnlyCatchUps()
		s.applyToMembers("DE", (*nodeHost).killProcess)
		owner := s.openOn("ABC")
		for _, value := range []byte("abcd") {
			s.requireSuccess("commit", owner.fillBlocks(0, chunkedBlockCount, value))
		}
		owner.client.killProcess()
		var silentServer atomic.Value
		var lostCount, deliveredCount atomic.Int64
		s.network.AddFilter(func(message *simnet.Message) simnet.Action {
			_, isChunkRead := message.Request.(*wire.ReadChunk)
			_, isLogRead := message.Request.(*wire.ReadLog)
			if !isChunkRead && (!isLogRead || silentServer.Load() != message.Server) || message.Reply != nil || message.Client != s.getMember('D').name {
				return simnet.Deliver
			}
			if silentServer.CompareAndSwap(nil, message.Server); silentServer.Load() == message.Server {
				lostCount.Add(1)
				return simnet.Drop
			}
			deliveredCount.Add(1)
			return simnet.Deliver
		})
		s.getMember('D').startProcess()
		s.waitForVote('D')
		s.requireEqual("several chunks were copied", deliveredCount.Load() > 2, true)
		s.requireEqual("requests to the silent source", lostCount.Load(), int64(1))
	})
}
