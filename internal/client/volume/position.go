package volume

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/client/blockset"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Invariant: each block that a ChangedBlocks does not include has the same bytes at both positions, and at every position between them.

// maxSearchAttemptCount bounds the attempts of a search whose chunks the owner's checkpoints keep freeing.
const maxSearchAttemptCount = 4

// Position identifies the content of a volume, also for another process. Records that change nothing leave it equal.
type Position = wire.ContentPosition

// ErrUnproven reports that the changes since a position are unknown, so every block may differ.
var ErrUnproven = quorum.ErrUnproven

// ChangedBlocks is a superset of the blocks that differ between an earlier position and Position.
type ChangedBlocks struct {
	Position Position
	// listed ends at the first block that differs by the sizes alone, and end is the block count of the larger size.
	listed *blockset.Bitmap
	end    uint64
}

// IncludesBlock reports whether block may have changed. That includes each block beyond either size.
func (c *ChangedBlocks) IncludesBlock(block uint64) bool {
	return block >= c.listed.GetEnd() || c.listed.IncludesBlock(block)
}

// ListRanges yields the blocks that may have changed, in ascending order, up to the larger of the two sizes.
func (c *ChangedBlocks) ListRanges() iter.Seq[blockset.Range] {
	return func(yield func(blockset.Range) bool) {
		for listed := range c.listed.ListRanges() {
			if !yield(listed) {
				return
			}
		}
		if first := c.listed.GetEnd(); first < c.end {
			yield(blockset.Range{First: first, End: c.end})
		}
	}
}

// GetPosition returns the position of the committed content. For a reader that is the content of the latest BeginRead.
func (v *Volume) GetPosition() Position {
	v.state.mutex.Lock()
	defer v.state.mutex.Unlock()
	return v.state.memtable.getPosition()
}

func (o *memtable) getPosition() Position { return o.ownerships.GetPosition(o.head.Size) }

// ProvesPosition reports, without a request, whether the log provably leads from since to the committed content.
func (v *Volume) ProvesPosition(since Position) bool {
	v.state.mutex.Lock()
	defer v.state.mutex.Unlock()
	return v.state.memtable.ownerships.ProvesPosition(since)
}

// FindChangedBlocks compares since, which any process may have got from GetPosition, with the position at the call. It wraps
// ErrUnproven unless the log provably leads from one to the other. An owner may commit meanwhile. A reader calls it between BeginRead and EndRead.
func (v *Volume) FindChangedBlocks(ctx context.Context, since Position) (*ChangedBlocks, error) {
	if err := v.checkOpen(); err != nil {
		return nil, err
	}
	for attemptCount := 1; ; attemptCount++ {
		search, err := v.startSearch(since)
		if err != nil {
			return nil, err
		}
		err = search.askNodes(ctx)
		v.state.mutex.Lock()
		position, checkpointLSN := v.state.memtable.getPosition(), v.state.memtable.checkpoint.LSN
		isProven := v.state.memtable.ownerships.ProvesPosition(search.Position)
		v.state.mutex.Unlock()
		switch {
		case !isProven || v.follower != nil && position != search.Position:
			// The nodes may have answered for a replacement or for another history.
			err = fmt.Errorf("%w: the volume has left LSN %d during the search", ErrUnproven, search.Position.LSN)
		case err == nil:
			return search.ChangedBlocks, nil
		case len(search.chunks) > 0 && checkpointLSN > search.checkpoint.LSN && attemptCount < maxSearchAttemptCount:
			continue
		}
		return nil, fmt.Errorf("find the blocks of database %q that have changed since LSN %d: %w", v.name, since.LSN, err)
	}
}

// changeSearch is one attempt of FindChangedBlocks.
type changeSearch struct {
	*ChangedBlocks
	database          *database
	sinceLSN, headLSN uint64
	checkpoint        wire.Checkpoint
	// chunks are the indexes of the later records that have chunks.
	chunks []*wire.ChunkIndex
}

// startSearch proves since, and adds the blocks with later deltas in the memtable.
func (v *Volume) startSearch(since Position) (*changeSearch, error) {
	v.state.mutex.Lock()
	defer v.state.mutex.Unlock()
	current := &v.state.memtable
	if !current.ownerships.ProvesPosition(since) || since.Size > MaxSize {
		return nil, fmt.Errorf("%w: LSN %d is in none of the last %d ownerships of database %q", ErrUnproven, since.LSN, len(current.ownerships), v.name)
	}
	position := current.getPosition()
	end := placement.CountBlocks(max(since.Size, position.Size))
	comparedEnd := end
	if since.Size != position.Size {
		comparedEnd = min(since.Size, position.Size) / blockSize
	}
	search := &changeSearch{ChangedBlocks: &ChangedBlocks{position, blockset.NewBitmap(comparedEnd), end}, database: &v.database, sinceLSN: since.LSN}
	if since.LSN == position.LSN {
		return search, nil // A batch's version can be that of a later record which changes nothing.
	}
	search.checkpoint, search.headLSN = current.checkpoint, current.head.LSN
	for _, l := range append(slices.Clone(current.sealedLayers), current.activeLayer) {
		if l == nil || l.position.LSN <= since.LSN {
			continue
		}
		if l.chunks != nil {
			search.chunks = append(search.chunks, l.chunks)
		}
		for block, latest := range l.getLatestChanges() {
			if latest.lsn > since.LSN {
				search.listed.AddBlock(block)
			}
		}
	}
	return search, nil
}

// askNodes adds the blocks with later stamps in the shards, and those in the chunks.
func (s *changeSearch) askNodes(ctx context.Context) error {
	searchers, ctx := errgroup.WithContext(ctx)
	for shard := range placement.ShardIndex(s.database.layout.ShardCount) {
		searchers.Go(func() (err error) {
			defer panics.Capture(&err)
			return s.searchShard(ctx, shard)
		})
	}
	return searchers.Wait()
}

func (s *changeSearch) searchShard(ctx context.Context, shard placement.ShardIndex) error {
	for _, index := range s.chunks {
		if err := s.addChunks(ctx, index, shard); err != nil {
			return err
		}
	}
	// The memtable has each block beyond the checkpoint's size.
	version, end := s.checkpoint.GetShardVersion(shard), min(s.listed.GetEnd(), placement.CountBlocks(s.checkpoint.Size))
	if version <= s.sinceLSN || int(shard) >= s.database.layout.CountShards(end*blockSize) {
		return nil
	}
	request := wire.ListChangedBlocks{Shard: shard, Since: s.sinceLSN, EndBlock: end, MinVersion: version, MaxVersion: s.headLSN}
	return s.database.session.ListChangedBlocks(ctx, request, s.listed.AddBlock)
}

// addChunks downloads the chunks of shard only if the ranges in index have more than twice the blocks of the chunks.
func (s *changeSearch) addChunks(ctx context.Context, index *wire.ChunkIndex, shard placement.ShardIndex) error {
	var spannedCount uint64
	for _, reference := range slices.Concat(index.ChunksByShard...) {
		spannedCount += reference.LastBlock + 1 - reference.FirstBlock
	}
	for _, reference := range index.ChunksByShard[shard] {
		if spannedCount <= 2*index.BlockCount || reference.FirstBlock >= s.listed.GetEnd() {
			for block := reference.FirstBlock; block <= reference.LastBlock && block < s.listed.GetEnd(); block++ {
				s.listed.AddBlock(block)
			}
			continue
		}
		changes, err := s.database.getChunkStore().downloadChunk(ctx, reference)
		if err != nil {
			return err
		}
		for _, changed := range changes {
			s.listed.AddBlock(changed.Index)
		}
	}
	return nil
}
