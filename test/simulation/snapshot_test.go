package simulation

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

func listSnapshotMutations() []mutation {
	return []mutation{
		{"version check of a fork", harness.Patch{
			Path: "internal/node/shardstore/fork.go", Function: "forkPart", Statement: "part.Source.MinVersion = 0",
		}, "TestRuleStaleReplicaRefusesFork", "wrong bytes"},
		{"saved blocks of a fork", harness.Patch{
			Path: "internal/node/shardstore/fork.go", Function: "restoreSavedBlocks", Statement: "return nil",
		}, "TestRuleForkStartsFromPinnedVersion", "wrong bytes"},
		{"third copy of a fork", harness.Patch{
			Path: "internal/client/shardclient/hint.go", Function: "ensureThirdCopy", Statement: `if a.part.Source.Name != "" { return nil }`,
		}, "TestPromiseSnapshotSurvivesLossOfCurrentReplicas", "expected three copies"},
	}
}

func (s *scenario) newSnapshot(label string) *derived {
	return &derived{Reference: catalog.Reference{Name: s.model.name, Label: label}, mayBeAbsent: true}
}

func (s *scenario) requireSnapshot(label string) *derived {
	snapshot := s.newSnapshot(label)
	s.requireSuccess("create a snapshot", s.startLimitedClient(memberLetters).cloneDatabase(s.model, snapshot))
	return snapshot
}

// measureShardFiles returns the space of a member's shard files in bytes.
func (s *scenario) measureShardFiles(letter rune) uint64 {
	var copied *memdisk.FileSystem
	s.getMember(letter).changeDisk(func(current *memdisk.FileSystem) { copied = current.Clone() })
	for _, path := range copied.ListFiles() {
		if !strings.HasPrefix(path, "shards/files/") {
			s.requireSuccess("remove "+path, copied.RemoveFile(path))
		}
	}
	return copied.GetUsedBytes()
}

// The creator dies before each of its writes. The label is then absent or whole, and no block stays behind.
func TestRuleInterruptedSnapshotIsWholeOrAbsent(t *testing.T) {
	runScenarioWith(t, foldImmediately, func(s *scenario) {
		s.createStripes()
		checker := s.startLimitedClient(memberLetters)
		for writeLimit, isKilled := int64(0), true; isKilled; writeLimit++ {
			creator, snapshot := s.startLimitedClient(memberLetters), s.newSnapshot(fmt.Sprint(writeLimit))
			var writeCount atomic.Int64
			removeFilter := s.network.AddFilter(func(message *simnet.Message) simnet.Action {
				switch message.Request.(type) {
				case *wire.Append, *wire.SetCheckpoint, *wire.WriteShard:
					if message.Client == creator.name && message.Reply == nil && writeCount.Add(1) > writeLimit {
						go creator.killProcess()
						return simnet.Drop
					}
				}
				return simnet.Deliver
			})
			_ = creator.cloneDatabase(s.model, snapshot) // The model records the outcome.
			removeFilter()
			creator.killProcess()
			isKilled = writeCount.Load() > writeLimit
			checker.requireDerivedContent([]*derived{snapshot})
		}
		s.requireEqual("some snapshots exist", s.counts["commands: delete"] > 1, true)
	})
}

func TestRuleStaleReplicaRefusesFork(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		unblockRepair := s.blockMessages(selectTypes("", &wire.ReadChanges{}, &wire.ReadHint{}))
		unblockA, owner := s.blockMessages(selectTypes("A", &wire.WriteShard{})), s.openOn(memberLetters)
		owner.requireCommit(1, "missed by A")
		s.requireSuccess("close", owner.closeSession())
		unblockA()
		snapshot := s.requireSnapshot("label")
		unblockRepair()
		owner.client.requireDerivedContent([]*derived{snapshot})
	})
}

// The owner's checkpoint reaches the replicas between the pin and the fork.
func TestRuleForkStartsFromPinnedVersion(t *testing.T) {
	runScenarioWith(t, foldImmediately, func(s *scenario) {
		s.createStripes()
		owner, creator, snapshot := s.openOn(memberLetters), s.startLimitedClient(memberLetters), s.newSnapshot("label")
		owner.requireCommit(1, "only in the log")
		expected := owner.content
		unblock, forkCount := s.addFilter(simnet.Reset, selector{client: creator.name, types: []wire.Message{&wire.WriteShard{}}})
		wait := startOperation(func() error { return creator.cloneDatabase(s.model, snapshot) })
		s.requireSuccess("wait for the forks", s.waitUntil(func() error { return checkEqual(forkCount.Load() > 0, true) }))
		owner.requireCommit(2, "after the snapshot")
		s.requireSuccess("close", owner.closeSession())
		unblock()
		s.requireSuccess("create a snapshot", wait())
		snapshot.source, snapshot.contents = nil, [][]byte{expected}
		creator.requireDerivedContent([]*derived{snapshot})
	})
}

