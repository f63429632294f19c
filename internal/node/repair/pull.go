package repair

import (
	"context"
	"errors"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// maxPassCount bounds the transfers of one task, so that a busy shard cannot keep a worker.
const maxPassCount = 8

var errLostBlock = errors.New("the source has lost a block")

// repairShard replays hints, catches up with the first source that works, and then patches lost blocks.
func (r *Repairer) repairShard(ctx context.Context, t *task) error {
	if err := r.discardUnreadableReplica(ctx, t); err != nil {
		return err
	}
	if block, isBlocking := r.store.FindBlockingDamage(t.key); isBlocking {
		_, _ = r.patchRange(ctx, t, block) // patchShard repeats a failed patch, and reports it.
	}
	r.replayMissedBatches(ctx, t)
	var failures error
	isIncomplete := false
	for _, source := range t.sources {
		if state, _ := r.store.GetState(t.key); state.AppliedLSN >= source.version {
			continue
		}
		// A version that only one replica has may not be checkpointed. Its lost block must then not
		// replace the older copies, from which the commit log may still build it.
		err := r.catchUp(ctx, t, source.node, t.acceptsLostBlocks && isIncomplete && source.version == t.version)
		if errors.Is(err, errLostBlock) && source.version == t.version {
			// A replica that has accepted the lost block can no longer build it from the hints.
			hintErr := r.rebuildFromHints(ctx, t)
			isIncomplete, err = hintErr == nil || errors.Is(hintErr, errLostBlock), errors.Join(err, hintErr)
		}
		failures = errors.Join(failures, err)
	}
	if !r.isBehind(t) {
		failures = nil
	}
	err := r.patchShard(ctx, t)
	if state, _ := r.store.GetState(t.key); err != nil && state.AppliedLSN > t.version {
		err = errors.Join(err, r.discardUnneededVersion(ctx, t.key, t.getIntactVersion()))
	}
	return errors.Join(failures, err)
}

// catchUp transfers changes until the replica is ready for its owner's next batch.
// Each pass copies what changed during the previous one, unless hints have those batches.
func (r *Repairer) catchUp(ctx context.Context, t *task, source *placement.Node, acceptsLostBlocks bool) error {
	key, passThrottle := t.key, r.throttle
	for range maxPassCount {
		err := r.transferChanges(ctx, passThrottle, t, source, acceptsLostBlocks)
		if err != nil && !errors.Is(err, wire.StatusShardAhead) {
			return fmt.Errorf("pull from %s: %w", source.ID.GetName(), err)
		}
		if passThrottle = r.laterPassThrottle; err == nil {
			r.replayMissedBatches(ctx, t)
		}
		if state, refusedTarget := r.store.GetState(key); refusedTarget <= state.AppliedLSN {
			return nil
		}
		if err != nil && clock.Sleep(ctx, servertiming.SourceBatchDelay) != nil {
			return ctx.Err()
		}
	}
	return nil
}

func (r *Repairer) transferChanges(ctx context.Context, throttle *throttle, t *task, source *placement.Node, acceptsLostBlocks bool) error {
	transfer, finish, err := r.startTransfer(ctx, t, source)
	if err != nil {
		return err
	}
	defer finish()
	storePage := func(page *wire.ChangePage) error {
		if !acceptsLostBlocks {
			if err := checkNoLostBlock(page); err != nil {
				return err
			}
		}
		err := transfer.ApplyPage(page)
		if err == nil {
			r.rebuildMeter.recordPage(t.key, uint64(measurePage(page)), transfer.IsComplete())
		}
		return err
	}
	if err := r.pullPages(ctx, throttle, source, transfer, storePage); err != nil {
		return err
	}
	r.transferCount.Add(1)
	return nil
}

func checkNoLostBlock(page *wire.ChangePage) (err error) {
	for rest := page.Deltas; len(rest) > 0 && err == nil; {
		var block delta.Block
		if block, rest, err = delta.ParseBlock(rest); err == nil && len(block.Ranges) == 0 {
			err = fmt.Errorf("%w: block %d at version %d", errLostBlock, block.Index, page.State.AppliedLSN)
		}
	}
	return err
}

// patchShard tries every source for every damaged range.
func (r *Repairer) patchShard(ctx context.Context, t *task) (err error) {
	isUnpatchable := true
	for block, isFound := r.store.FindDamage(t.key, 0); isFound && ctx.Err() == nil; block, isFound = r.store.FindDamage(t.key, block+1) {
		if isLostEverywhere, patchErr := r.patchRange(ctx, t, block); patchErr != nil {
			err, isUnpatchable = patchErr, isUnpatchable && isLostEverywhere
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if delete(r.unpatchable, t.key); err != nil && isUnpatchable {
		r.unpatchable[t.key] = true
	}
	return err
}

// patchRange patches the damaged range at block. isLostEverywhere says that it has
// failed only because no source has a usable copy.
func (r *Repairer) patchRange(ctx context.Context, t *task, block uint64) (isLostEverywhere bool, err error) {
	isLostEverywhere, err = true, fmt.Errorf("%w: no peer has block %d", wire.StatusCorrupt, block)
	request := &wire.ReadChanges{Name: t.key.Name, Shard: t.key.Shard, FirstBlock: block}
	storePage := func(page *wire.ChangePage) error { return r.store.PatchBlocks(t.key, block, page) }
	for _, source := range t.sources {
		if err = r.pullPage(ctx, r.throttle, source.node, request, storePage); err == nil {
			r.patchCount.Add(1)
			return false, nil
		}
		isLostEverywhere = isLostEverywhere && (errors.Is(err, wire.StatusCorrupt) || source.version < t.version)
	}
	if r.hasCompleteHints(t) {
		if err = r.patchFromHints(ctx, t, block); err == nil {
			r.patchCount.Add(1)
			return false, nil
		}
	}
	return isLostEverywhere, err
}
