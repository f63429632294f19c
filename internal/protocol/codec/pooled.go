package codec

import (
	"bytes"
	"sync"
)

const pooledCapacity = 40 << 10

var bytesPool = sync.Pool{New: func() any { return new([pooledCapacity]byte) }}

// CodePooledBytes is CodeBytes, except that DecodeCopy reuses the memory of earlier arguments of RecycleBytes.
func CodePooledBytes(c *Codec, field *[]byte) {
	if !c.copiesBytes {
		CodeBytes(c, field)
		return
	}
	var size uint64
	switch CodeInteger(c, &size); {
	case size >= pooledCapacity:
		*field = bytes.Clone(c.consumeBytes(size))
	case size > 0:
		buffer := bytesPool.Get().(*[pooledCapacity]byte)
		*field = buffer[:copy(buffer[:], c.consumeBytes(size))]
	}
}

// RecycleBytes sets a field that CodePooledBytes has decoded to nil. Nothing may refer to its bytes any more.
func RecycleBytes(field *[]byte) {
	// A field that aliases the input has no spare capacity.
	if data := *field; len(data) < cap(data) && cap(data) == pooledCapacity {
		bytesPool.Put((*[pooledCapacity]byte)(data[:cap(data)]))
	}
	*field = nil
}
