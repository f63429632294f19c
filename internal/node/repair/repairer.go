// Package repair keeps a node's shard replicas in step with those of its peers.
//
// In each round the node lists the shards of the other nodes of its groups. It
// then replays the hints of the shards that are behind, pulls the changes that no hint has, patches lost
// blocks, and drops the shards that it has handed over. It drops its own hints once three replicas have
// their version. A scrubber finds lost blocks that nobody reads. None of this involves a database's owner.
package repair

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/hintstore"
	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const (
	// urgentRoundDivisor is the factor by which a signal shortens the interval.
	urgentRoundDivisor = 32
	// retryRoundDivisor is the factor by which an unreachable peer shortens it.
	retryRoundDivisor = 8
)

// Options configure a Repairer. A zero number selects the default.
type Options struct {
	NodeID  placement.NodeID
	Layout  placement.Layout
	Store   shardstore.Interface
	Hints   *hintstore.Store
	Network transport.Network
	// GetMap returns the node's current map, or nil until the monitors have registered this process.
	GetMap func() *placement.Map
	// BeginCopy precedes each read from source, and endCopy follows the write of its result. The default never fails.
	BeginCopy func(source placement.NodeID) (endCopy func(), err error)
	// IsServingCommits reports whether repair must leave a part of the node to commits.
	IsServingCommits func() bool
	// GetLatencies returns those since the start of the process. The default has no samples.
	GetLatencies func() wire.Latencies
	Seed         uint64
	Logger       *slog.Logger
	// Interval is the minimum time between rounds that nothing has requested.
	Interval time.Duration
	// RepairRate limits the bytes per second of blocks that the node pulls. By default only the feedback does.
	RepairRate int
	// GuaranteedRate is the bytes per second that missing copies get whatever the latency is, unless that exceeds half of the idle rate.
	GuaranteedRate int
	// MinRebuildSize is the size of the missing shards from which the node lets other nodes take over their groups.
	MinRebuildSize uint64
	// ScrubRate is the bytes per second that the scrubber reads. The default is the result of computeScrubRate.
	ScrubRate int
	// ScrubPosition is the last argument of SaveScrubPosition in an earlier process, or nil.
	ScrubPosition     []byte
	SaveScrubPosition func([]byte) error
	// InspectedBlockCount is the number of blocks that a new process verifies without a sign of damage, before its
	// replicas count as copies. It leaves the other blocks to runVerification. The default is 256 MiB.
	InspectedBlockCount int
	// CoreCount is the number of cores that the node may use. The default is 1.
	CoreCount int
	// ScrubPause is the minimum time before each pass of the scrubber. The default is 30 s.
	ScrubPause time.Duration
}

// Repairer repairs the shards of one node.
type Repairer struct {
	options     Options
	store       shardstore.Interface
	feedback    *feedback
	throttle    *throttle
	roundSignal chan struct{}
	copyRules   placement.CopyRuleCache
	// laterPassThrottle is for the passes of a catch-up after the first. One must fit between two batches,
	// so they do not queue behind copies, and have the guaranteed rate also for rebalancing.
	laterPassThrottle                    *throttle
	sourceThrottle, verificationThrottle *throttle
	// random is used by the rounds only.
	random *rand.Rand
	// Full copies have their own workers, so that they cannot delay short repairs.
	shortQueue, copyQueue *taskQueue
	families              familyLocks

	obsolete     obsoleteShards
	rebuildMeter rebuildMeter
	// missingRequestTime is that of a peer's latest request for a page of a missing copy, or nil.
	missingRequestTime atomic.Pointer[time.Time]

	// isInspected is set at the end of inspectShards.
	isInspected atomic.Bool

	pulledBytes   atomic.Uint64
	transferCount atomic.Uint64
	patchCount    atomic.Uint64
	replayCount   atomic.Uint64
	replayedBytes atomic.Uint64
	dropCount     atomic.Uint64
	scrubbedBytes atomic.Uint64
	// storedSize is nil until the end of the first full round.
	storedSize atomic.Pointer[uint64]

	mutex sync.Mutex
	// progress is nil until the end of the first round.
	progress map[placement.GroupIndex]groupProgress
	// rebuildSize is the sum of that field in progress.
	rebuildSize uint64
	// formerHolders are the nodes outside a group that the next round lists.
	formerHolders map[placement.GroupIndex][]placement.NodeID
	// unpatchable holds the damaged shards for which the last patch had an answer from every peer.
	unpatchable map[shardstore.Key]bool
}

