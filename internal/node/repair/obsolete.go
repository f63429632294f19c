package repair

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	// roundsPerObsoleteCheck is the time between two checks of the candidates, in units of Options.Interval.
	roundsPerObsoleteCheck = 5
	// confirmationLifetime lets the peers drop their copies of an obsolete shard before the node forgets that it must not copy them.
	confirmationLifetime     = 3 * time.Minute
	obsoleteCheckConcurrency = 16
)

// obsoleteShards tracks the shards that may belong to a purged database. Only its home group can confirm that.
type obsoleteShards struct {
	mutex         sync.Mutex
	candidates    map[shardstore.Key]wire.ShardState
	confirmations map[shardstore.Key]confirmation
}

// confirmation says that the states of a shard are obsolete up to epoch and version. A live database's versions can be below its earlier epochs.
type confirmation struct {
	epoch, version uint64
	expiry         time.Time
}

func (c confirmation) coversState(state *wire.ShardState) bool {
	return !c.expiry.IsZero() && state.Epoch <= c.epoch && state.MaxWrittenLSN <= c.version
}

func getShardRank(state *wire.ShardState) uint64 { return max(state.Epoch, state.MaxWrittenLSN) }

// isObsoleteAt reports whether the state of one home member shows that no database needs shard. The member has purged its
// database, or has a later checkpoint that does not use the shard, as a new database of that name may.
func isObsoleteAt(home *wire.LockState, shard *wire.ShardState) bool {
	// The owner that changes the origin has fenced the former shards, but needs that fence no longer.
	isOfOtherOrigin := home.Checkpoint.GetShardName(home.Name) != shard.Name
	version := home.Checkpoint.GetShardVersion(shard.Shard)
	// The replicas may have dropped the shard that the deletion has emptied, so no copy would replace this one.
	hasMissedDeletion := !home.Checkpoint.Exists && shard.MaxWrittenLSN < version
	isUnused := isOfOtherOrigin || version == 0 || hasMissedDeletion
	isOlder := shard.MaxWrittenLSN > 0 && shard.MaxWrittenLSN < home.Checkpoint.LSN &&
		(shard.Epoch < home.Lock.Epoch || isOfOtherOrigin && shard.Epoch == home.Lock.Epoch)
	return home.DeniesRank(getShardRank(shard)) || isUnused && isOlder
}

func (o *obsoleteShards) addCandidate(state wire.ShardState) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.candidates == nil {
		o.candidates = make(map[shardstore.Key]wire.ShardState)
	}
	key := shardstore.GetKey(&state)
	state.Epoch, state.MaxWrittenLSN = max(state.Epoch, o.candidates[key].Epoch), max(state.MaxWrittenLSN, o.candidates[key].MaxWrittenLSN)
	o.candidates[key] = state
}

// takeCandidates also forgets the expired confirmations.
func (o *obsoleteShards) takeCandidates() (candidates map[shardstore.Key]wire.ShardState) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	now := time.Now()
	if maps.DeleteFunc(o.confirmations, func(_ shardstore.Key, c confirmation) bool { return now.After(c.expiry) }); len(o.confirmations) == 0 {
		o.confirmations = nil
	}
	candidates, o.candidates = o.candidates, nil
	return candidates
}

func (o *obsoleteShards) addConfirmation(state *wire.ShardState) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.confirmations == nil {
		o.confirmations = make(map[shardstore.Key]confirmation)
	}
	key := shardstore.GetKey(state)
	o.confirmations[key] = confirmation{max(o.confirmations[key].epoch, state.Epoch), max(o.confirmations[key].version, state.MaxWrittenLSN), time.Now().Add(confirmationLifetime)}
}

// getConfirmation returns the zero value unless the shard is known to be obsolete.
func (o *obsoleteShards) getConfirmation(key shardstore.Key) confirmation {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.confirmations[key]
}

func (o *obsoleteShards) getObsoleteVersion(key shardstore.Key) uint64 {
	return o.getConfirmation(key).version
}

