package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// isConflicting reports whether the leading monitor names host as a node of another history.
func (s *scenario) isConflicting(host *nodeHost) bool {
	return slices.Contains(s.listConflictingNodes(), host.id)
}

// requireConflict starts host, and requires that the monitors refuse it.
func (s *scenario) requireConflict(host *nodeHost) {
	host.startProcess()
	time.Sleep(20 * time.Second)
	s.requireEqual(host.name+" conflicts with the monitors", s.isConflicting(host), true)
	s.requireEqual(host.name+" is up", s.monitors.getMap().GetNode(host.id).IsUp, false)
}

// runRestoreMap is `picket monitor restore-map --force` with a configuration that lists the members in seeds.
func (s *scenario) runRestoreMap(seeds string, callLeader func(wire.Message) error) error {
	var endpoints []transport.Endpoint
	s.applyToMembers(seeds, func(host *nodeHost) { endpoints = append(endpoints, host.getEndpoint()) })
	_, err := status.RestoreMap(s.ctx, s.auditor, endpoints, s.monitors.endpoints, true, callLeader)
	return err
}

// checkRestoreMap returns the error with which restore-map would refuse.
func (s *scenario) checkRestoreMap(seeds string) error {
	return s.runRestoreMap(seeds, func(wire.Message) error { return nil })
}

func (s *scenario) requireRestoredMap() {
	s.requireSuccess("restore the map", s.runRestoreMap(memberLetters, func(request wire.Message) error {
		s.requireMonitorCommand("restore the map", request)
		return nil
	}))
	s.observer.forgetHistory()
	time.Sleep(20 * time.Second)
}

// collectStatusFrom is `picket status` with a configuration that lists the member seed.
func (s *scenario) collectStatusFrom(seed rune) *status.Cluster {
	client := &config.Client{Nodes: []string{s.getMember(seed).name}}
	for _, endpoint := range s.monitors.endpoints {
		client.Monitors = append(client.Monitors, endpoint.Address)
	}
	current, err := status.Collect(s.ctx, s.auditor, client)
	s.requireSuccess("collect the status", err)
	return current
}

// Before its first heartbeat, a restored leader looks like a deposed one, whose nodes must not be emptied.
func TestStatusNamesOnlyConflictsThatTheLeaderHasConfirmed(t *testing.T) {
	runScenario(t, func(s *scenario) {
		requireObsoleteLeader := func(conflictCount int) {
			time.Sleep(10 * time.Second)
			current := s.collectStatusFrom('B')
			leader := current.Monitors[slices.IndexFunc(current.Monitors, func(row status.Monitor) bool { return row.IsLeader })]
			s.requireEqual("the map is obsolete", leader.IsMapObsolete, true)
			s.requireEqual("conflicting nodes", len(leader.ConflictingNodes), conflictCount)
		}
		s.createStripes()
		restoreMonitors := s.monitors.store.TakeSnapshot()
		for range 3 {
			s.restartMembers("A")
		}
		startMonitors, unblock := s.cutPower(nil), s.blockMessages(selectTypes("", &wire.Heartbeat{}))
		restoreMonitors()
		startMonitors()
		requireObsoleteLeader(0)
		unblock()
		requireObsoleteLeader(s.NodeCount)
	})
}

// The lost history has the higher map version.
func TestStatusDescribesTheHistoryOfMostNodes(t *testing.T) {
	runScenario(t, func(s *scenario) {
		resume := s.restoreServersWhilePaused('A', "BCDE", 12)
		resume()
		s.requireConflict(s.getMember('A'))
		current := s.collectStatusFrom('A')
		s.requireEqual("health", current.Health, status.Degraded)
		s.requireEqual("map version", current.MapVersion, s.monitors.getMap().Version)
	})
}
