package wire

import (
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// MaxListedChecksumCount bounds the blocks that a node reads for one ListChecksums.
const MaxListedChecksumCount = 4096

// ListChecksums is ReadPinnedBlocks for only the digests of blocks of one stripe. The reply is a ChecksumList.
type ListChecksums struct {
	Route
	PinID                  uint64
	FirstBlock, BlockCount uint64
	MinVersion, MaxVersion uint64
	// Blocks is ascending, and within the range of FirstBlock and BlockCount.
	Blocks []uint64
}

// CodeFields implements codec.Value.
func (l *ListChecksums) CodeFields(c *codec.Codec) {
	l.Route.CodeFields(c)
	codec.CodeFixed64(c, &l.PinID)
	for _, field := range []*uint64{&l.FirstBlock, &l.BlockCount, &l.MinVersion, &l.MaxVersion} {
		codec.CodeInteger(c, field)
	}
	if c.HasVersion(version5) {
		codec.CodeSlice(c, &l.Blocks, codec.CodeInteger)
	}
}

// GetType implements Message.
func (*ListChecksums) GetType() Type { return 100 }

// HasValidRange reports whether the request names 1 to MaxListedChecksumCount blocks within a stripe, which include its Blocks.
func (l *ListChecksums) HasValidRange(layout placement.Layout) bool {
	for index, block := range l.Blocks {
		if block-l.FirstBlock >= l.BlockCount || index > 0 && block <= l.Blocks[index-1] {
			return false
		}
	}
	return l.BlockCount > 0 && l.BlockCount <= MaxListedChecksumCount && l.FirstBlock <= placement.CountBlocks(placement.MaxDatabaseSize)-l.BlockCount &&
		layout.GetStripe(l.FirstBlock) == layout.GetStripe(l.FirstBlock+l.BlockCount-1)
}

// ChecksumList answers ListChecksums.
type ChecksumList struct {
	// Digests has one element for each of the request's Blocks. It is empty between peers that lack version 5.
	Digests []BlockDigest
}

// CodeFields implements codec.Value.
func (l *ChecksumList) CodeFields(c *codec.Codec) { codeDigests(c, &l.Digests) }

// GetType implements Message.
func (*ChecksumList) GetType() Type { return 101 }

func init() {
	registerMessage[ListChecksums]()
	registerMessage[ChecksumList]()
}
