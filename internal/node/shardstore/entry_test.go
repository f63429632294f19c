package shardstore

import (
	"testing"

	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func TestSlotsNumberBlocksOfShardConsecutively(t *testing.T) {
	layout := placement.Layout{GroupCount: 1, StripeBlockCount: 5, ShardCount: 3}
	for index := range placement.ShardIndex(3) {
		shard, expected := newShard(Key{"name", index}, layout), slot(0)
		for block := range uint64(100) {
			if actual := shard.countSlots(block); actual != expected {
				t.Fatalf("shard %d: countSlots(%d) = %d, expected %d", index, block, actual, expected)
			}
			if layout.GetShard(block) == index {
				if actual := shard.getBlockIndex(expected); actual != block {
					t.Fatalf("shard %d: getBlockIndex(%d) = %d, expected %d", index, expected, actual, block)
				}
				expected++
			}
		}
	}
}

// FuzzReplayEntry opens a log with one arbitrary entry. A store that accepts it must serve the shard.
func FuzzReplayEntry(f *testing.F) {
	state := header{ShardState: wire.ShardState{Name: "name", AppliedLSN: 1, MaxWrittenLSN: 1, BlockCount: 2}, Serial: 1}
	f.Add(codec.AppendValue(nil, &entry{header: state}))
	f.Add(codec.AppendValue(nil, &entry{header: state, Stamp: 1, Deltas: delta.AppendWholeBlock(nil, 1, 1, make([]byte, blockSize))}))
	f.Fuzz(func(t *testing.T, data []byte) {
		fileSystem := memdisk.New(memdisk.Options{})
		log, err := wal.Open(fileSystem, "shards/log", wal.Options{SegmentSize: 16 << 10}, nil)
		if err != nil {
			t.Fatal(err)
		}
		_, _, appendErr := log.AppendBlocking(data)
		if log.Close() != nil || appendErr != nil {
			t.Skip("the log rejects the entry")
		}
		store, err := Open(fileSystem, "shards", Options{Layout: placement.Layout{GroupCount: 1, StripeBlockCount: 4, ShardCount: 1}})
		if err != nil {
			return
		}
		for _, state := range store.ListShards(store.ListGroups()) {
			if _, err := store.ReadChanges(&wire.ReadChanges{Name: state.Name}); err != nil {
				t.Errorf("ReadChanges of %+v: %v", state, err)
			}
		}
		if err := store.Close(); err != nil {
			t.Error(err)
		}
	})
}
