package quorum

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/commitlog"
	"github.com/pumice-fleetworks/picket/internal/fanout"
	"github.com/pumice-fleetworks/picket/internal/panics"
	"github.com/pumice-fleetworks/picket/internal/placement"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/wire"
)

// logPageTimeout bounds the read of one log page, after which the open starts again with another majority.
const logPageTimeout = 4 * time.Second

// Recovery is the state of a database that a new owner finds.
type Recovery struct {
	Checkpoint wire.Checkpoint
	// Records holds every record above Checkpoint. The last one is the new owner's barrier.
	Records []wire.Record
	// IsCheckpointOnMinority means that one lost disk may undo Checkpoint, so the owner must store another.
	IsCheckpointOnMinority bool
}

// recoverDatabase settles the end of the log and fences the shards. grants are the responses to the session's
// Acquire, and prefetchedLog is the log that was read before it, or nil.
func (s *Session) recoverDatabase(ctx context.Context, grants []fanout.Response, prefetchedLog *Recovery, options OpenOptions) (*Recovery, error) {
	// Until the end of the log is known, a refused epoch ends the attempt.
	s.isReacquiring.Store(true)
	s.startRenewals()
	var err error
	recovery := reuseLog(prefetchedLog, grants)
	if recovery == nil {
		if recovery, err = s.readLog(ctx, grants, s.epoch.Load()); options.DeletesBrokenLog && errors.Is(err, commitlog.ErrBrokenChain) {
			recovery = s.replaceBrokenLog(grants)
		} else if err != nil {
			return nil, err
		}
	}
	s.setCommitted(recovery.Checkpoint.Position)
	holders := slices.DeleteFunc(listStates(grants), func(state *wire.LockState) bool { return state.Checkpoint.LSN < recovery.Checkpoint.LSN })
	recovery.IsCheckpointOnMinority = len(holders) < s.client.view.Load().Groups[s.groupIndex].CountMajority()
	fences, fenceCtx := errgroup.WithContext(ctx)
	for shard := range s.countUsedShards(recovery) {
		fences.Go(func() (err error) {
			defer panics.Capture(&err)
			return s.fenceShard(fenceCtx, placement.ShardIndex(shard))
		})
	}
	err = s.appendBarrier(recovery, options.Creates && !options.DefersCreation)
	if fenceErr := fences.Wait(); err == nil {
		err = fenceErr
	}
	if err != nil {
		return nil, err
	}
	if !s.committed.Exists && !options.Creates {
		if len(recovery.Records) == 1 {
			// Without this trim, every failed open would lengthen the log. It is safe to skip.
			_ = s.SetCheckpoint(ctx, wire.Checkpoint{Position: s.committed, ShardVersions: recovery.Checkpoint.ShardVersions})
		}
		return nil, ErrNotFound
	}
	s.isReacquiring.Store(false)
	return recovery, nil
}

func mergeStates(states []*wire.LockState) (merged wire.LockState) {
	for _, state := range states {
		merged = commitlog.MergeStates(merged, *state)
	}
	return merged
}

// readLog combines the logs of the members that sent responses. It fails if one has a record above maxEpoch.
func (s *Session) readLog(ctx context.Context, responses []fanout.Response, maxEpoch uint64) (*Recovery, error) {
	merged := mergeStates(listStates(responses))
	if merged.Last.LSN <= merged.Checkpoint.LSN {
		return &Recovery{Checkpoint: merged.Checkpoint}, nil
	}
	view := s.client.view.Load()
	group := view.Groups[s.groupIndex]
	sources := make([]commitlog.Source, len(responses))
	for index, response := range responses {
		member, _ := group.FindMember(response.Node) // A node that has left the group refuses the zero Member.
		sources[index] = func(ctx context.Context, request wire.ReadLog) (*wire.LogPage, error) {
			ctx, cancel := context.WithTimeout(ctx, logPageTimeout)
			defer cancel()
			request.Route = getMemberRoute(s.name, group, member)
			return transport.Fetch[*wire.LogPage](ctx, s.client.options.Network, view.endpoints[response.Node-1], transport.LaneBulk, &request)
		}
	}
	union, err := commitlog.ReadUnion(ctx, sources)
	if err != nil {
		return nil, err
	}
	if union.RivalCopyCount > 0 && union.RivalCopyCount+len(group.Members)-len(sources) >= group.CountMajority() {
		return nil, fmt.Errorf("%w: %d of %d members do not show which of two last records was committed", wire.StatusCorrupt, len(sources), len(group.Members))
	}
	isMajorityWithout := func(indexes []int) bool { return len(sources)-len(indexes) >= group.CountMajority() }
	if err := union.FetchPayloads(ctx, isMajorityWithout); err != nil {
		return nil, err
	}
	records, err := union.VerifyChain(maxEpoch)
	if err != nil {
		return nil, err
	}
	return &Recovery{Checkpoint: union.Checkpoint, Records: records}, nil
}

