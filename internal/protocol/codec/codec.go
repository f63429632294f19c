// Package codec is the binary encoding of every wire message and log entry.
//
// A type lists its fields once, in a CodeFields method that serves both
// directions. Integers are varints, checksums and random identifiers are 8
// little-endian bytes, and strings and slices have a varint length prefix.
package codec

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
)

// ErrMalformed reports input that is not the encoding of the expected type.
var ErrMalformed = errors.New("malformed encoding")

// maxElementCount bounds the memory that decoding one slice can allocate.
const maxElementCount = 1 << 20

// Value is a type that has a binary encoding.
type Value interface {
	// CodeFields passes every field to c, in encoding order.
	CodeFields(c *Codec)
}

// Version selects one of the layouts of a value that has gained fields; see Codec.HasVersion.
type Version uint8

// NewestVersion selects the layout with every field.
const NewestVersion Version = 0

// Codec is the state of one encoding or decoding pass.
type Codec struct {
	buffer     []byte
	isDecoding bool
	// copiesBytes makes decoded byte slices independent of buffer.
	copiesBytes bool
	// isInSection makes the fields after the end of buffer decode as zero.
	isInSection bool
	// version is that of the layout, or NewestVersion.
	version Version
	err     error
}

// codecPool saves an allocation per message: a Codec escapes through the Value interface.
var codecPool = sync.Pool{New: func() any { return new(Codec) }}

func (c *Codec) returnToPool() {
	*c = Codec{}
	codecPool.Put(c)
}

// AppendValue appends the encoding of value to buffer. It does not modify value.
func AppendValue(buffer []byte, value Value) []byte {
	return AppendVersion(buffer, value, NewestVersion)
}

// AppendVersion is AppendValue for the layout of version.
func AppendVersion(buffer []byte, value Value, version Version) []byte {
	c := codecPool.Get().(*Codec)
	defer c.returnToPool()
	c.buffer, c.version = buffer, version
	value.CodeFields(c)
	return c.buffer
}

// DecodeValue decodes all of data into value. Byte slices in value alias data.
func DecodeValue(data []byte, value Value) error {
	return DecodeVersion(data, value, NewestVersion, false)
}

// DecodeCopy is DecodeValue for data that the caller reuses. Byte slices in value are copies.
func DecodeCopy(data []byte, value Value) error {
	return DecodeVersion(data, value, NewestVersion, true)
}

// DecodeVersion is DecodeValue, or with copiesBytes DecodeCopy, for the layout of version.
func DecodeVersion(data []byte, value Value, version Version, copiesBytes bool) error {
	c := codecPool.Get().(*Codec)
	defer c.returnToPool()
	c.buffer, c.isDecoding, c.version, c.copiesBytes = data, true, version, copiesBytes
	value.CodeFields(c)
	if len(c.buffer) > 0 {
		c.Reject("%d trailing bytes", len(c.buffer))
	}
	return c.err
}

// IsDecoding reports whether the pass writes to the fields.
func (c *Codec) IsDecoding() bool { return c.isDecoding }

// HasVersion reports whether the layout of the pass has the fields that version has added. Otherwise they decode as zero.
func (c *Codec) HasVersion(version Version) bool {
	return c.version == NewestVersion || c.version >= version
}

// AppendEncoded adds the result of an earlier AppendValue to an encoding pass.
func (c *Codec) AppendEncoded(data []byte) { c.buffer = append(c.buffer, data...) }

// Reject fails a decoding pass. Only the first failure is reported.
func (c *Codec) Reject(format string, arguments ...any) {
	if c.err == nil {
		c.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
	}
	c.buffer = nil
}

func (c *Codec) consumeBytes(size uint64) []byte {
	if size > uint64(len(c.buffer)) {
		c.Reject("field of %d bytes, but %d bytes remain", size, len(c.buffer))
		return nil
	}
	data := c.buffer[:size:size]
	c.buffer = c.buffer[size:]
	return data
}

type integer interface {
	~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int | ~int64
}

// CodeInteger codes an integer as a varint. A negative value takes 10 bytes.
func CodeInteger[T integer](c *Codec, field *T) {
	if !c.isDecoding {
		c.buffer = binary.AppendUvarint(c.buffer, uint64(*field))
		return
	}
	value, size := binary.Uvarint(c.buffer)
	if size <= 0 && !c.isFieldAbsent() || uint64(T(value)) != value {
		c.Reject("integer is truncated or out of range for %T", *field)
		return
	}
	*field, c.buffer = T(value), c.buffer[size:]
}

// CodeFixed64 codes a uniformly distributed value as 8 bytes.
func CodeFixed64(c *Codec, field *uint64) {
	if !c.isDecoding {
		c.buffer = binary.LittleEndian.AppendUint64(c.buffer, *field)
	} else if c.isFieldAbsent() {
		*field = 0
	} else if data := c.consumeBytes(8); len(data) == 8 {
		*field = binary.LittleEndian.Uint64(data)
	}
}

// CodeFixedBytes codes all of field, without its length.
func CodeFixedBytes(c *Codec, field []byte) {
	switch {
	case !c.isDecoding:
		c.buffer = append(c.buffer, field...)
	case c.isFieldAbsent():
		clear(field)
	default:
		copy(field, c.consumeBytes(uint64(len(field))))
	}
}

// CodeBool codes a boolean as one byte.
func CodeBool(c *Codec, field *bool) {
	var value uint8
	if *field {
		value = 1
	}
	CodeInteger(c, &value)
	if c.isDecoding {
		*field = value != 0
	}
}

// CodeBytes codes a byte slice. DecodeValue makes it alias the input.
func CodeBytes(c *Codec, field *[]byte) {
	size := uint64(len(*field))
	CodeInteger(c, &size)
	if !c.isDecoding {
		c.buffer = append(c.buffer, *field...)
	} else if size > 0 {
		if *field = c.consumeBytes(size); c.copiesBytes {
			*field = bytes.Clone(*field)
		}
	}
}

// CodeString codes a string.
func CodeString(c *Codec, field *string) {
	size := uint64(len(*field))
	CodeInteger(c, &size)
	if c.isDecoding {
		*field = string(c.consumeBytes(size))
	} else {
		c.buffer = append(c.buffer, *field...)
	}
}

// CodeSlice codes a slice whose elements are coded by codeElement. Decoding reuses its capacity.
func CodeSlice[T any](c *Codec, field *[]T, codeElement func(*Codec, *T)) {
	count := uint64(len(*field))
	CodeInteger(c, &count)
	if c.isDecoding && count > 0 {
		if count > min(uint64(len(c.buffer)), maxElementCount) {
			c.Reject("slice of %d elements in %d bytes", count, len(c.buffer))
			return
		}
		*field = slices.Grow((*field)[:0], int(count))[:count]
		clear(*field)
	}
	// A section can end before a slice, but not inside it.
	wasInSection := c.isInSection
	c.isInSection = false
	for index := range *field {
		codeElement(c, &(*field)[index])
	}
	c.isInSection = wasInSection
}

// CodeValues codes a slice of values.
func CodeValues[T any, P interface {
	*T
	Value
}](c *Codec, field *[]T) {
	CodeSlice(c, field, func(c *Codec, element *T) { P(element).CodeFields(c) })
}
