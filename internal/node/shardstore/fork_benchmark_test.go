package shardstore_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// BenchmarkFork pins, freezes and forks one shard on a real disk. The shard is sparse, since a fork reads no block.
func BenchmarkFork(b *testing.B) {
	for _, megabytes := range []uint64{1, 1000, 50000} {
		b.Run(fmt.Sprint(megabytes, "MB"), func(b *testing.B) {
			directory, err := disk.OpenDirectory(b.TempDir())
			require.NoError(b, err)
			layout := placement.Layout{GroupCount: 1, StripeBlockCount: 1024, ShardCount: 1}
			store, err := shardstore.Open(directory, "shards", shardstore.Options{Layout: layout, BulkBlockCount: 1})
			require.NoError(b, err)
			lastBlock, zeros := megabytes*1e6/placement.BlockSize, make([]byte, placement.BlockSize)
			for index := 0; b.Loop(); index++ {
				b.StopTimer()
				name := fmt.Sprint(index)
				deltas := delta.AppendWholeBlock(nil, lastBlock, delta.ComputeChecksum(delta.GetSeed(name), lastBlock, zeros), zeros)
				require.NoError(b, store.WritePart(name, 0, 1, &wire.ShardPart{Target: 1, IsLast: true, BlockCount: lastBlock + 1, Deltas: deltas}))
				b.StartTimer()
				_, err := store.CreatePin(shardstore.Key{Name: name}, 0, "reader", time.Minute)
				require.NoError(b, err)
				part := &wire.ShardPart{Target: 1, BlockCount: lastBlock + 1, Source: wire.ForkSource{Name: name, MaxVersion: 1}}
				for ; part.Index < 2; part.Index, part.IsLast = part.Index+1, true {
					require.NoError(b, store.WritePart(placement.GetShardName("clone", name), 0, 1, part))
				}
			}
			require.NoError(b, errors.Join(store.Close(), directory.Close()))
		})
	}
}
