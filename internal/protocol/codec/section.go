package codec

import (
	"encoding/binary"
	"slices"
)

// CodeSection codes the fields that codeFields passes to c, after their total size in bytes.
//
// A section can gain fields at its end without a new format version. A decoder skips
// the trailing bytes that it has no fields for, and decodes absent trailing fields as zero.
func CodeSection(c *Codec, codeFields func()) {
	if !c.isDecoding {
		start := len(c.buffer)
		codeFields()
		var prefix [binary.MaxVarintLen64]byte
		c.buffer = slices.Insert(c.buffer, start, binary.AppendUvarint(prefix[:0], uint64(len(c.buffer)-start))...)
		return
	}
	var size uint64
	CodeInteger(c, &size)
	section := c.consumeBytes(size)
	remainder, wasInSection := c.buffer, c.isInSection
	c.buffer, c.isInSection = section, true
	codeFields()
	if c.isInSection = wasInSection; c.err == nil {
		c.buffer = remainder
	}
}

// isFieldAbsent reports whether the section that is being decoded ends before the next field.
func (c *Codec) isFieldAbsent() bool { return c.isInSection && len(c.buffer) == 0 }
