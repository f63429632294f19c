package repair

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/node/shardstore/shardtest"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func TestDefaultRateScrubsFullNodeWithinWeek(t *testing.T) {
	const nodeSize, shardCount = 25e12, 8000
	layout := placement.Layout{GroupCount: 1, StripeBlockCount: 1024, ShardCount: 8}
	shard := wire.ShardState{BlockCount: placement.CountBlocks(nodeSize / shardCount * 8)}
	passDuration := time.Duration(nodeSize/computeScrubRate(layout, slices.Repeat([]wire.ShardState{shard}, shardCount))) * time.Second
	require.InDelta(t, 6*24, (passDuration + maxScrubPause).Hours(), 1)
}

// A pass takes about 8 minutes, and each process scrubs for 3.
func TestScrubberContinuesAfterRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockCount = 2560
		fileSystem, layout := memdisk.New(memdisk.Options{}), placement.Layout{GroupCount: 2, StripeBlockCount: 16, ShardCount: 1}
		store, err := shardstore.Open(fileSystem, "shards", shardstore.Options{Layout: layout, SegmentSize: 256 << 10})
		require.NoError(t, err)
		defer func() { require.NoError(t, store.Close()) }()
		for _, name := range []string{"orders", "users"} {
			history := shardtest.NewHistory(shardstore.Key{Name: name}, layout, 1)
			history.Commit(blockCount, 0)
			require.NoError(t, history.WriteBatch(store, 0))
		}
		names, err := fileSystem.ListDirectory("shards/files")
		require.NoError(t, err)
		for _, name := range names {
			require.NoError(t, fileSystem.FlipBit("shards/files/"+name, (blockCount-100)*placement.BlockSize))
		}
		options := Options{Store: store, Layout: layout, ScrubRate: 40 << 10, ScrubPause: time.Second}
		options.SaveScrubPosition = func(content []byte) error {
			options.ScrubPosition = content
			return nil
		}
		var damagedCounts []int
		for range 3 {
			ctx, cancel := context.WithCancel(t.Context())
			time.AfterFunc(3*time.Minute, cancel)
			New(options).runScrubber(ctx)
			damagedCounts = append(damagedCounts, len(store.ListDamagedShards(0))+len(store.ListDamagedShards(1)))
		}
		require.Less(t, damagedCounts[0], 2)
		require.Equal(t, 2, damagedCounts[2])
	})
}
