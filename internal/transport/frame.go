package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Frame layout, little-endian: payloadSize (4 bytes) | requestID (8 bytes) | payload.
// The payload is a wire.Request or the wire.Reply to it. TLS authenticates
// every byte, and the handshake selects the wire.ProtocolVersion.
const (
	requestIDOffset = 4
	frameHeaderSize = 12
)

// freeBulkBufferCount is the number of send buffers that a client keeps for ClassBulk.
const freeBulkBufferCount = 16

// bufferPool recycles send buffers, so that an idle connection holds none.
type bufferPool struct {
	pool sync.Pool
	// freeList, if not nil, replaces pool.
	freeList channels.FreeList
	// initialSize is the capacity of a new buffer.
	initialSize int
}

func (p *bufferPool) getBuffer() *[]byte {
	if p.freeList != nil {
		return p.freeList.GetBuffer(p.initialSize)
	}
	if buffer, isCached := p.pool.Get().(*[]byte); isCached {
		return buffer
	}
	return new(make([]byte, 0, p.initialSize))
}

func (p *bufferPool) putBuffer(buffer *[]byte) {
	if p.freeList != nil {
		p.freeList.PutBuffer(buffer)
		return
	}
	*buffer = (*buffer)[:0]
	p.pool.Put(buffer)
}

// oversizedFrameError reports a payload above wire.MaxMessageSize.
type oversizedFrameError struct {
	requestID   uint64
	payloadSize int
}

func (e *oversizedFrameError) Error() string {
	return fmt.Sprintf("message of %d bytes exceeds the limit of %d bytes", e.payloadSize, wire.MaxMessageSize)
}

func (e *oversizedFrameError) Unwrap() error { return wire.StatusInvalid }

// encodeFrame returns a buffer from pool that holds one frame of wire.MaxProtocolVersion.
func encodeFrame(pool *bufferPool, requestID uint64, payload codec.Value) (*[]byte, error) {
	buffer := pool.getBuffer()
	*buffer = appendFrame((*buffer)[:0], requestID, payload, wire.MaxProtocolVersion)
	if payloadSize := len(*buffer) - frameHeaderSize; payloadSize > wire.MaxMessageSize {
		return nil, &oversizedFrameError{requestID, payloadSize}
	}
	return buffer, nil
}

func appendFrame(buffer []byte, requestID uint64, payload codec.Value, version wire.ProtocolVersion) []byte {
	start := len(buffer)
	buffer = codec.AppendVersion(append(buffer, make([]byte, frameHeaderSize)...), payload, codec.Version(version))
	binary.LittleEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-frameHeaderSize))
	binary.LittleEndian.PutUint64(buffer[start+requestIDOffset:], requestID)
	return buffer
}

type frame struct {
	requestID uint64
	payload   []byte
	// aliasesScratch is true if payload aliases the scratch buffer of readFrame.
	aliasesScratch bool
}

// decodePayload decodes into value, which the caller may retain unless allowsAlias is set.
func (f frame) decodePayload(value codec.Value, version wire.ProtocolVersion, allowsAlias bool) error {
	return codec.DecodeVersion(f.payload, value, codec.Version(version), f.aliasesScratch && !allowsAlias)
}

// errAwaitsMemory means that payloadAccount.reservePayload has refused the next payload for now.
var errAwaitsMemory = errors.New("the frame waits for memory")

// payloadAccount limits the memory of a frameReader. A small frame that arrives whole causes no call.
type payloadAccount interface {
	// reservePayload precedes the allocation of a large payload. After false, the stream's
	// owner is saturated until another call would succeed.
	reservePayload(size int, messageType wire.Type) bool
	// chargePayload records the allocation for a small payload that is incomplete.
	chargePayload(size int)
	// releasePayload follows either call when the payload is complete.
	releasePayload()
}

// frameReader parses frames from a non-blocking source.
type frameReader struct {
	// account is nil on a client, whose own requests bound the replies.
	account payloadAccount
	// header also has the first byte of a large payload, which is the type of a request.
	header       [frameHeaderSize + 1]byte
	headerOffset int
	// partialPayload is the received prefix of a payload. Its capacity is the payload's size.
	partialPayload []byte
}

// readHeader fills the first size bytes of header.
func (r *frameReader) readHeader(source io.Reader, size int) error {
	if r.headerOffset >= size {
		return nil
	}
	readSize, err := io.ReadFull(source, r.header[r.headerOffset:size])
	r.headerOffset += readSize
	return err
}

// readFrame returns the next frame, in scratch if it fits and arrives whole.
// After an error from source, the next call resumes the incomplete frame.
func (r *frameReader) readFrame(source io.Reader, scratch []byte) (frame, error) {
	if err := r.readHeader(source, frameHeaderSize); err != nil {
		return frame{}, err
	}
	payloadSize := int(binary.LittleEndian.Uint32(r.header[:]))
	result := frame{requestID: binary.LittleEndian.Uint64(r.header[requestIDOffset:]), payload: r.partialPayload}
	switch {
	case payloadSize > wire.MaxMessageSize:
		return frame{}, &oversizedFrameError{result.requestID, payloadSize}
	case result.payload != nil:
	case payloadSize <= len(scratch):
		result.payload, result.aliasesScratch = scratch[:0], true
	default:
		if err := r.readHeader(source, len(r.header)); err != nil {
			return frame{}, err
		}
		if r.account != nil && !r.account.reservePayload(payloadSize, wire.Type(r.header[frameHeaderSize])) {
			return frame{}, errAwaitsMemory
		}
		result.payload = append(make([]byte, 0, payloadSize), r.header[frameHeaderSize])
	}
	size, err := io.ReadFull(source, result.payload[len(result.payload):payloadSize])
	result.payload = result.payload[: len(result.payload)+size : payloadSize]
	if err != nil {
		r.partialPayload = result.payload
		if result.aliasesScratch {
			r.partialPayload = append(make([]byte, 0, payloadSize), result.payload...)
			if r.account != nil {
				r.account.chargePayload(payloadSize)
			}
		}
		return frame{}, err
	}
	if !result.aliasesScratch && r.account != nil {
		r.account.releasePayload()
	}
	r.headerOffset, r.partialPayload = 0, nil
	return result, nil
}