// noteObsoleteCandidates selects the empty shards of own, and the shards and hints that a replica lacks.
// It also removes the shards that are known to be obsolete from inventory.
func (r *Repairer) noteObsoleteCandidates(inventory *groupInventory, own []wire.ShardState) {
	holderCount, copyCounts := 0, make(map[shardstore.Key]int, len(own))
	for index := range inventory.listings {
		answer := &inventory.listings[index]
		answer.shards = slices.DeleteFunc(answer.shards, func(state wire.ShardState) bool {
			return r.obsolete.getConfirmation(shardstore.GetKey(&state)).coversState(&state)
		})
		answer.hints = slices.DeleteFunc(answer.hints, func(hint wire.HintRange) bool {
			return r.obsolete.getObsoleteVersion(shardstore.Key{Name: hint.Name, Shard: hint.Shard}) >= hint.Target
		})
		if !isHolder(inventory.group, answer.node.ID) {
			continue
		}
		holderCount++
		for _, state := range answer.shards {
			copyCounts[shardstore.GetKey(&state)] += int(min(state.AppliedLSN, 1))
		}
	}
	for _, hint := range r.options.Hints.ListRanges(inventory.group.Index) {
		if state := (wire.ShardState{Name: hint.Name, Shard: hint.Shard, MaxWrittenLSN: hint.Target}); copyCounts[shardstore.GetKey(&state)] < holderCount {
			r.obsolete.addCandidate(state)
		}
	}
	for _, state := range own {
		if state.BlockCount == 0 || copyCounts[shardstore.GetKey(&state)] < holderCount {
			r.obsolete.addCandidate(state)
		}
	}
}

// runObsoleteChecks drops the candidates that are obsolete, until ctx ends.
func (r *Repairer) runObsoleteChecks(ctx context.Context) {
	for clock.Sleep(ctx, roundsPerObsoleteCheck*r.options.Interval) == nil {
		candidates := r.obsolete.takeCandidates()
		var checks errgroup.Group
		checks.SetLimit(obsoleteCheckConcurrency)
		for _, key := range slices.SortedFunc(maps.Keys(candidates), shardstore.Key.Compare) {
			checks.Go(func() error {
				if !r.confirmObsolete(ctx, candidates[key], func(*wire.LockState) {}) {
					return nil
				}
				r.options.Hints.DropHints(r.options.GetMap().Layout.GetShardGroup(key.Name, key.Shard), r.obsolete.getObsoleteVersion)
				// The last renewal of an earlier owner precedes the fence, so its deadline is at most one lease after it.
				return r.store.DropObsoleteShard(candidates[key], r.options.GetMap().LeaseDuration)
			})
		}
		if err := checks.Wait(); err != nil && ctx.Err() == nil {
			r.options.Logger.Warn("dropping a shard of a deleted database failed", "error", err)
		}
	}
}

// confirmObsolete asks the home group about state. Without an answer, the shard stays a candidate. It passes each answer to observe.
func (r *Repairer) confirmObsolete(ctx context.Context, state wire.ShardState, observe func(*wire.LockState)) bool {
	ctx, cancel := context.WithTimeout(ctx, servertiming.ShardListTimeout)
	defer cancel()
	clusterMap := r.options.GetMap()
	if clusterMap == nil || ctx.Err() != nil {
		return false
	}
	isObsolete, err := commitlog.ConfirmAtHome(ctx, r.options.Network, clusterMap, placement.GetLockName(state.Name),
		func(home *wire.LockState) bool {
			observe(home)
			return isObsoleteAt(home, &state)
		})
	if isObsolete {
		r.obsolete.addConfirmation(&state)
	} else if err != nil {
		r.obsolete.addCandidate(state)
	}
	return isObsolete
}

// isTaskObsolete keeps a node that has missed a deletion from spreading the shard to the replicas that have dropped it.
// If a later checkpoint still has a version for the empty shard, the replica takes that, and the stale node then copies it.
func (r *Repairer) isTaskObsolete(ctx context.Context, t *task) bool {
	own, _ := r.store.GetState(t.key)
	version := wire.ComputeReachableVersion(t.version, t.hints.ranges)
	if own.AppliedLSN > 0 || version == 0 {
		return false
	}
	listed := wire.ShardState{Name: t.key.Name, Shard: t.key.Shard, Epoch: t.epoch, MaxWrittenLSN: max(version, t.maxWrittenLSN)}
	var emptyVersion uint64
	if r.confirmObsolete(ctx, listed, func(home *wire.LockState) { emptyVersion = max(emptyVersion, r.findEmptyVersion(home, t.key)) }) {
		return true
	}
	empty := wire.ShardState{Name: t.key.Name, Shard: t.key.Shard, AppliedLSN: emptyVersion, MaxWrittenLSN: emptyVersion}
	return emptyVersion > listed.MaxWrittenLSN && r.store.StartTransfer(t.key).ApplyPage(&wire.ChangePage{State: empty, IsLastPage: true}) == nil
}

// findEmptyVersion returns the shard's version in the checkpoint of home if it has no block there, and otherwise 0.
func (r *Repairer) findEmptyVersion(home *wire.LockState, key shardstore.Key) uint64 {
	if home.Checkpoint.GetShardName(home.Name) != key.Name || int(key.Shard) < r.options.Layout.CountShards(home.Checkpoint.Size) {
		return 0
	}
	return home.Checkpoint.GetShardVersion(key.Shard)
}
