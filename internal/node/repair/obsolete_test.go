package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/hintstore"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Failed takeovers raise a database's epochs above its LSNs. It then begins to use a shard whose earlier state was obsolete.
func TestConfirmationCoversNoLaterVersion(t *testing.T) {
	layout := placement.Layout{GroupCount: 1, StripeBlockCount: 4, ShardCount: 1}
	r := &Repairer{options: Options{Hints: hintstore.New(memdisk.New(memdisk.Options{}), layout)}}
	obsolete, current := wire.ShardState{Name: "db", Epoch: 50, MaxWrittenLSN: 3}, wire.ShardState{Name: "db", Epoch: 50, MaxWrittenLSN: 9}
	hints := []wire.HintRange{{Name: "db", Target: 3}, {Name: "db", Target: 9}}
	expectedHint := hints[1]
	r.obsolete.addConfirmation(&obsolete)
	inventory := &groupInventory{
		group:    &placement.Group{Members: make([]placement.Member, placement.ReplicaCount)},
		listings: []listing{{node: &placement.Node{ID: 1}, shards: []wire.ShardState{obsolete, current}, hints: hints}},
	}
	r.noteObsoleteCandidates(inventory, nil)
	require.Equal(t, []wire.HintRange{expectedHint}, inventory.listings[0].hints)
	require.Equal(t, []wire.ShardState{current}, inventory.listings[0].shards)
}

func TestOnlyAShardThatPrecedesADeletionIsObsolete(t *testing.T) {
	const version, epoch = 5, 9
	for name, test := range map[string]struct {
		shard            wire.ShardState
		exists, expected bool
	}{
		"missed the deletion":        {shard: wire.ShardState{Epoch: epoch - 1, MaxWrittenLSN: version - 1}, expected: true},
		"missed a checkpoint":        {shard: wire.ShardState{Epoch: epoch - 1, MaxWrittenLSN: version - 1}, exists: true},
		"applied the deletion":       {shard: wire.ShardState{Epoch: epoch - 1, MaxWrittenLSN: version}},
		"written by a new database":  {shard: wire.ShardState{Epoch: epoch - 1, MaxWrittenLSN: version + 2}},
		"fenced by the latest owner": {shard: wire.ShardState{Epoch: epoch, MaxWrittenLSN: version - 1}},
	} {
		home := wire.LockState{Name: "db", Lock: wire.Lock{Epoch: epoch}, Checkpoint: wire.Checkpoint{
			Position: wire.Position{LSN: version + 1, Exists: test.exists}, ShardVersions: []uint64{version},
		}}
		test.shard.Name = home.Name
		require.Equal(t, test.expected, isObsoleteAt(&home, &test.shard), name)
	}
}
