package wire

import (
	"crypto/sha256"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

// BlockDigest is the SHA-256 of a block's content, or zero if that content is unknown.
// Equal digests prove equal content. Equal checksums do not, because a row can be chosen to keep its block's checksum.
type BlockDigest [sha256.Size]byte

// ComputeBlockDigest returns the digest of one block.
func ComputeBlockDigest(content []byte) BlockDigest { return sha256.Sum256(content) }

// IsKnown reports whether d is the digest of a content.
func (d BlockDigest) IsKnown() bool { return d != BlockDigest{} }

// CodeFields implements codec.Value.
func (d *BlockDigest) CodeFields(c *codec.Codec) { codec.CodeFixedBytes(c, d[:]) }

// codeDigests codes a list in whose place earlier versions have checksums. It sends those peers none, and discards theirs.
func codeDigests(c *codec.Codec, digests *[]BlockDigest) {
	if c.HasVersion(version5) {
		codec.CodeValues(c, digests)
	} else {
		codec.CodeSlice(c, new([]uint64), codec.CodeFixed64)
	}
}
