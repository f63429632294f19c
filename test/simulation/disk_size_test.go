package simulation

import (
	"testing"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
)

func TestEmptyDiskMustHaveAboutItsRegisteredSize(t *testing.T) {
	const registeredSize = 1 << 40
	for name, test := range map[string]struct {
		weight                 uint32
		size, expectedDiskSize uint64
		isRefused              bool
	}{
		"missing mount":                         {size: registeredSize / 20, isRefused: true},
		"missing mount and a configured weight": {weight: 1, size: registeredSize / 20, isRefused: true},
		"half the size":                         {size: registeredSize / 2},
		"announced small disk":                  {size: registeredSize / 20, expectedDiskSize: registeredSize / 20},
		"missing mount of the announced disk":   {size: registeredSize / 100, expectedDiskSize: registeredSize / 20, isRefused: true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				owner, host := s.createFoldedStripes(), s.getMember('A')
				host.killProcess()
				host.weight, host.expectedDiskSize, host.expectsRefusal = test.weight, test.expectedDiskSize, test.isRefused
				host.startProcess()
				s.waitForHealth(status.Healthy)
				host.killProcess()
				mounted, _ := host.snapshotDisk()
				host.replaceDisk(nil)
				host.changeDisk(func(fileSystem *memdisk.FileSystem) { fileSystem.SetCapacity(test.size) })
				host.startProcess()
				if test.isRefused {
					// Each start finds the files of the previous one.
					s.observeStatus(func(*status.Cluster) { s.requireEqual("A votes", s.isVoter('A'), false) })
					s.requireAtMost("refusals expected and counted", 2, int64(host.takeRefusalCount()))
					host.replaceDisk(mounted)
					host.startProcess()
				}
				s.waitForHealth(status.Healthy)
				s.verifyOn(memberLetters, owner)
			})
		})
	}
}
