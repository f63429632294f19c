package volume

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// maxUploadPassCount bounds a commit during which one member after another stops.
const maxUploadPassCount = 5

// uploadChunks stores the dirty blocks in chunks, and returns the payload that indexes them.
func (c *committer) uploadChunks(ctx context.Context) ([]byte, error) {
	nonce := c.session.GenerateNonce()
	for passIndex := range maxUploadPassCount {
		// A later pass sends only the chunks that have lost a holder. If it waited for the write rate, it would last until the next holder stops.
		payload, err := c.runUploadPass(ctx, nonce, passIndex == 0)
		if err != nil {
			return nil, err
		}
		if isComplete, err := c.session.ConfirmChunks(c.ctx); err != nil || isComplete {
			return payload, err
		}
		c.dirtyBlocks.preuploader.reset()
	}
	return nil, fmt.Errorf("%w: holders of the transaction's chunks have stopped during each of %d uploads", quorum.ErrUnavailable, maxUploadPassCount)
}

// runUploadPass uploads the blocks that no early chunk holds. The chunk with the last block is always one of them, and its mark has nonce.
//
// A chunk holds blocks of one shard, so that a checkpoint reads it once. Where
// possible it ends at a multiple of transferBlockCount, as read-ahead requests do.
func (c *committer) runUploadPass(ctx context.Context, nonce uint64, waitsForRate bool) ([]byte, error) {
	transferBlockCount := uint64(c.manager.limits.TransferBlockCount)
	if err := c.dirtyBlocks.preuploader.stopUploads(); err != nil {
		return nil, err
	}
	var lastBlock uint64
	for block := range c.dirtyBlocks.listBlocks() {
		lastBlock = block
	}
	c.dirtyBlocks.preuploader.invalidateBlock(lastBlock)
	group, ctx := errgroup.WithContext(ctx)
	references := make([][]*wire.ChunkReference, c.layout.ShardCount)
	collected := make([][]uint64, c.layout.ShardCount)
	startUpload := func(shard int) error {
		blocks := collected[shard]
		if len(blocks) == 0 {
			return nil
		}
		if waitsForRate {
			if err := c.session.DelayWrite(ctx, len(blocks)*blockSize); err != nil {
				return err
			}
		}
		if err := acquireSlot(ctx, c.manager.uploadSlots); err != nil {
			return err
		}
		reference := &wire.ChunkReference{FirstBlock: blocks[0], LastBlock: blocks[len(blocks)-1]}
		references[shard], collected[shard] = append(references[shard], reference), nil
		group.Go(func() (err error) {
			defer c.manager.uploadSlots.Release(1)
			defer panics.Capture(&err)
			store := c.getChunkStore()
			if reference.LastBlock == lastBlock {
				store.markKey = nonce
			}
			reference.ID, err = store.uploadChunk(func(visit blockVisitor) error { return c.dirtyBlocks.visitBlocks(blocks, visit) })
			return err
		})
		return nil
	}
	group.Go(func() (err error) {
		defer panics.Capture(&err)
		var uploadedEnd uint64
		for block := range c.dirtyBlocks.listBlocks() {
			if block < uploadedEnd {
				continue
			}
			shard, uploaded := int(c.layout.GetShard(block)), c.dirtyBlocks.preuploader.findChunk(block)
			if blocks := collected[shard]; uploaded != nil || 2*uint64(len(blocks)) >= transferBlockCount &&
				blocks[len(blocks)-1]/transferBlockCount != block/transferBlockCount {
				if err := startUpload(shard); err != nil {
					return err
				}
			}
			if uploaded != nil {
				references[shard], uploadedEnd = append(references[shard], uploaded), uploaded.LastBlock+1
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
	index := wire.ChunkIndex{BlockCount: uint64(c.dirtyBlocks.getCount()), ChunksByShard: make([][]wire.ChunkReference, len(references))}
	for shard := range references {
		for _, reference := range references[shard] {
			index.ChunksByShard[shard] = append(index.ChunksByShard[shard], *reference)
		}
	}
	return codec.AppendValue([]byte{byte(wire.RecordChunkIndex)}, &index), nil
}
