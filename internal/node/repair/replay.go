package repair

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// needsHints reports whether hints take the replica to a version that no peer has listed.
func (r *Repairer) needsHints(t *task) bool {
	state, _ := r.store.GetState(t.key)
	version := max(state.AppliedLSN, t.version)
	return wire.ComputeReachableVersion(version, t.hints.ranges) > version
}

// replayHints applies one hinted batch after another, for as long as needsHints.
func (r *Repairer) replayHints(ctx context.Context, t *task) error {
	for r.needsHints(t) {
		state, _ := r.store.GetState(t.key)
		if err := r.replayNextBatch(ctx, t, state.AppliedLSN, wire.ComputeReachableVersion(state.AppliedLSN, t.hints.ranges)); err != nil {
			return fmt.Errorf("replay the hints after version %d: %w", state.AppliedLSN, err)
		}
	}
	return nil
}

// rebuildFromHints advances the replica without the peers that have t.version. It first copies an older peer if the hints need that as their base.
func (r *Repairer) rebuildFromHints(ctx context.Context, t *task) error {
	for _, older := range t.sources {
		state, _ := r.store.GetState(t.key)
		ownVersion := wire.ComputeReachableVersion(state.AppliedLSN, t.hints.ranges)
		if older.version < t.version && wire.ComputeReachableVersion(older.version, t.hints.ranges) > max(older.version, ownVersion) {
			if err := r.transferChanges(ctx, r.throttle, t, older.node, false); err != nil {
				return fmt.Errorf("pull the base of the hints from %s: %w", older.node.ID.GetName(), err)
			}
		}
	}
	return r.replayHints(ctx, &task{key: t.key, hints: t.hints})
}

// replayMissedBatches applies hints until the replica has the peers' version and the batches that it has refused. Hints are a
// tenth of the size of the blocks that they change, so the replica also gains on an owner that changes blocks faster than a transfer copies them.
// The caller pulls from a peer what remains after a missing hint or a failure.
func (r *Repairer) replayMissedBatches(ctx context.Context, t *task) {
	for !r.isDamaged(t.key) {
		state, refusedTarget := r.store.GetState(t.key)
		if state.AppliedLSN >= max(t.version, refusedTarget) || r.replayNextBatch(ctx, t, state.AppliedLSN, math.MaxUint64) != nil {
			return
		}
	}
}

// replayNextBatch advances the replica from version. If an unfinished transfer makes the next hint
// ambiguous, it applies the union of the hints up to the version of that transfer's blocks, or up to lastVersion.
func (r *Repairer) replayNextBatch(ctx context.Context, t *task, version, lastVersion uint64) (failures error) {
	for _, holder := range r.listHintHolders(t, version) {
		err := r.replayBatch(ctx, t.key, holder)
		if state, _ := r.store.GetState(t.key); errors.Is(err, wire.StatusShardAhead) && min(state.MaxWrittenLSN, lastVersion) > state.AppliedLSN {
			return r.replayUnion(ctx, t, min(state.MaxWrittenLSN, lastVersion))
		} else if err == nil {
			return nil
		}
		failures = errors.Join(failures, fmt.Errorf("%s: %w", holder.ID.GetName(), err))
	}
	return failures
}

// listHintHolders returns the node itself, and the peers that may have a hint that continues version.
func (r *Repairer) listHintHolders(t *task, version uint64) []*placement.Node {
	holders := []*placement.Node{{ID: r.options.NodeID}}
	for index, listed := range t.hints.ranges {
		// A node whose listed hints end at version may have stored further ones since.
		if holder := t.hints.nodes[index]; listed.Base <= version && holder.ID != r.options.NodeID {
			if holders = slices.DeleteFunc(holders, func(other *placement.Node) bool { return other == holder }); listed.AdvancesVersion(version) {
				holders = slices.Insert(holders, 1, holder)
			} else {
				holders = append(holders, holder)
			}
		}
	}
	return holders
}

