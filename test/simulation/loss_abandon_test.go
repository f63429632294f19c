package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// A has voted throughout, and of the four named nodes only B has reported before the command.
func TestEarlyAbandonCountsOnlyIntactDisks(t *testing.T) {
	for name, test := range map[string]struct {
		isWiped             bool
		expectedSourceCount uint8
	}{"empty disk": {true, 1}, "intact disk that is named by mistake": {false, 2}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.databases = nil
				s.commitInNewProcess("x")
				time.Sleep(checkpointDelay)
				request := &wire.AbandonDisks{IsForced: true}
				s.applyToMembers("BCDE", func(host *nodeHost) {
					if request.Nodes = append(request.Nodes, host.id); host != s.getMember('B') || test.isWiped {
						host.replaceDisk(nil)
					} else {
						host.cutPower()
					}
				})
				s.observer.forgetHistory()
				s.getMember('B').startProcess()
				time.Sleep(time.Minute)
				s.requireEqual("groups that wait for B", s.requireStatus().GetNode(s.getMember('B').id).AwaitedByCount, 0)
				s.requireMonitorCommand("abandon the disks", request)
				s.requireEqual("required sources", s.monitors.getMap().Groups[0].SourceCount, test.expectedSourceCount)
				s.applyToMembers("CDE", (*nodeHost).startProcess)
				s.waitForHealth(status.Healthy)
				s.requireStoredValue('x')
			})
		})
	}
}
