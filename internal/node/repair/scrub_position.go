package repair

import (
	"cmp"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// A stored position is the fields of scrubPosition, then their checksum, whose seed is scrubFormatVersion.
const (
	scrubFormatVersion = 1
	scrubChecksumSize  = 8
)

// scrubPosition is the next block of a pass. The zero value is its start.
type scrubPosition struct {
	group placement.GroupIndex
	key   shardstore.Key
	block uint64
}

// CodeFields implements codec.Value.
func (p *scrubPosition) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &p.group)
	codec.CodeString(c, &p.key.Name)
	codec.CodeInteger(c, &p.key.Shard)
	codec.CodeInteger(c, &p.block)
}

func (p *scrubPosition) compareShards(other scrubPosition) int {
	return cmp.Or(cmp.Compare(p.group, other.group), p.key.Compare(other.key))
}

func encodeScrubPosition(position scrubPosition) []byte {
	fields := codec.AppendValue(nil, &position)
	return binary.LittleEndian.AppendUint64(fields, xxh3.HashSeed(fields, scrubFormatVersion))
}

// decodeScrubPosition returns the start of a pass if content is invalid.
func decodeScrubPosition(content []byte) (position scrubPosition) {
	size := len(content) - scrubChecksumSize
	if size < 0 || binary.LittleEndian.Uint64(content[size:]) != xxh3.HashSeed(content[:size], scrubFormatVersion) ||
		codec.DecodeValue(content[:size], &position) != nil {
		return scrubPosition{}
	}
	return position
}
