package repair

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

type emptyStore struct{ shardstore.Interface }

func (emptyStore) GetState(shardstore.Key) (wire.ShardState, uint64) { return wire.ShardState{}, 0 }

func (emptyStore) FindBlockingDamage(key shardstore.Key) (uint64, bool) {
	return 0, key.Name == "blocking"
}

func TestShardThatBlocksItsFoldIsRepairedFirst(t *testing.T) {
	repairer := New(Options{Store: emptyStore{}})
	repairer.queueTasks([]task{{key: shardstore.Key{Name: "busy"}, hasExcessiveHints: true}, {key: shardstore.Key{Name: "blocking"}}})
	_, first, _ := repairer.copyQueue.startTask(t.Context())
	require.Equal(t, "blocking", first.key.Name)
}

func TestShardWithExcessiveHintsIsCopiedFirst(t *testing.T) {
	repairer := New(Options{Store: emptyStore{}})
	repairer.queueTasks([]task{{key: shardstore.Key{Name: "idle"}}, {key: shardstore.Key{Name: "busy"}, hasExcessiveHints: true}})
	_, first, _ := repairer.copyQueue.startTask(t.Context())
	require.Equal(t, "busy", first.key.Name)
}

func TestMissingCopyPrecedesRebalancing(t *testing.T) {
	repairer := New(Options{Store: emptyStore{}})
	moved := task{key: shardstore.Key{Name: "moved"}, version: 5, sources: []source{{version: 5}, {version: 5}, {version: 5}}}
	missing := task{key: shardstore.Key{Name: "missing"}, version: 5, sources: []source{{version: 5}, {version: 5}, {version: 4}}}
	repairer.queueTasks([]task{moved, missing})
	_, first, _ := repairer.copyQueue.startTask(t.Context())
	require.Equal(t, missing.key, first.key)
	require.True(t, repairer.hasMissingCopies())
	repairer.copyQueue.finishTask(missing.key)
	repairer.copyQueue.startTask(t.Context())
	require.False(t, repairer.hasMissingCopies())

	moved.sources = moved.sources[:2]
	repairer.queueTasks([]task{moved})
	require.True(t, repairer.hasMissingCopies(), "a source of the running copy has failed")
	repairer.copyQueue.finishTask(moved.key)
	require.False(t, repairer.hasMissingCopies())
}

func TestMoreSmallShardsThanLargeOnesAreCopiedAtOnce(t *testing.T) {
	for blockCount, expectedCount := range map[uint64]int{10: pagesPerQueue, 1 << 20: largeTasksPerQueue} {
		repairer := New(Options{Store: emptyStore{}, Layout: placement.Layout{StripeBlockCount: 1024, ShardCount: 8}})
		var tasks []task
		for index := range 100 {
			tasks = append(tasks, task{key: shardstore.Key{Name: fmt.Sprint(index)}, blockCount: blockCount})
		}
		repairer.queueTasks(tasks)
		for range tasks {
			repairer.copyQueue.startTask(t.Context())
		}
		require.Len(t, repairer.copyQueue.running, expectedCount, "shards of %d blocks", blockCount)
	}
}
