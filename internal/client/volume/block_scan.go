package volume

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/client/blockset"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// scanConcurrency is the number of requests that one call of a BlockScanner keeps in flight.
const scanConcurrency = 8

// BlockScanner reads whole blocks and their checksums without the cache, from a volume of OpenReader between
// BeginRead and EndRead. Every block must start below the volume's size. It is safe for concurrent use.
type BlockScanner struct{ *Volume }

// ReadBlocks stores the content of the ascending blocks consecutively in data.
func (s BlockScanner) ReadBlocks(ctx context.Context, blocks []uint64, data []byte) error {
	all := blockset.Set{List: blocks}
	return s.visitBlocks(ctx, blocks, func(block uint64, content []byte) { copy(data[all.CountBelow(block)*blockSize:], content) })
}

// visitBlocks calls visit concurrently.
func (s BlockScanner) visitBlocks(ctx context.Context, blocks []uint64, visit blockVisitor) error {
	readers, readerCtx := errgroup.WithContext(ctx)
	readers.SetLimit(scanConcurrency)
	for _, request := range s.planRequests(blocks) {
		readers.Go(func() (err error) {
			defer panics.Capture(&err)
			if err := cmp.Or(readerCtx.Err(), s.checkOpen()); err != nil {
				return err
			}
			if err := s.reader.fetchBlocks(request, request.Range, fetchUncached, visit); err != nil {
				return fmt.Errorf("read database %q at block %d: %w", s.name, request.First, err)
			}
			return nil
		})
	}
	return readers.Wait()
}

// planRequests returns a range for each long run of the ascending blocks, and lists by shard for the others.
func (s BlockScanner) planRequests(blocks []uint64) (requests []blockset.Set) {
	scattered := make([][]uint64, s.layout.ShardCount)
	for len(blocks) > 0 {
		run, limit := blockset.Range{First: blocks[0], End: blocks[0] + 1}, s.findTransfer(blocks[0]).End
		for run.End < limit && run.GetCount() < len(blocks) && blocks[run.GetCount()] == run.End {
			run.End++
		}
		if shard := s.layout.GetShard(run.First); run.GetCount() < wire.MaxListedBlockCount/4 {
			scattered[shard] = append(scattered[shard], blocks[:run.GetCount()]...)
		} else {
			requests = append(requests, blockset.Set{Range: run})
		}
		blocks = blocks[run.GetCount():]
	}
	for _, shardBlocks := range scattered {
		for list := range slices.Chunk(shardBlocks, wire.MaxListedBlockCount) {
			requests = append(requests, blockset.WrapList(list))
		}
	}
	return requests
}

// ReadChecksums fills checksums with delta.ComputeChecksum, for the seed 0, of the blocks from firstBlock on.
// It reads only those blocks whose checksums it gets neither from the commit log nor from a replica.
func (s BlockScanner) ReadChecksums(ctx context.Context, firstBlock uint64, checksums []uint64) error {
	readers, readerCtx := errgroup.WithContext(ctx)
	readers.SetLimit(scanConcurrency)
	end := firstBlock + uint64(len(checksums))
	for next := firstBlock; next < end && readerCtx.Err() == nil; {
		blocks := blockset.Range{First: next, End: min(end, s.findChecksumRange(next).End)}
		readers.Go(func() (err error) {
			defer panics.Capture(&err)
			return s.readStripeChecksums(readerCtx, blocks, checksums[blocks.First-firstBlock:blocks.End-firstBlock])
		})
		next = blocks.End
	}
	return cmp.Or(readers.Wait(), ctx.Err())
}

// findChecksumRange returns the stripe of block, or the part of it whose checksums one request can list.
func (d *database) findChecksumRange(block uint64) blockset.Range {
	return blockset.FindTransfer(d.layout, wire.MaxListedChecksumCount, block)
}

// listKnownChecksums sets checksums[block-blocks.First] for each of blocks whose checksum the commit log or a replica has.
func (r *reader) listKnownChecksums(ctx context.Context, blocks blockset.Set, checksums []uint64) error {
	content := r.state.takeSealedSnapshot()
	defer r.state.releaseSnapshot()
	copy(checksums, r.listPinnedChecksums(ctx, blocks.Range, &content))
	chunks := chunkFinder{chunkStore: r.getChunkStore()}
	defer chunks.releaseSlot()
	for _, sealed := range content.sealedLayers {
		for offset := range blocks.GetCount() {
			block := blocks.GetBlock(offset)
			if latest, err := chunks.findChange(sealed, block); err != nil {
				return err
			} else if latest != nil {
				checksums[block-blocks.First] = latest.Checksum
			}
		}
	}
	return nil
}

func (s BlockScanner) readStripeChecksums(ctx context.Context, blocks blockset.Range, checksums []uint64) error {
	if err := s.reader.listKnownChecksums(ctx, blockset.Set{Range: blocks}, checksums); err != nil {
		return err
	}
	var unknownBlocks []uint64
	for offset, checksum := range checksums {
		if checksums[offset] ^= s.checksumSeed; checksum == 0 {
			unknownBlocks = append(unknownBlocks, blocks.First+uint64(offset))
		}
	}
	return s.visitBlocks(ctx, unknownBlocks, func(block uint64, content []byte) {
		checksums[block-blocks.First] = delta.ComputeChecksum(0, block, content)
	})
}

// listPinnedChecksums returns nil if the shard is empty at the checkpoint, or no replica answers.
// The caller then reads the blocks, which repeats its requests, replaces a lost pin and reports a lasting failure.
func (r *reader) listPinnedChecksums(ctx context.Context, blocks blockset.Range, content *snapshot) []uint64 {
	shard := r.layout.GetShard(blocks.First)
	pin, release, err := r.session.(readerSession).BorrowPin(ctx, shard)
	if err != nil {
		return nil
	}
	defer release()
	checksums, _ := pin.ListChecksums(ctx, quorum.BlockRead{
		FirstBlock: blocks.First, BlockCount: blocks.GetCount(), MinVersion: content.checkpoint.GetShardVersion(shard), MaxVersion: content.head.LSN,
	})
	return checksums
}

// GetPosition returns that of the last commit that the scanner reads.
func (s BlockScanner) GetPosition() wire.Position {
	head, _ := s.state.getHead()
	return head
}

// GetChecksumSeed returns that of the blocks in the volume's records.
func (s BlockScanner) GetChecksumSeed() uint64 { return s.checksumSeed }

// GetHistory returns the history of the commits that the scanner reads.
func (s BlockScanner) GetHistory() *placement.History {
	return s.follower.GetHistory()
}
