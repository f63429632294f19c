package simulation

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
)

// Each member in turn has the fault, so it also meets the replica that a client asks first.
func TestReadsSurviveFailingOrStalledDiskReads(t *testing.T) {
	for name, injectFault := range map[string]func(resumed <-chan struct{}) error{
		"failing": func(<-chan struct{}) error { return syscall.EIO },
		"stalled": func(resumed <-chan struct{}) error { <-resumed; return nil },
	} {
		t.Run(name, func(t *testing.T) {
			runScenarioWith(t, func(changed *settings) { changed.ShardMemoryBudget = 1 }, func(s *scenario) {
				s.createStripes()
				time.Sleep(time.Second)
				owner := s.openOn(memberLetters)
				s.requireSuccess("open the shard files", owner.verifyContent())
				s.requireSuccess("close", owner.closeSession())
				var faultCount atomic.Int64
				for _, letter := range memberLetters {
					reader, resumed := s.openOn(memberLetters), make(chan struct{})
					time.Sleep(time.Second)
					s.getMember(letter).disk.SetFaultHook(func(operation memdisk.Operation) error {
						if operation.Kind != memdisk.OperationRead || !strings.HasPrefix(operation.Path, "shards/files/") {
							return nil
						}
						faultCount.Add(1)
						return injectFault(resumed)
					})
					s.requireSuccess("read", reader.verifyContent())
					s.getMember(letter).disk.SetFaultHook(nil)
					close(resumed)
					s.requireSuccess("close", reader.closeSession())
				}
				s.requireEqual("a read has met the fault", faultCount.Load() > 0, true)
				s.requireHealth()
			})
		})
	}
}
