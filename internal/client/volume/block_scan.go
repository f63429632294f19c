package volume

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/client/blockset"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	// scanConcurrency is the number of requests that one call of a BlockScanner keeps in flight.
	scanConcurrency = 8
	// maxRetainedBlockCount bounds the blocks that ReadDigests downloads and keeps for ReadBlocks.
	maxRetainedBlockCount = 512
)

// BlockScanner reads whole blocks and their digests without the cache, from a volume of OpenReader between
// BeginRead and EndRead. Every block must start below the volume's size. It is safe for concurrent use.
type BlockScanner struct {
	*Volume
	retained *retainedBlocks
}

type retainedBlocks struct {
	count atomic.Int64
	// contents maps the index of a block to its []byte.
	contents sync.Map
}

// NewBlockScanner returns a scanner for the current read transaction of database.
func NewBlockScanner(database *Volume) BlockScanner { return BlockScanner{database, &retainedBlocks{}} }

// ReadBlocks stores the content of the ascending blocks consecutively in data.
func (s BlockScanner) ReadBlocks(ctx context.Context, blocks []uint64, data []byte) error {
	all := blockset.Set{List: blocks}
	storeBlock := func(block uint64, content []byte) { copy(data[all.CountBelow(block)*blockSize:], content) }
	return s.visitBlocks(ctx, slices.DeleteFunc(slices.Clone(blocks), func(block uint64) bool {
		content, isRetained := s.retained.contents.Load(block)
		if isRetained {
			storeBlock(block, content.([]byte))
		}
		return isRetained
	}), storeBlock)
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

// ReadDigests fills digests with those of the blocks from firstBlock on.
// It downloads only the blocks that the commit log changes, and those whose digests no replica lists.
func (s BlockScanner) ReadDigests(ctx context.Context, firstBlock uint64, digests []wire.BlockDigest) error {
	readers, readerCtx := errgroup.WithContext(ctx)
	readers.SetLimit(scanConcurrency)
	end := firstBlock + uint64(len(digests))
	for next := firstBlock; next < end && readerCtx.Err() == nil; {
		blocks := blockset.Range{First: next, End: min(end, s.findChecksumRange(next).End)}
		readers.Go(func() (err error) {
			defer panics.Capture(&err)
			return s.readStripeDigests(readerCtx, blocks, digests[blocks.First-firstBlock:blocks.End-firstBlock])
		})
		next = blocks.End
	}
	return cmp.Or(readers.Wait(), ctx.Err())
}

// findChecksumRange returns the stripe of block, or the part of it whose digests one request can list.
func (d *database) findChecksumRange(block uint64) blockset.Range {
	return blockset.FindTransfer(d.layout, wire.MaxListedChecksumCount, block)
}

// listKnownDigests returns one digest for each of blocks, which are in one findChecksumRange.
// It is unknown if the commit log changes the block, or no replica lists it.
func (r *reader) listKnownDigests(ctx context.Context, blocks blockset.Set) ([]wire.BlockDigest, error) {
	content := r.state.takeSealedSnapshot()
	defer r.state.releaseSnapshot()
	chunks := chunkFinder{chunkStore: r.getChunkStore()}
	defer chunks.releaseSlot()
	unchanged := blocks.ListBlocks()
	for _, sealed := range content.sealedLayers {
		remaining := unchanged[:0]
		for _, block := range unchanged {
			if latest, err := chunks.findChange(sealed, block); err != nil {
				return nil, err
			} else if latest == nil {
				remaining = append(remaining, block)
			}
		}
		unchanged = remaining
	}
	digests := make([]wire.BlockDigest, blocks.GetCount())
	for index, digest := range r.listPinnedDigests(ctx, unchanged, &content) {
		digests[blocks.CountBelow(unchanged[index])] = digest
	}
	return digests, nil
}

func (s BlockScanner) readStripeDigests(ctx context.Context, blocks blockset.Range, digests []wire.BlockDigest) error {
	known, err := s.reader.listKnownDigests(ctx, blockset.Set{Range: blocks})
	if err != nil {
		return err
	}
	var unknownBlocks []uint64
	for offset, digest := range known {
		if digests[offset] = digest; !digest.IsKnown() {
			unknownBlocks = append(unknownBlocks, blocks.First+uint64(offset))
		}
	}
	return s.visitBlocks(ctx, unknownBlocks, func(block uint64, content []byte) {
		if digests[block-blocks.First] = wire.ComputeBlockDigest(content); s.retained.count.Add(1) <= maxRetainedBlockCount {
			s.retained.contents.Store(block, slices.Clone(content))
		}
	})
}

// listPinnedDigests returns nil if the shard is empty at the checkpoint, or no replica answers.
// The caller then reads the blocks, which repeats its requests, replaces a lost pin and reports a lasting failure.
func (r *reader) listPinnedDigests(ctx context.Context, blocks []uint64, content *snapshot) []wire.BlockDigest {
	if len(blocks) == 0 {
		return nil
	}
	shard := r.layout.GetShard(blocks[0])
	pin, release, err := r.session.(readerSession).BorrowPin(ctx, shard)
	if err != nil {
		return nil
	}
	defer release()
	digests, _ := pin.ListDigests(ctx, quorum.BlockRead{Blocks: blocks, MinVersion: content.checkpoint.GetShardVersion(shard), MaxVersion: content.head.LSN})
	return digests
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
