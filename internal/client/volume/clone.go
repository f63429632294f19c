package volume

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/client/blockset"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/shardclient"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// ErrForkIncomplete reports a clone that would have only two copies.
var ErrForkIncomplete = shardclient.ErrForkIncomplete

// StageClone is StageBulkLoad for the content of source, a volume from OpenReader after its BeginRead. Each
// replica forks its shard of source, and then gets a batch with the records above the checkpoint of source.
//
// It wraps ErrForkIncomplete if a replica misses a fork. With allowsCopy it writes all blocks of that shard instead, for which a standby can store a hint.
func (v *Volume) StageClone(ctx context.Context, source *Volume, allowsCopy bool) (*BulkLoad, error) {
	destination, isOwned := v.session.(quorumSession)
	if !isOwned || source.follower == nil || v.GetSize() > 0 {
		return nil, fmt.Errorf("clone of %q into database %q of %d bytes, expected a reader and an empty, owned database", source.name, v.name, v.GetSize())
	}
	if err := v.checkOpen(); err != nil {
		return nil, err
	}
	v.AbortTransaction()
	content := source.state.takeSealedSnapshot()
	defer source.state.releaseSnapshot()
	load := &BulkLoad{committer: v.committer, target: wire.Position{Size: content.head.Size}}
	err := v.adoptOrigin(ctx, destination, source.familyName)
	if err == nil {
		err = load.appendIntent(ctx)
	}
	if err == nil {
		err = (&shardCloner{source: source, content: content, destination: destination, load: load, allowsCopy: allowsCopy}).forkShards(ctx)
	}
	if err == nil {
		err = load.RestoreCopies(ctx, UncachedReader{source})
	}
	if err != nil {
		return nil, fmt.Errorf("clone %q into %q: %w", source.name, v.name, err)
	}
	return load, nil
}

// takeSealedSnapshot returns all records as sealed layers, which stay valid until releaseSnapshot.
func (s *committedState) takeSealedSnapshot() snapshot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.memtable.sealLayers()
	return s.memtable.takeSnapshot(blockset.Set{}, nil)
}

func (s *committedState) releaseSnapshot() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.memtable.releaseSnapshot()
}

// adoptOrigin moves the empty volume to the shards of a family.
func (v *Volume) adoptOrigin(ctx context.Context, owner quorumSession, familyName string) error {
	// No later batch can reach the previous shards, which may still have blocks.
	head, err := v.committer.emptyShards(ctx)
	if err != nil {
		return err
	}
	if err := v.checkpointer.running.Acquire(ctx, 1); err != nil {
		return err
	}
	defer v.checkpointer.running.Release(1)
	if err := v.committer.appendRecord(quorum.Commit{Exists: head.Exists, Payload: wire.EncodeOrigin(familyName)}); err != nil {
		return err
	}
	owner.SetOrigin(familyName)
	v.setFamily(familyName)
	clear(v.checkpointer.shardVersions)
	return nil
}

func (d *database) setFamily(familyName string) {
	d.familyName, d.checksumSeed = familyName, delta.GetSeed(familyName)
}

// shardCloner writes the shards of one clone.
type shardCloner struct {
	source      *Volume
	content     snapshot
	destination quorumSession
	load        *BulkLoad
	allowsCopy  bool
}

func (c *shardCloner) forkShards(ctx context.Context) error {
	layout := c.source.layout
	versions := make([]uint64, layout.ShardCount)
	copy(versions, c.content.checkpoint.ShardVersions)
	plans := planBatches(layout, c.content.sealedLayers, versions, c.content.head)
	writers, ctx := errgroup.WithContext(ctx)
	for shard := range placement.ShardIndex(layout.CountShards(c.load.target.Size)) {
		plan := &batchPlan{shard: shard, base: versions[shard], target: c.content.head}
		if index := slices.IndexFunc(plans, func(planned *batchPlan) bool { return planned.shard == shard }); index >= 0 {
			plan = plans[index]
		}
		writers.Go(func() error {
			if err := c.forkShard(ctx, plan); !c.allowsCopy || !errors.Is(err, ErrForkIncomplete) {
				return err
			}
			return c.load.writeShard(ctx, shard, UncachedReader{c.source})
		})
	}
	return writers.Wait()
}

// UncachedReader is an io.ReaderAt that leaves the cache unchanged.
type UncachedReader struct{ *Volume }

// ReadAt is ReadUncached.
func (r UncachedReader) ReadAt(p []byte, offset int64) (int, error) { return r.ReadUncached(p, offset) }

func (c *shardCloner) forkShard(ctx context.Context, plan *batchPlan) (err error) {
	if plan.started, err = c.startBatch(ctx, plan); err != nil {
		return err
	}
	writer := batchWriter{database: &c.source.database, stopCtx: ctx}
	return writer.writeBatch(ctx, plan)
}

func (c *shardCloner) startBatch(ctx context.Context, plan *batchPlan) (batch, error) {
	if plan.base == 0 {
		return c.destination.StartBatch(plan.shard, 0, c.load.target), nil // The records have every block.
	}
	pin, release, err := c.source.follower.BorrowPin(ctx, plan.shard)
	if err != nil {
		return nil, err
	}
	defer release()
	return c.destination.StartFork(ctx, pin, plan.base, c.content.head.LSN, c.load.target)
}
