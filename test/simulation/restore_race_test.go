package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// restoreEmptyMonitors calls interleave after restore-map has read the nodes, and before it sends the map.
func (s *scenario) restoreEmptyMonitors(interleave func()) {
	s.monitors.killProcesses()
	s.monitors.emptyStore()
	s.monitors.startProcesses()
	s.requireSuccess("restore the map", s.runRestoreMap(memberLetters, func(request wire.Message) error {
		interleave()
		time.Sleep(10 * time.Second)
		s.requireMonitorCommand("restore the map", request)
		return nil
	}))
	s.observer.forgetHistory()
	time.Sleep(20 * time.Second)
	s.requireEqual("number of conflicting nodes", len(s.listConflictingNodes()), 0)
	s.requireHealth()
}

// The replies have a timeline of the lost monitors that no node knows when restore-map asks.
func TestDelayedHeartbeatReplyCausesNoConflictWithRestoredMap(t *testing.T) {
	runScenario(t, func(s *scenario) {
		time.Sleep(witnessDelay)
		releaseReplies := s.network.AddFilter(func(message *simnet.Message) simnet.Action {
			if _, isHeartbeat := message.Request.(*wire.Heartbeat); isHeartbeat && message.Reply != nil {
				return simnet.Hold
			} else if _, isAudit := message.Request.(*wire.GetInventory); isAudit {
				return simnet.Hold
			}
			return simnet.Deliver
		})
		s.cutPower(nil)()
		time.Sleep(3 * time.Second)
		s.restoreEmptyMonitors(releaseReplies)
	})
}

// Every node has been registered at a later position than its disk has, and stores that with its catch-up.
func TestFirstWriteCausesNoConflictWithRestoredMap(t *testing.T) {
	runScenario(t, func(s *scenario) {
		time.Sleep(witnessDelay)
		unblockCatchUps := s.blockMessages(selectTypes("", &wire.ListLocks{}))
		s.cutPower(s.nodes[:s.NodeCount])()
		time.Sleep(2 * registrationDelay)
		s.restoreEmptyMonitors(unblockCatchUps)
	})
}
