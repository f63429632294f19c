package archive

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"hash"
	"io"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// blockHash is the function whose results the indexes of a layer hold. All layers of a point have the same.
type blockHash uint8

const (
	// hashXXH3 is that of release 0.3.0. It detects damage, but cannot show that a block is unchanged, so no increment follows such a layer.
	// Its 8 bytes are the start of a digest.
	hashXXH3 blockHash = iota
	hashSHA256
)

func getBlockHash(layers []layer) blockHash {
	if len(layers) == 0 {
		return hashSHA256
	}
	return layers[0].hash
}

// getBytes returns the part of digest that is stored and hashed.
func (h blockHash) getBytes(digest *wire.BlockDigest) []byte {
	if h == hashXXH3 {
		return digest[:8]
	}
	return digest[:]
}

func (h blockHash) computeDigest(block uint64, content []byte) (digest wire.BlockDigest) {
	if h == hashSHA256 {
		return wire.ComputeBlockDigest(content)
	}
	binary.LittleEndian.PutUint64(digest[:], delta.ComputeChecksum(0, block, content))
	return digest
}

func (h blockHash) codeDigest(c *codec.Codec, digest *wire.BlockDigest) {
	codec.CodeFixedBytes(c, h.getBytes(digest))
}

func (h blockHash) writeDigests(destination hash.Hash, digests []wire.BlockDigest) {
	for index := range digests {
		_, _ = destination.Write(h.getBytes(&digests[index])) // A hash accepts every write.
	}
}

// fileDigests is a DigestSource for a file of whole blocks.
type fileDigests struct {
	file io.ReaderAt
	hash blockHash
}

func (f fileDigests) ReadDigests(ctx context.Context, firstBlock uint64, digests []wire.BlockDigest) error {
	reader := bufio.NewReaderSize(io.NewSectionReader(f.file, int64(firstBlock*blockSize), int64(len(digests)*blockSize)), 64*blockSize)
	content := make([]byte, blockSize)
	for offset := range digests {
		if _, err := io.ReadFull(reader, content); err != nil {
			return fmt.Errorf("read block %d of the restored file: %w", firstBlock+uint64(offset), err)
		}
		digests[offset] = f.hash.computeDigest(firstBlock+uint64(offset), content)
	}
	return ctx.Err()
}
