package repair

import (
	"cmp"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// scrubFormatVersion is that of a stored position, which has the layout of codec.EncodeFile.
const scrubFormatVersion = 1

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
	return codec.EncodeFile(scrubFormatVersion, &position)
}

// decodeScrubPosition returns the start of a pass if content is invalid.
func decodeScrubPosition(content []byte) (position scrubPosition) {
	if codec.DecodeFile(content, scrubFormatVersion, &position) != nil {
		return scrubPosition{}
	}
	return position
}
