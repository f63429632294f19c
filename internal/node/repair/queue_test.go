package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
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
