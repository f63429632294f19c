package simulation

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
)

func TestBusyNodeStoresTicksWithoutRenames(t *testing.T) {
	runScenario(t, func(s *scenario) {
		owner := s.openOn("ABC")
		commitFor := func(duration time.Duration) {
			for start := time.Now(); time.Since(start) < duration; time.Sleep(10 * time.Millisecond) {
				owner.requireCommit(0, "value")
			}
		}
		commitFor(witnessDelay)
		var renameCount atomic.Uint64
		s.getMember('A').changeDisk(func(fileSystem *memdisk.FileSystem) {
			fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
				if operation.Kind == memdisk.OperationRename && strings.HasPrefix(operation.Path, "position-") {
					renameCount.Add(1)
				}
				return nil
			})
		})
		getTick := func() uint64 { return s.monitors.getMap().History.Tick }
		firstTick := getTick()
		commitFor(5 * time.Second)
		s.requireEqual("the load causes ticks", getTick() >= firstTick+3, true)
		s.requireEqual("renames beyond the periodic one", max(renameCount.Load(), 1)-1, uint64(0))

		owner.client.killProcess()
		s.requireSuccess("end of the ticks", s.waitUntil(func() error {
			previousTick := getTick()
			time.Sleep(10 * time.Second)
			return checkEqual(getTick(), previousTick)
		}))
	})
}
