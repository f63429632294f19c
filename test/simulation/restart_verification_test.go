package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// restartWithDeferredShards restarts the machine in order. damage may change its disk meanwhile.
func (s *scenario) restartWithDeferredShards(host *nodeHost, damage func(*memdisk.FileSystem)) {
	s.defersVerification.Store(true)
	host.shutDownMachine()
	host.changeDisk(damage)
	host.startProcess()
}

func (s *scenario) getNodeCounter(host *nodeHost, name string) uint64 {
	return s.requireStatus().GetNode(host.id).Counters[name]
}

func disableScrubber(changed *settings) {
	foldImmediately(changed)
	changed.ScrubPause = time.Hour
}

func TestRestartedNodeIsHealthyWithUnverifiedShards(t *testing.T) {
	runScenarioWith(t, disableScrubber, func(s *scenario) {
		s.createFoldedStripes()
		time.Sleep(checkpointDelay)
		host := s.getMember('A')
		s.restartWithDeferredShards(host, func(*memdisk.FileSystem) {})
		s.waitForHealth(status.Healthy)
		s.requireLastingHealth(status.Healthy)
		s.requireAtMost("unverified replicas", 1, int64(s.getNodeCounter(host, "shard_unverified_replicas")))
	})
}

// C has left its group, and has the last intact copy of some blocks. The replicas have no sign of their damage.
func TestFormerHolderAwaitsVerificationOfDeferredShards(t *testing.T) {
	runScenarioWith(t, disableScrubber, func(s *scenario) {
		owner, former := s.createFoldedStripes(), s.getMember('C')
		unblockDrop := s.blockMessages(selector{client: former.name, types: []wire.Message{&wire.ListShards{}}})
		s.drainMember('C')
		time.Sleep(checkpointDelay)
		reconnect := s.isolateNode(former)
		for _, replica := range s.monitors.getMap().Groups[0].ListShardHolders() {
			s.restartWithDeferredShards(s.getNode(replica), s.corruptLastBlocks)
			s.requireSuccess("the replica votes", s.waitUntil(func() error { return checkEqual(s.requireStatus().GetNode(replica).State, status.NodeUp) }))
		}
		unblockDrop()
		reconnect()
		s.requireSuccess("drain C", s.waitUntil(func() error {
			node := s.requireStatus().GetNode(former.id)
			return checkEqual(node.IsReachable && node.State == status.NodeDrained, true)
		}))
		s.requireSuccess("replicas after the drain", s.checkStripes(s.model.name, owner.content))
	})
}
