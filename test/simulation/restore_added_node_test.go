package simulation

import (
	"testing"
	"time"

	clientcluster "github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/lease"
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

// The restored cluster has a lower map version than the client, so only the history in the reply shows the restore.
func TestPingDetectsAnotherHistoryWithALowerMapVersion(t *testing.T) {
	runScenario(t, func(s *scenario) {
		restoreServers := s.copyServers(memberLetters)
		for range 6 {
			s.applyToMembers("A", (*nodeHost).cutPower)
			s.applyToMembers("A", (*nodeHost).startProcess)
			time.Sleep(registrationDelay)
		}
		running := clientcluster.NewClient(clientcluster.Options{Network: s.admin, Clock: newSkewedClock(0).readTime, Seeds: s.monitors.endpoints, Seed: 1})
		defer running.AwaitBackground()
		defer running.CancelBackground()
		_, err := running.FetchMap(s.ctx)
		s.requireSuccess("fetch the map", err)
		lostView := running.GetView()
		restoreServers()
		pinged := []placement.NodeID{s.getMember('B').id}
		s.requireEqual("the ping fails", running.PingNodes(lostView, pinged).AwaitSuccesses(s.ctx, 1) != nil, true)
		s.requireSuccess("change the history", s.waitUntil(func() error { return checkEqual(running.GetView().RestoreCount, uint32(1)) }))
		s.requireEqual("the restored map has a lower version", running.GetView().Version < lostView.Version, true)
		s.requireSuccess("ping in the restored history", running.PingNodes(running.GetView(), pinged).AwaitSuccesses(s.ctx, 1))
	})
}

// The owner gives the same cause whether its client or its own check of the log finds the restore first.
func TestOwnerReportsARestoreThatItsClientHasFound(t *testing.T) {
	runSurvivorScenarios(t, func(s *scenario, survivor, _ operator) {
		restoreServers := s.copyAllServers()
		s.cutPower(s.nodes[:s.NodeCount])()
		s.requireHealth()
		owner := s.requireOpen(survivor, survivorDatabaseName)
		s.commitValues(owner, "a")
		restoreServers()
		s.requireSuccess("change the history", s.waitUntil(func() error {
			fetched, err := survivor.client.FetchMap(s.ctx)
			if err != nil {
				return err
			}
			return checkEqual(fetched.RestoreCount, uint32(1))
		}))
		s.requireLostOwnership(owner, lease.ErrHistoryLost)
	})
}

// No restored map has the address of the added node, which has the longest history.
func TestRestoreMapAsksANodeThatWasAddedAfterTheSnapshots(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		time.Sleep(witnessDelay)
		restoreDisks, restoreMonitors, added := s.copyDisks(memberLetters), s.monitors.store.TakeSnapshot(), s.nodes[s.NodeCount]
		added.startProcess()
		time.Sleep(registrationDelay)
		s.drainMember('A')
		startMonitors := s.cutPower(nil)
		added.cutPower()
		restoreDisks()
		restoreMonitors()
		s.observer.forgetHistory()
		startMonitors()
		added.startProcess()
		s.applyToMembers(memberLetters, (*nodeHost).startProcess)
		time.Sleep(registrationDelay)
		s.requireRestoredMap()
		s.requireEqual("conflicting nodes", len(s.listConflictingNodes()), 0)
		s.requireEqual("the added node is up", s.monitors.getMap().GetNode(added.id).IsUp, true)
	})
}
