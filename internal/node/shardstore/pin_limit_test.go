package shardstore_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/node/shardstore/shardtest"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

func TestPinsOfOneIdentityLeaveRoomForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := createReplica(t, 48)
		otherKey := shardstore.Key{Name: "other"}
		require.NoError(t, r.WritePart(otherKey.Name, otherKey.Shard, 1, &wire.ShardPart{Target: 1, StreamID: 1, IsLast: true}))
		for id := range uint64(shardstore.MaxPinCount) {
			_, err := r.CreatePin(testKey, id, pinTimeout)
			require.NoError(t, err)
		}
		_, err := r.CreatePin(otherKey, 0, pinTimeout)
		knownbug.ExpectFailure(t, "one certificate takes all pins of a node", err)
	})
}

// The pin keeps 4 MiB of a database that has shrunk. That is more than the reserve for logs.
func TestPinsEndBeforeWriteIsRefusedForSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockCount = 2048
		r, _ := createFilledReplica(t, blockCount)
		require.NoError(t, r.FoldAll())
		r.pinVersion()
		require.NoError(t, r.WritePart(testKey.Name, testKey.Shard, 1, &wire.ShardPart{Base: 1, Target: 2, StreamID: 2, IsLast: true, BlockCount: 1}))
		require.NoError(t, r.FoldAll())
		require.Greater(t, r.getCounter("shard_pinned_bytes"), uint64(3<<20))
		r.fileSystem.SetCapacity(r.fileSystem.GetUsedBytes())
		other := shardtest.NewHistory(shardstore.Key{Name: "other"}, testLayout, 1)
		other.Commit(48)
		knownbug.ExpectFailure(t, "the blocks of readers' pins outrank writes on a full disk", other.WriteBatch(r.Store, 0))
	})
}
