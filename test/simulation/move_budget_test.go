package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// At any time three random nodes are briefly late, so no group stays better than another.
func TestStreamRarelyMovesUnderJitter(t *testing.T) {
	runScenarioWith(t, func(changed *settings) {
		useManyGroups(changed)
		changed.NodeCount, changed.Layout.GroupCount = 20, 128
	}, func(s *scenario) {
		sessions, moveCount := s.openBusyDatabases(2), int64(0)
		for range 100 {
			previous := sessions[0].volume.GetStatus().LogGroup
			for rank, index := range s.random.Perm(s.NodeCount) {
				latency := s.DiskLatency
				if rank < 3 {
					latency = 20 * time.Millisecond
				}
				s.nodes[index].changeDisk(func(fileSystem *memdisk.FileSystem) { fileSystem.SetLatency(latency) })
			}
			s.commitPeriodically(sessions, 50*time.Millisecond, 300*time.Millisecond)
			if sessions[0].volume.GetStatus().LogGroup != previous {
				moveCount++
			}
		}
		s.requireAtMost("moves in 30 s", moveCount, 5)
	})
}

func TestCatchUpOverlapsTheRoundTripsOfEmptyLogs(t *testing.T) {
	runScenario(t, func(s *scenario) {
		for _, owner := range s.openDatabases(128) {
			s.requireSuccess("close", owner.closeSession())
		}
		s.network.SetConditions(simnet.Conditions{MaxDelay: 20 * time.Millisecond})
		var pendingCount, maxPendingCount int64
		removeFilter := s.network.AddFilter(func(message *simnet.Message) simnet.Action {
			if _, isRead := message.Request.(*wire.ReadLog); isRead && message.Reply == nil {
				pendingCount++
			} else if isRead {
				pendingCount--
			}
			maxPendingCount = max(maxPendingCount, pendingCount)
			return simnet.Deliver
		})
		s.getMember('A').killProcess()
		s.getMember('A').startProcess()
		s.requireHealth()
		removeFilter()
		s.requireEqual(fmt.Sprintf("%d concurrent log reads are at least 64", maxPendingCount), maxPendingCount >= 64, true)
	})
}
