package node

import (
	"fmt"
	"math"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// gatherBlocks answers request with one call of readRange, or with one for each of its Blocks.
func gatherBlocks(request *wire.ReadBlocks, readRange func(*wire.ReadBlocks) (*wire.BlockRange, error)) (*wire.BlockRange, error) {
	count := len(request.Blocks)
	if count == 0 {
		return readRange(request)
	}
	if count > wire.MaxListedBlockCount {
		return nil, fmt.Errorf("%w: read of %d listed blocks, limit %d", wire.StatusInvalid, count, wire.MaxListedBlockCount)
	}
	result := &wire.BlockRange{AppliedLSN: math.MaxUint64, Checksums: make([]uint64, count), Data: make([]byte, count*placement.BlockSize)}
	single := *request
	single.BlockCount, single.Blocks = 1, nil
	for index, block := range request.Blocks {
		single.FirstBlock = block
		part, err := readRange(&single)
		if err != nil {
			return nil, err
		}
		result.AppliedLSN, result.MaxWrittenLSN = min(result.AppliedLSN, part.AppliedLSN), max(result.MaxWrittenLSN, part.MaxWrittenLSN)
		result.Checksums[index] = part.Checksums[0]
		copy(result.Data[index*placement.BlockSize:], part.Data)
	}
	return result, nil
}

func (n *Node) readPinnedBlocks(request *wire.ReadPinnedBlocks) (*wire.BlockRange, error) {
	return gatherBlocks(&request.ReadBlocks, func(blocks *wire.ReadBlocks) (*wire.BlockRange, error) {
		return n.shards.ReadPinnedBlocks(&wire.ReadPinnedBlocks{ReadBlocks: *blocks, PinID: request.PinID})
	})
}
