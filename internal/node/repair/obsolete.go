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
	// roundsPerObsoleteCheck is the time between two checks of the suspects, in units of Options.Interval.
	roundsPerObsoleteCheck = 5
	// verdictLifetime lets the peers drop their copies of an obsolete shard before the node forgets that it must not copy them.
	verdictLifetime          = 3 * time.Minute
	obsoleteCheckConcurrency = 16
)

// obsoleteShards tracks the shards that may belong to a purged database. Only its home group can confirm that.
type obsoleteShards struct {
	mutex    sync.Mutex
	suspects map[shardstore.Key]wire.ShardState
	verdicts map[shardstore.Key]verdict
}

// verdict says that the states of a shard are obsolete up to epoch and version. A live database's versions can be below its earlier epochs.
type verdict struct {
	epoch, version uint64
	expiry         time.Time
}

func (v verdict) coversState(state *wire.ShardState) bool {
	return !v.expiry.IsZero() && state.Epoch <= v.epoch && state.MaxWrittenLSN <= v.version
}

func getShardRank(state *wire.ShardState) uint64 { return max(state.Epoch, state.MaxWrittenLSN) }

// isObsoleteAt reports whether the state of one home member shows that no database needs shard. The member has purged its
// database, or has a later checkpoint that does not use the shard, as a new database of that name may.
func isObsoleteAt(home *wire.LockState, shard *wire.ShardState) bool {
	// The owner that changes the origin has fenced the former shards, but needs that fence no longer.
	isOfOtherOrigin := home.Checkpoint.GetShardName(home.Name) != shard.Name
	isUnused := isOfOtherOrigin || home.Checkpoint.GetShardVersion(shard.Shard) == 0
	isOlder := shard.MaxWrittenLSN > 0 && shard.MaxWrittenLSN < home.Checkpoint.LSN &&
		(shard.Epoch < home.Lock.Epoch || isOfOtherOrigin && shard.Epoch == home.Lock.Epoch)
	return home.DeniesRank(getShardRank(shard)) || isUnused && isOlder
}

func (o *obsoleteShards) addSuspect(state wire.ShardState) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.suspects == nil {
		o.suspects = make(map[shardstore.Key]wire.ShardState)
	}
	key := shardstore.GetKey(&state)
	state.Epoch, state.MaxWrittenLSN = max(state.Epoch, o.suspects[key].Epoch), max(state.MaxWrittenLSN, o.suspects[key].MaxWrittenLSN)
	o.suspects[key] = state
}

// takeSuspects also forgets the expired verdicts.
func (o *obsoleteShards) takeSuspects() (suspects map[shardstore.Key]wire.ShardState) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	now := time.Now()
	if maps.DeleteFunc(o.verdicts, func(_ shardstore.Key, v verdict) bool { return now.After(v.expiry) }); len(o.verdicts) == 0 {
		o.verdicts = nil
	}
	suspects, o.suspects = o.suspects, nil
	return suspects
}

func (o *obsoleteShards) addVerdict(state *wire.ShardState) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.verdicts == nil {
		o.verdicts = make(map[shardstore.Key]verdict)
	}
	key := shardstore.GetKey(state)
	o.verdicts[key] = verdict{max(o.verdicts[key].epoch, state.Epoch), max(o.verdicts[key].version, state.MaxWrittenLSN), time.Now().Add(verdictLifetime)}
}

// getVerdict returns the zero value unless the shard is known to be obsolete.
func (o *obsoleteShards) getVerdict(key shardstore.Key) verdict {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.verdicts[key]
}

func (o *obsoleteShards) getObsoleteVersion(key shardstore.Key) uint64 {
	return o.getVerdict(key).version
}

// noteSuspects selects the empty shards of own, and the shards and hints that a replica lacks.
// It also removes the shards that are known to be obsolete from inventory.
func (r *Repairer) noteSuspects(inventory *groupInventory, own []wire.ShardState) {
	holderCount, copyCounts := 0, make(map[shardstore.Key]int, len(own))
	for index := range inventory.listings {
		answer := &inventory.listings[index]
		answer.shards = slices.DeleteFunc(answer.shards, func(state wire.ShardState) bool {
			return r.obsolete.getVerdict(shardstore.GetKey(&state)).coversState(&state)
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
			r.obsolete.addSuspect(state)
		}
	}
	for _, state := range own {
		if state.BlockCount == 0 || copyCounts[shardstore.GetKey(&state)] < holderCount {
			r.obsolete.addSuspect(state)
		}
	}
}

// runObsoleteChecks drops the suspects that are obsolete, until ctx ends.
func (r *Repairer) runObsoleteChecks(ctx context.Context) {
	for clock.Sleep(ctx, roundsPerObsoleteCheck*r.options.Interval) == nil {
		suspects := r.obsolete.takeSuspects()
		var checks errgroup.Group
		checks.SetLimit(obsoleteCheckConcurrency)
		for _, key := range slices.SortedFunc(maps.Keys(suspects), shardstore.Key.Compare) {
			checks.Go(func() error {
				if !r.confirmObsolete(ctx, suspects[key]) {
					return nil
				}
				r.options.Hints.DropHints(r.options.GetMap().Layout.GetShardGroup(key.Name, key.Shard), r.obsolete.getObsoleteVersion)
				return r.store.DropObsoleteShard(suspects[key])
			})
		}
		if err := checks.Wait(); err != nil && ctx.Err() == nil {
			r.options.Logger.Warn("dropping a shard of a deleted database failed", "error", err)
		}
	}
}

// confirmObsolete asks the home group about state. Without an answer, the shard stays a suspect.
func (r *Repairer) confirmObsolete(ctx context.Context, state wire.ShardState) bool {
	ctx, cancel := context.WithTimeout(ctx, servertiming.ShardListTimeout)
	defer cancel()
	clusterMap := r.options.GetMap()
	if clusterMap == nil || ctx.Err() != nil {
		return false
	}
	isObsolete, err := commitlog.ConfirmAtHome(ctx, r.options.Network, clusterMap, placement.GetLockName(state.Name),
		func(home *wire.LockState) bool { return isObsoleteAt(home, &state) })
	if isObsolete {
		r.obsolete.addVerdict(&state)
	} else if err != nil {
		r.obsolete.addSuspect(state)
	}
	return isObsolete
}

// isTaskObsolete keeps a node that has missed a deletion from spreading the shard to the replicas that have dropped it.
func (r *Repairer) isTaskObsolete(ctx context.Context, t *task) bool {
	own, _ := r.store.GetState(t.key)
	version := wire.ComputeReachableVersion(t.version, t.hints.ranges)
	return own.AppliedLSN == 0 && version > 0 &&
		r.confirmObsolete(ctx, wire.ShardState{Name: t.key.Name, Shard: t.key.Shard, Epoch: t.epoch, MaxWrittenLSN: max(version, t.maxWrittenLSN)})
}
