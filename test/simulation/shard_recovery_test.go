package simulation

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
)

// A has lost files that the recovery of its shards must create, before or after the replay. Its disk fills up once it votes.
func TestRegressionFullDiskDuringShardRecoveryStopsNoVoter(t *testing.T) {
	for _, lostPrefix := range []string{"shards/", "shards/log/manifest-a"} {
		t.Run(lostPrefix, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.createStripes()
				owner, host := s.openOn(memberLetters), s.getMember('A')
				owner.requireCommit(1, "in the shard log")
				s.requireSuccess("close", owner.closeSession())
				host.cutPower()
				var hasSpace atomic.Bool
				host.changeDisk(func(fileSystem *memdisk.FileSystem) {
					fileSystem.SetLatency(0)
					for _, path := range fileSystem.ListFiles() {
						if strings.HasPrefix(path, lostPrefix) {
							s.checkSuccess("remove "+path, fileSystem.RemoveFile(path))
						}
					}
					fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
						if operation.Kind != memdisk.OperationWrite || !strings.HasPrefix(operation.Path, lostPrefix) || hasSpace.Load() {
							return nil
						}
						time.Sleep(3 * time.Second)
						return syscall.ENOSPC
					})
				})
				host.startProcess()
				started := host.getProcess()
				time.Sleep(time.Minute)
				s.requireEqual("the first process votes", host.getProcess() == started && s.isVoter('A'), true)

				hasSpace.Store(true)
				s.requireHealth()
				s.requireSuccess("compare the replicas", s.checkStripes(s.model.name, owner.content))
			})
		})
	}
}
