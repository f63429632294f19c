package placement

import (
	"github.com/zeebo/xxh3"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

// BlockSize is the unit of checksums, deltas and reads, in bytes.
const BlockSize = 4096

// MaxDatabaseSize is the limit in bytes of a database.
const MaxDatabaseSize = 1 << 40

// GroupIndex identifies a placement group.
type GroupIndex uint32

// ShardIndex identifies the stripes of one database that share a group.
type ShardIndex uint8

// Layout maps database names and blocks to groups. It is fixed when the
// cluster is initialized.
type Layout struct {
	GroupCount uint32
	// StripeBlockCount is the stripe size in blocks.
	StripeBlockCount uint32
	// ShardCount is the number of groups over which one database is striped.
	ShardCount uint8
}

// CodeFields implements codec.Value.
func (l *Layout) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &l.GroupCount)
	codec.CodeInteger(c, &l.StripeBlockCount)
	codec.CodeInteger(c, &l.ShardCount)
}

// GetLockGroup returns the home group of name, which stores its lock object. A snapshot has that of its database.
func (l Layout) GetLockGroup(name string) GroupIndex {
	return GroupIndex(xxh3.HashString(GetDatabaseName(name)) % uint64(l.GroupCount))
}

// GetShardGroup returns the group that stores one of the shards called name; see GetShardName.
func (l Layout) GetShardGroup(name string, shard ShardIndex) GroupIndex {
	return GroupIndex(xxh3.HashStringSeed(GetFamilyName(name), uint64(shard)+1) % uint64(l.GroupCount))
}

// GetStripe returns the index of the stripe that contains block.
func (l Layout) GetStripe(block uint64) uint64 { return block / uint64(l.StripeBlockCount) }

// GetShard returns the shard that contains block.
func (l Layout) GetShard(block uint64) ShardIndex {
	return ShardIndex(l.GetStripe(block) % uint64(l.ShardCount))
}

// CountShards returns the number of shards that hold blocks of a database of size bytes.
func (l Layout) CountShards(size uint64) int {
	if size == 0 {
		return 0
	}
	return int(min(l.GetStripe(CountBlocks(size)-1)+1, uint64(l.ShardCount)))
}

// CountBlocks returns the number of blocks that hold size bytes.
func CountBlocks(size uint64) uint64 { return (size + BlockSize - 1) / BlockSize }
