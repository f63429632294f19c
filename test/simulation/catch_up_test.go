package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// Without a watermark, the restarted node needs three sources.
func TestRegressionSilentSourcesDelayNoOtherGroup(t *testing.T) {
	restartBesideSilentSources(t, (*nodeHost).cutPower, true)
}

func TestSilentSourcesDelayNoResumption(t *testing.T) {
	restartBesideSilentSources(t, (*nodeHost).killProcess, false)
}

func restartBesideSilentSources(t *testing.T, stopNode func(*nodeHost), expectsWaitingGroups bool) {
	useManyGroups := func(changed *settings) { changed.NodeCount, changed.Layout.GroupCount = maxNodeCount, 128 }
	runScenarioWith(t, useManyGroups, func(s *scenario) {
		restarted, silentNodes := s.nodes[0], s.nodes[1:3]
		removeFilter := s.network.AddFilter(func(message *simnet.Message) simnet.Action {
			if slices.ContainsFunc(silentNodes, func(h *nodeHost) bool { return h.name == message.Server || h.name == message.Client }) {
				return simnet.Hold
			}
			return simnet.Deliver
		})
		time.Sleep(10 * time.Second)
		stopNode(restarted)
		restarted.startProcess()
		time.Sleep(2 * time.Second)

		lagging := slices.DeleteFunc(restarted.getReport().Groups, func(report wire.GroupReport) bool { return report.CatchUpGeneration > 0 })
		s.requireEqual("some groups lack sources", len(lagging) > 0, expectsWaitingGroups)
		for _, report := range lagging {
			for _, silent := range silentNodes {
				_, isMember := s.monitors.getMap().Groups[report.Group].FindMember(silent.id)
				s.requireEqual("a group without a catch-up includes "+silent.name, isMember, true)
			}
		}
		removeFilter()
		s.requireHealth()
	})
}
