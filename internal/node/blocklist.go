package node

import (
	"fmt"
	"math"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// blockReader reads the one block of request. It returns nil for both results to leave the block to the next reader.
type blockReader func(request *wire.ReadBlocks) (*wire.BlockRange, error)

// gatherBlocks answers a request that has Blocks. It passes the results of all readers but the last to recycle.
func gatherBlocks(request *wire.ReadBlocks, recycle func(*wire.BlockRange), readers ...blockReader) (*wire.BlockRange, error) {
	count := len(request.Blocks)
	if count > wire.MaxListedBlockCount {
		return nil, fmt.Errorf("%w: read of %d listed blocks, limit %d", wire.StatusInvalid, count, wire.MaxListedBlockCount)
	}
	result := &wire.BlockRange{AppliedLSN: math.MaxUint64, Checksums: make([]uint64, count), Data: make([]byte, count*placement.BlockSize)}
	single := *request
	single.BlockCount, single.Blocks = 1, nil
	for readerIndex, readBlock := range readers {
		for index, block := range request.Blocks {
			if result.Checksums[index] != 0 {
				continue
			}
			single.FirstBlock = block
			part, err := readBlock(&single)
			if err != nil {
				return nil, err
			} else if part == nil {
				continue
			}
			result.AppliedLSN, result.MaxWrittenLSN = min(result.AppliedLSN, part.AppliedLSN), max(result.MaxWrittenLSN, part.MaxWrittenLSN)
			result.Checksums[index] = part.Checksums[0]
			if copy(result.Data[index*placement.BlockSize:], part.Data); readerIndex < len(readers)-1 {
				recycle(part)
			}
		}
	}
	return result, nil
}

// readBlockList starts the disk reads of all blocks before it waits for any.
func (n *Node) readBlockList(request *wire.ReadBlocks) (*wire.BlockRange, error) {
	return gatherBlocks(request, n.shards.RecyclePointRead,
		func(single *wire.ReadBlocks) (*wire.BlockRange, error) { return n.shards.ReadCachedBlocks(single), nil },
		func(single *wire.ReadBlocks) (*wire.BlockRange, error) { return n.shards.ReadPointBlocks(single), nil },
		n.shards.ReadBlocks)
}

func (n *Node) readPinnedBlocks(request *wire.ReadPinnedBlocks) (*wire.BlockRange, error) {
	if len(request.Blocks) == 0 {
		return n.shards.ReadPinnedBlocks(request)
	}
	return gatherBlocks(&request.ReadBlocks, nil, func(single *wire.ReadBlocks) (*wire.BlockRange, error) {
		return n.shards.ReadPinnedBlocks(&wire.ReadPinnedBlocks{ReadBlocks: *single, PinID: request.PinID})
	})
}
