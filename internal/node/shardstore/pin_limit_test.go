package shardstore_test

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/node/shardstore/shardtest"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

func TestPinsOfOneIdentityLeaveRoomForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := createReplica(t, 48)
		otherKey := shardstore.Key{Name: "other"}
		require.NoError(t, r.WritePart(otherKey.Name, otherKey.Shard, 1, &wire.ShardPart{Target: 1, StreamID: 1, IsLast: true}))
		for id := range uint64(shardstore.MaxPinCount) {
			_, err := r.CreatePin(testKey, id, "reader", pinTimeout)
			require.NoError(t, err)
		}
		_, err := r.CreatePin(otherKey, 0, "reader", pinTimeout)
		require.ErrorIs(t, err, wire.StatusOverloaded)
		_, err = r.CreatePin(otherKey, 0, "other reader", pinTimeout)
		require.NoError(t, err)
	})
}

// The pin keeps 4 MiB of a database that has shrunk. That is more than the reserve for logs.
// writeBesidePins fills the disk, writes to another shard, and returns the result of renewing the pin that keeps most blocks.
func writeBesidePins(t *testing.T) error {
	t.Helper()
	const blockCount = 2048
	r, _ := createFilledReplica(t, blockCount)
	require.NoError(t, r.FoldAll())
	oldPinID := r.pinVersion()
	require.NoError(t, r.WritePart(testKey.Name, testKey.Shard, 1, &wire.ShardPart{Base: 1, Target: 2, StreamID: 2, IsLast: true, BlockCount: 1}))
	require.NoError(t, r.FoldAll())
	require.Greater(t, r.getCounter("shard_pinned_bytes"), uint64(3<<20))
	newPinID := r.pinVersion()
	r.fileSystem.SetCapacity(r.fileSystem.GetUsedBytes())
	// memdisk does not count the space of a file without a name.
	r.fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
		if operation.Kind == memdisk.OperationTruncate && strings.HasSuffix(operation.Path, ".undo") {
			r.fileSystem.SetCapacity(r.fileSystem.GetUsedBytes() + 4<<20)
		}
		return nil
	})
	require.NoError(t, r.WritePart(testKey.Name, testKey.Shard, 1, &wire.ShardPart{Base: 2, Target: 3, StreamID: 3, IsLast: true, BlockCount: 1}))
	require.NoError(t, r.FoldAll())
	require.NoError(t, r.RenewPin(testKey, oldPinID, pinTimeout), "a pin after a fold that needs no space")
	other := shardtest.NewHistory(shardstore.Key{Name: "other"}, testLayout, 1)
	other.Commit(48)
	require.NoError(t, other.WriteBatch(r.Store, 0))
	require.NoError(t, r.RenewPin(testKey, newPinID, pinTimeout), "a pin without saved blocks")
	return r.RenewPin(testKey, oldPinID, pinTimeout)
}

func TestPinsEndBeforeWriteIsRefusedForSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { require.ErrorIs(t, writeBesidePins(t), wire.StatusPinLost) })
}

func TestKnownBugFullDiskEndsPin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		knownbug.ExpectFailure(t, "a full disk ends read transactions", writeBesidePins(t))
	})
}