// replayBatch applies the parts as a transfer, which unlike a batch needs no current epoch, and may follow an unfinished transfer.
func (r *Repairer) replayBatch(ctx context.Context, key shardstore.Key, source *placement.Node) error {
	transfer := r.store.StartTransfer(key)
	transfer.RequireWholeAddedBlocks()
	err := r.visitHintParts(ctx, key, source, transfer.GetRequest().Since, func(hint *wire.Hint) error {
		return r.runHintPage(ctx, source, hint, func() error {
			page := &wire.ChangePage{IsLastPage: hint.Part.IsLast, State: getHintState(hint)}
			if err := r.addNeededDeltas(key, page, hint.Part.Deltas, false); err != nil {
				return err
			}
			return transfer.ApplyPage(page)
		})
	})
	if err == nil {
		r.replayCount.Add(1)
	}
	return err
}

// visitHintParts passes each part of the batch of source that continues version to visit.
func (r *Repairer) visitHintParts(ctx context.Context, key shardstore.Key, source *placement.Node, version uint64, visit func(*wire.Hint) error) error {
	endCopy, err := r.options.BeginCopy(source.ID)
	if err != nil {
		return err
	}
	defer endCopy()
	var streamID uint64
	for request := (wire.ReadHint{Name: key.Name, Shard: key.Shard, Version: version}); ctx.Err() == nil; request.PartIndex++ {
		hint, err := r.fetchHint(ctx, source, request)
		if err != nil {
			return err
		}
		part := &hint.Part
		if part.Index > 0 && part.StreamID != streamID {
			return fmt.Errorf("%w: part %d is of batch %x, expected %x", wire.StatusOutOfSequence, part.Index, part.StreamID, streamID)
		}
		streamID = part.StreamID
		if err := visit(hint); err != nil || part.IsLast {
			return err
		}
	}
	return ctx.Err()
}

// runHintPage treats the node's own hints as a later pass, and exempts them from Options.RepairRate: owners add to them until the replay ends.
func (r *Repairer) runHintPage(ctx context.Context, source *placement.Node, hint *wire.Hint, usePart func() error) error {
	hintThrottle, fetchedSize := r.laterPassThrottle, 0
	if source.ID != r.options.NodeID {
		hintThrottle, fetchedSize = r.throttle, len(hint.Part.Deltas)
	}
	r.replayedBytes.Add(uint64(fetchedSize))
	return hintThrottle.runPage(ctx, func() (int, error) { return fetchedSize, usePart() })
}

func (r *Repairer) fetchHint(ctx context.Context, source *placement.Node, request wire.ReadHint) (*wire.Hint, error) {
	if source.ID == r.options.NodeID {
		return r.options.Hints.ReadHint(&request)
	}
	return transport.Fetch[*wire.Hint](ctx, r.options.Network, transport.GetNodeEndpoint(source), transport.ClassBulk, &request)
}

// getHintState returns the state of a replica after the batch of hint.
func getHintState(hint *wire.Hint) wire.ShardState {
	part := &hint.Part
	return wire.ShardState{Name: hint.Name, Shard: hint.Shard, Epoch: hint.Epoch, AppliedLSN: part.Target, MaxWrittenLSN: part.Target, BlockCount: part.BlockCount}
}

// addNeededDeltas adds deltas to page, except for the blocks that an unfinished transfer or batch has already taken to a later version.
// Unless isFinal, it wraps wire.StatusShardAhead if it cannot tell: a later hint could take a mix of two versions for a later one.
func (r *Repairer) addNeededDeltas(key shardstore.Key, page *wire.ChangePage, deltas []byte, isFinal bool) error {
	state, _ := r.store.GetState(key)
	for rest := deltas; len(rest) > 0; {
		block, following, err := delta.ParseBlock(rest)
		isSuperseded := false
		if err == nil && state.MaxWrittenLSN > page.State.AppliedLSN && !block.IsWhole() {
			isSuperseded, err = r.store.IsDeltaSuperseded(key, block, page.State.AppliedLSN)
		}
		if err != nil && (!isFinal || !errors.Is(err, wire.StatusShardAhead)) {
			return err
		}
		if rest, page.NextBlock = following, block.Index+1; !isSuperseded {
			page.Deltas = delta.AppendBlock(page.Deltas, block)
		}
	}
	return nil
}
