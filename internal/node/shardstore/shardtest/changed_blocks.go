package shardtest

import (
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// ListChangedBlocks returns what a replica at the latest version lists since a version. It fails if that lacks a block that a later commit has written.
func (h *History) ListChangedBlocks(store shardstore.Interface, since uint64) (blocks []uint64, err error) {
	request := wire.ListChangedBlocks{Route: wire.Route{Name: h.Key.Name}, Shard: h.Key.Shard, Since: since, EndBlock: uint64(h.GetBlockCount()), MinVersion: h.GetLSN()}
	for request.FirstBlock < request.EndBlock {
		page, err := store.ListChangedBlocks(&request)
		if err != nil {
			return nil, err
		}
		for _, distance := range page.Distances {
			request.FirstBlock += distance
			blocks = append(blocks, request.FirstBlock)
		}
		request.FirstBlock = page.NextBlock
	}
	for _, later := range h.commits[since+1:] {
		for block := range later.deltas {
			if _, isListed := slices.BinarySearch(blocks, block); !isListed && block < request.EndBlock {
				return nil, fmt.Errorf("block %d of %v has changed since version %d, and is not listed", block, h.Key, since)
			}
		}
	}
	return blocks, nil
}
