package wire

import (
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// MaxListedChecksumCount bounds the time for which a ListChecksums delays the writer of its shard.
const MaxListedChecksumCount = 4096

// ListChecksums is ReadPinnedBlocks for only the checksums of consecutive blocks of one stripe. The reply is a ChecksumList.
type ListChecksums struct {
	Route
	PinID                  uint64
	FirstBlock, BlockCount uint64
	MinVersion, MaxVersion uint64
}

// CodeFields implements codec.Value.
func (l *ListChecksums) CodeFields(c *codec.Codec) {
	l.Route.CodeFields(c)
	codec.CodeFixed64(c, &l.PinID)
	for _, field := range []*uint64{&l.FirstBlock, &l.BlockCount, &l.MinVersion, &l.MaxVersion} {
		codec.CodeInteger(c, field)
	}
}

// GetType implements Message.
func (*ListChecksums) GetType() Type { return 100 }

// HasValidRange reports whether the request names 1 to MaxListedChecksumCount blocks within a stripe.
func (l *ListChecksums) HasValidRange(layout placement.Layout) bool {
	return l.BlockCount > 0 && l.BlockCount <= MaxListedChecksumCount && l.FirstBlock <= placement.CountBlocks(placement.MaxDatabaseSize)-l.BlockCount &&
		layout.GetStripe(l.FirstBlock) == layout.GetStripe(l.FirstBlock+l.BlockCount-1)
}

// ChecksumList has one checksum for each requested block, or 0 if the replica does not know it.
type ChecksumList struct {
	Checksums []uint64
}

// CodeFields implements codec.Value.
func (l *ChecksumList) CodeFields(c *codec.Codec) {
	codec.CodeSlice(c, &l.Checksums, codec.CodeFixed64)
}

// GetType implements Message.
func (*ChecksumList) GetType() Type { return 101 }

func init() {
	registerMessage[ListChecksums]()
	registerMessage[ChecksumList]()
}