// appendBarrier gives the last record its quorum under the new epoch, and then
// commits an empty record, which outranks any record that recovery did not see.
func (s *Session) appendBarrier(recovery *Recovery, creates bool) error {
	// Three copies under an old epoch do not make the rewrite unnecessary: merges
	// can add copies after a higher epoch has put another record at that LSN.
	if recordCount := len(recovery.Records); recordCount > 0 {
		if err := s.replicateRecord(recovery.Records[recordCount-1]); err != nil {
			return fmt.Errorf("rewrite the last record: %w", err)
		}
	}
	barrier := s.buildRecord(Commit{Size: s.committed.Size, Exists: s.committed.Exists || creates})
	if err := s.replicateRecord(barrier); err != nil {
		return fmt.Errorf("write the barrier: %w", err)
	}
	recovery.Records = append(recovery.Records, barrier)
	return nil
}

// countUsedShards returns how many shards an earlier owner can have written.
// Batches hold only blocks below a committed size, or that of a load's intent.
func (s *Session) countUsedShards(recovery *Recovery) int {
	size := recovery.Checkpoint.Size
	for _, record := range recovery.Records {
		size = max(size, record.Size, wire.DecodeLoadIntent(record.Payload))
	}
	count := s.layout.CountShards(size)
	for shard, version := range recovery.Checkpoint.ShardVersions {
		if version > 0 {
			count = max(count, shard+1)
		}
	}
	return count
}

// fenceShard returns once a majority of the shard's replicas reject earlier epochs.
func (s *Session) fenceShard(ctx context.Context, shard placement.ShardIndex) error {
	err := s.retryWithLease(ctx, func(ctx context.Context, view *clusterView) error {
		group := view.getShardGroup(s.name, shard)
		route := wire.Route{Name: s.name, Generation: group.Generation}
		request := &wire.FenceShard{Claim: wire.Claim{Route: route, Epoch: s.epoch.Load(), Token: s.owner.Token}, Shard: shard}
		return s.client.sendToNodes(view, group.ListShardHolders(), request).AwaitSuccesses(ctx, shardMajority)
	})
	if err != nil {
		return fmt.Errorf("fence shard %d: %w", shard, err)
	}
	return nil
}

// reuseLog returns what readLog would find in grants if prefetched has it, and otherwise nil. The
// last record's checksum covers the whole chain, so it suffices that the members with the highest LSN agree on it.
func reuseLog(prefetched *Recovery, grants []fanout.Response) *Recovery {
	if prefetched == nil || len(prefetched.Records) == 0 {
		return nil
	}
	states, last := listStates(grants), prefetched.Records[len(prefetched.Records)-1].Position
	merged := mergeStates(states)
	hasConflictingRecord := slices.ContainsFunc(states, func(state *wire.LockState) bool { return state.Last.LSN == last.LSN && state.Last != last })
	if hasConflictingRecord || merged.Last != last || merged.Checkpoint.Position != prefetched.Checkpoint.Position {
		return nil
	}
	return &Recovery{Checkpoint: merged.Checkpoint, Records: slices.Clip(prefetched.Records)}
}
