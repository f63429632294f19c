package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"testing"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// fragmentedReader returns errWouldBlock after every fragment.
type fragmentedReader struct {
	data          []byte
	availableSize int
}

func (r *fragmentedReader) Read(buffer []byte) (int, error) {
	size := copy(buffer, r.data[:min(r.availableSize, len(r.data))])
	if size == 0 {
		return 0, errWouldBlock
	}
	r.data, r.availableSize = r.data[size:], r.availableSize-size
	return size, nil
}

// FuzzReadFrame checks that frames are the same however the input is fragmented.
func FuzzReadFrame(f *testing.F) {
	var frames []byte
	for _, size := range []int{0, 10, 100, 3} {
		buffer, err := encodeFrame(&bufferPool{initialSize: frameHeaderSize}, uint64(size), &wire.Chunk{Payload: bytes.Repeat([]byte{byte(size)}, size)})
		if err != nil {
			f.Fatal(err)
		}
		frames = append(frames, *buffer...)
	}
	for _, fragmentSize := range []uint8{0, 4, 11, 12, 255} {
		f.Add(frames, fragmentSize)
	}
	f.Add(make([]byte, 30), uint8(5))
	f.Add(bytes.Repeat([]byte{255}, 30), uint8(5))
	f.Fuzz(func(t *testing.T, data []byte, fragmentSize uint8) {
		var reader frameReader
		source, scratch := &fragmentedReader{data: data}, make([]byte, 32)
		for {
			actual, err := reader.readFrame(source, scratch)
			if errors.Is(err, errWouldBlock) && len(source.data) > 0 {
				source.availableSize = int(fragmentSize) + 1
				clear(scratch)
				continue
			}
			expected, expectedErr := parseFrame(data)
			if !errors.Is(err, expectedErr) || actual.requestID != expected.requestID || !bytes.Equal(actual.payload, expected.payload) {
				t.Fatalf("frame %v with error %v, expected %v with error %v", actual, err, expected, expectedErr)
			}
			if err != nil {
				return
			}
			data = data[frameHeaderSize+len(actual.payload):]
		}
	})
}

func parseFrame(data []byte) (frame, error) {
	if len(data) < frameHeaderSize {
		return frame{}, errWouldBlock
	}
	switch size := int(binary.LittleEndian.Uint32(data)); {
	case size > wire.MaxMessageSize:
		return frame{}, wire.StatusInvalid
	case len(data) < frameHeaderSize+size:
		return frame{}, errWouldBlock
	default:
		return frame{requestID: binary.LittleEndian.Uint64(data[requestIDOffset:]), payload: data[frameHeaderSize:][:size]}, nil
	}
}