// A has the source's shards, but misses the forks, or only their last parts. B and C then lose their disks.
func TestPromiseSnapshotSurvivesLossOfCurrentReplicas(t *testing.T) {
	for name, firstPartIndex := range map[string]uint32{"first part": 0, "last part": 1} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.createStripes()
				reconnectA := s.network.AddFilter(func(message *simnet.Message) simnet.Action {
					write, isWrite := message.Request.(*wire.WriteShard)
					_, isTransfer := message.Request.(*wire.ReadChanges)
					_, isHintRead := message.Request.(*wire.ReadHint)
					if isTransfer || isHintRead || isWrite && message.Server == s.getMember('A').name && (write.Part.Index >= firstPartIndex || write.Part.IsLast) {
						return simnet.Reset
					}
					return simnet.Deliver
				})
				snapshot := s.requireSnapshot("label")
				s.restartOnDisk('B', nil)
				s.restartOnDisk('C', nil)
				reconnectA()
				s.requireHealth()
				s.startLimitedClient(memberLetters).requireDerivedContent([]*derived{snapshot})
			})
		})
	}
}

func TestSnapshotWithTwoCopiesIsNotHealthy(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		unblockRepair := s.blockMessages(selectTypes("", &wire.ReadChanges{}, &wire.ReadHint{}))
		s.blockMessages(selectTypes("A", &wire.WriteShard{}))
		s.requireSnapshot("label")
		s.requireLastingHealth(status.Degraded)
		unblockRepair()
		s.requireHealth()
	})
}

func TestRepairAndMoveKeepSnapshotsShared(t *testing.T) {
	const blockCount, size = 1024, 1024 * blockSize
	runScenarioWith(t, func(changed *settings) {
		changed.ShardMemoryBudget, changed.Layout.ShardCount, changed.Layout.StripeBlockCount, changed.SegmentSize = 1, 1, 256, 1<<20
	}, func(s *scenario) {
		var snapshots []*derived
		for index, filledCount := range []int{blockCount, 2, 3} {
			owner := s.openOn(memberLetters)
			s.requireSuccess("commit", errors.Join(owner.fillBlocks(index*300, filledCount, byte('a'+index)), owner.closeSession()))
			snapshots = append(snapshots, s.requireSnapshot(fmt.Sprint(index)))
		}
		s.restartOnDisk('A', nil)
		s.requireHealth()
		s.drainMember('B')
		s.requireHealth()
		var usedSize uint64
		for _, letter := range "ACDE" {
			usedSize += s.measureShardFiles(letter)
		}
		s.requireEqual("tenths of the database's size in the shard files", 10*usedSize/size, uint64(30))
		s.startLimitedClient(memberLetters).requireDerivedContent(snapshots)
	})
}

// The clone's creator has fenced the shards of the name's former database with the epoch that is still the latest.
// No new replica copies them, so a drained node must drop them by itself.
func TestRegressionShardsOfFormerOriginAreDropped(t *testing.T) {
	for _, drains := range []bool{false, true} {
		runScenario(t, func(s *scenario) {
			s.createStripes()
			creator, clone := s.startLimitedClient(memberLetters), &derived{Reference: catalog.Reference{Name: "clone"}}
			former := creator.requireSession(s.addDatabase(clone.Name))
			s.requireSuccess("use the name", errors.Join(former.fillBlocks(0, 8, 'f'), former.deleteDatabase(), former.closeSession()))
			s.requireSuccess("clone", creator.cloneDatabase(s.model, clone))
			if drains {
				s.drainMember('B')
				s.requireHealth()
			}
			s.requireSuccess("drop the shard", s.waitUntil(func() error {
				state, err := s.readShardState(s.getMember('A').id, clone.Name, 0)
				return errors.Join(err, checkEqual(state, wire.ShardState{}))
			}))
		})
	}
}
