package simulation

import (
	"testing"
	"time"

	clientcluster "github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// An operation that began before the restore may name the added node, as the holder of a pin or a chunk.
func TestClientCanAddressANodeOfItsPreviousHistory(t *testing.T) {
	runScenario(t, func(s *scenario) {
		restoreServers, added := s.copyServers(memberLetters), s.nodes[s.NodeCount]
		added.startProcess()
		time.Sleep(registrationDelay)
		running := clientcluster.NewClient(clientcluster.Options{Network: s.admin, Clock: newSkewedClock(0).readTime, Seeds: s.monitors.endpoints, Seed: 1})
		defer running.AwaitBackground()
		defer running.CancelBackground()
		_, err := running.FetchMap(s.ctx)
		s.requireSuccess("fetch the map", err)
		added.cutPower()
		restoreServers()
		s.requireSuccess("change the history", s.waitUntil(func() error {
			running.PingNodes(running.GetView(), []placement.NodeID{1})
			return checkEqual(running.GetView().RestoreCount, uint32(1))
		}))
		err = running.PingNodes(running.GetView(), []placement.NodeID{added.id}).AwaitSuccesses(s.ctx, 1)
		s.requireEqual("the request fails", err != nil, true)
	})
}