// New returns a Repairer that does nothing until Run.
func New(options Options) *Repairer {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.BeginCopy == nil {
		options.BeginCopy = func(placement.NodeID) (func(), error) { return func() {}, nil }
	}
	options.Interval = cmp.Or(options.Interval, servertiming.DefaultRepairInterval)
	options.RepairRate = cmp.Or(options.RepairRate, math.MaxInt)
	options.GuaranteedRate = cmp.Or(options.GuaranteedRate, defaultGuaranteedRate)
	options.InspectedBlockCount = cmp.Or(options.InspectedBlockCount, defaultInspectedBlockCount)
	options.CoreCount = cmp.Or(options.CoreCount, 1)
	options.ScrubPause = cmp.Or(options.ScrubPause, 30*time.Second)
	options.MinRebuildSize = cmp.Or(options.MinRebuildSize, defaultMinRebuildSize)
	if options.GetLatencies == nil {
		options.GetLatencies = func() wire.Latencies { return wire.Latencies{} }
	}
	feedback := newFeedback(&options)
	r := &Repairer{
		options:              options,
		store:                options.Store,
		feedback:             feedback,
		verificationThrottle: newThrottle(feedback, math.MaxInt),
		roundSignal:          make(chan struct{}, 1),
		random:               rand.New(rand.NewPCG(options.Seed, 0)),
		shortQueue:           newTaskQueue(),
		copyQueue:            newTaskQueue(),
		formerHolders:        make(map[placement.GroupIndex][]placement.NodeID),
		unpatchable:          make(map[shardstore.Key]bool),
	}
	r.throttle = newGuaranteedThrottle(feedback, options.RepairRate, options.GuaranteedRate, r.hasMissingCopies)
	r.sourceThrottle = newGuaranteedThrottle(feedback, math.MaxInt, receiversPerSource*options.GuaranteedRate, r.isSourceOfMissingCopies)
	r.laterPassThrottle = newGuaranteedThrottle(feedback, options.RepairRate, options.GuaranteedRate, func() bool { return true })
	r.laterPassThrottle.firstPass = r.throttle
	return r
}

// Run repairs until ctx ends.
func (r *Repairer) Run(ctx context.Context) {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	goroutines.Go(func() {
		r.inspectShards(ctx)
		goroutines.Go(func() { r.runVerification(ctx) })
		r.runScrubber(ctx)
	})
	goroutines.Go(func() { r.runObsoleteChecks(ctx) })
	goroutines.Go(func() { r.feedback.runMeasurements(ctx) })
	for range pagesPerQueue {
		goroutines.Go(func() { r.runWorker(ctx, r.shortQueue) })
		goroutines.Go(func() { r.runWorker(ctx, r.copyQueue) })
	}
	var fullRoundTime time.Time
	var interval time.Duration
	for ctx.Err() == nil {
		// A new map concerns few of the node's groups, so the round that it starts asks few peers.
		if time.Now().Before(fullRoundTime) {
			r.runRound(ctx, true)
		} else {
			interval = max(r.options.Interval, r.runRound(ctx, false))
			fullRoundTime = time.Now().Add(interval)
		}
		if clock.Sleep(ctx, interval/urgentRoundDivisor) != nil {
			return
		}
		timeout := time.Until(fullRoundTime)
		if r.hasUnreachablePeers() {
			timeout = min(timeout, interval/retryRoundDivisor)
		}
		select {
		case <-ctx.Done():
		case <-r.roundSignal:
		case <-r.store.GetRepairSignal():
			fullRoundTime = time.Time{}
		case <-time.After(timeout):
		}
	}
}

// NotifyMapChanged starts a round soon. It never blocks.
func (r *Repairer) NotifyMapChanged() { channels.Notify(r.roundSignal) }

// RequestComparison starts a round soon that includes group. It never blocks.
func (r *Repairer) RequestComparison(group placement.GroupIndex) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if progress, isHeld := r.progress[group]; isHeld {
		progress.convergedVersion = 0
		r.progress[group] = progress
		channels.Notify(r.roundSignal)
	}
}

// GetCounters returns the repairer's measurements.
func (r *Repairer) GetCounters() []wire.Counter {
	share, _ := r.feedback.getShare()
	counters := []wire.Counter{
		{Name: "repair_share_percent", Value: uint64(100 * share)},
		{Name: "repair_replayed_bytes", Value: r.replayedBytes.Load()},
		{Name: "repair_pulled_bytes", Value: r.pulledBytes.Load()},
		{Name: "repair_transfers", Value: r.transferCount.Load()},
		{Name: "repair_patches", Value: r.patchCount.Load()},
		{Name: "repair_replayed_hints", Value: r.replayCount.Load()},
		{Name: "repair_dropped_shards", Value: r.dropCount.Load()},
		{Name: "scrubbed_bytes", Value: r.scrubbedBytes.Load()},
		{Name: "unverified_bytes", Value: r.measureUnverifiedBytes()},
	}
	if size := r.storedSize.Load(); size != nil {
		counters = append(counters, wire.Counter{Name: wire.StoredSizeCounter, Value: *size})
	}
	return append(counters, r.rebuildMeter.getCounters()...)
}
