package volume

import (
	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// uploadChunks stores the dirty blocks in chunks, and returns the payload that indexes them.
//
// A chunk holds blocks of one shard, so that a checkpoint reads it once. Where
// possible it ends at a multiple of transferBlockCount, as read-ahead requests do.
func (v *Volume) uploadChunks() ([]byte, error) {
	transferBlockCount := uint64(v.manager.limits.TransferBlockCount)
	if err := v.dirtyBlocks.preuploader.stopUploads(); err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(v.ctx)
	references := make([][]*chunkReference, v.layout.ShardCount)
	collected := make([][]uint64, v.layout.ShardCount)
	startUpload := func(shard int) error {
		blocks := collected[shard]
		if len(blocks) == 0 {
			return nil
		}
		if err := acquireSlot(ctx, v.manager.uploadSlots); err != nil {
			return err
		}
		reference := &chunkReference{firstBlock: blocks[0], lastBlock: blocks[len(blocks)-1]}
		references[shard], collected[shard] = append(references[shard], reference), nil
		group.Go(func() (err error) {
			defer v.manager.uploadSlots.Release(1)
			defer panics.Capture(&err)
			reference.id, err = v.uploadChunk(func(visit blockVisitor) error { return v.dirtyBlocks.visitBlocks(blocks, visit) })
			return err
		})
		return nil
	}
	group.Go(func() (err error) {
		defer panics.Capture(&err)
		var uploadedEnd uint64
		for block := range v.dirtyBlocks.listBlocks() {
			if block < uploadedEnd {
				continue
			}
			shard, uploaded := int(v.layout.GetShard(block)), v.dirtyBlocks.preuploader.findChunk(block)
			if blocks := collected[shard]; uploaded != nil || 2*uint64(len(blocks)) >= transferBlockCount &&
				blocks[len(blocks)-1]/transferBlockCount != block/transferBlockCount {
				if err := startUpload(shard); err != nil {
					return err
				}
			}
			if uploaded != nil {
				references[shard], uploadedEnd = append(references[shard], uploaded), uploaded.lastBlock+1
			} else {
				collected[shard] = append(collected[shard], block)
			}
		}
		for shard := range collected {
			if err := startUpload(shard); err != nil {
				return err
			}
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	index := chunkIndex{blockCount: uint64(v.dirtyBlocks.getCount()), chunksByShard: make([][]chunkReference, len(references))}
	for shard := range references {
		for _, reference := range references[shard] {
			index.chunksByShard[shard] = append(index.chunksByShard[shard], *reference)
		}
	}
	return codec.AppendValue([]byte{formatChunkIndex}, &index), nil
}

// encodeChunk appends to dst the chunk of the blocks that visitBlocks supplies.
func (v *Volume) encodeChunk(dst []byte, visitBlocks func(blockVisitor) error) ([]byte, error) {
	dst = append(dst, formatDeltas)
	err := visitBlocks(func(index uint64, content []byte) {
		dst = delta.AppendWholeBlock(dst, index, delta.ComputeChecksum(v.checksumSeed, index, content), content)
	})
	return dst, err
}

func (v *Volume) uploadChunk(visitBlocks func(blockVisitor) error) (wire.ChunkID, error) {
	buffer := v.manager.acquireBuffer()
	defer v.manager.transferBuffers.PutBuffer(buffer)
	payload, err := v.encodeChunk(*buffer, visitBlocks)
	if err != nil {
		return wire.ChunkID{}, err
	}
	v.counters.chunkBytes.Add(uint64(len(payload)))
	return v.session.WriteChunk(payload)
}
