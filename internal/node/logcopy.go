package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/node/admission"
	"github.com/pumice-fleetworks/picket/internal/node/catchup"
	"github.com/pumice-fleetworks/picket/internal/node/logstore"
	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// logCopier copies databases of one group from the same other members.
type logCopier struct {
	node       *Node
	groupIndex placement.GroupIndex
	row        *placement.Group
	sources    []transport.Endpoint
	// formerSources are the sources that are no longer members.
	formerSources []transport.Endpoint
	// lists has the lock objects of each source.
	lists []*wire.LockList
	// purgedSources has, by name, the sources whose log is that of a purged database.
	purgedSources map[string][]transport.Endpoint
	copies        catchup.Copies
	// listTime is the node's clock after the sources reported their remaining leases.
	listTime time.Duration
	// isCatchUp is false in anti-entropy.
	isCatchUp      bool
	fullDiskAction fullDiskAction
	// acceptsBlank is wire.ListLocks.AcceptsBlank.
	acceptsBlank bool
	// hasSkippedCopy is set once skipCopy has applied.
	hasSkippedCopy atomic.Bool
	// disputeError names a database whose conflicting records keep a voter's catch-up from finishing, or is nil.
	disputeError atomic.Pointer[error]
}

// newLogCopier fetches the remaining pages of the members whose responses to request are firstPages.
func (n *Node) newLogCopier(clusterMap *placement.Map, request wire.ListLocks, firstPages []fanout.Response, intactCount int) (*logCopier, error) {
	lists, err := commitlog.FetchLockLists(n.ctx, n.options.Network, clusterMap, request, firstPages)
	if err != nil {
		return nil, err
	}
	n.recordInitialCommits(clusterMap.Layout, request.Group)
	copies := catchup.Copies{SourceCount: len(firstPages), IntactCount: intactCount, IsLocalBlank: n.checkSource(request.Group) != nil}
	c := &logCopier{node: n, groupIndex: request.Group, row: clusterMap.Groups[request.Group], lists: lists, copies: copies, listTime: n.options.Clock()}
	for _, page := range firstPages {
		endpoint := transport.GetNodeEndpoint(clusterMap.GetNode(page.Node))
		c.sources = append(c.sources, endpoint)
		if _, isMember := c.row.FindMember(page.Node); !isMember {
			c.formerSources = append(c.formerSources, endpoint)
		}
	}
	return c, nil
}

// copyGroup is the copying of a catch-up. The floors come last, because they deny the databases that the node lacks.
// Unless isComplete, the node has only what its previous process had; see skipCopy.
func (n *Node) copyGroup(clusterMap *placement.Map, request wire.ListLocks, firstPages []fanout.Response, isResuming bool) (isComplete bool, err error) {
	row := clusterMap.Groups[request.Group]
	c, err := n.newLogCopier(clusterMap, request, firstPages, int(row.SourceCount))
	if err == nil {
		err = c.excludePurged(clusterMap.Layout, row)
	}
	if err != nil {
		return false, err
	}
	c.isCatchUp, c.fullDiskAction = true, c.selectFullDiskAction(clusterMap)
	states, floors := commitlog.MergeLockLists(c.lists)
	if err := c.checkNoLostCommit(); err != nil {
		return false, err
	}
	if err := c.checkSourcesHaveNoLostCommit(); err != nil {
		return false, err
	}
	if err := c.copyDatabases(states); err != nil {
		return false, err
	}
	if err := c.disputeError.Load(); err != nil {
		return false, *err
	}
	if !isResuming {
		n.recordStartEnds(clusterMap.Layout, row, states, floors, countMissingVoters(row, firstPages) > 0 || hasEndsAfter(c.lists, request.DiskTick))
	}
	return !c.hasSkippedCopy.Load(), n.raiseFloors(row.Index, floors)
}

// excludePurgedStates ignores the home states for which isPurged is true. Only a member that does not vote can have any.
func (c *logCopier) excludePurgedStates(isPurged func(source transport.Endpoint, state *wire.LockState) bool) {
	c.lists, c.purgedSources = slices.Clone(c.lists), map[string][]transport.Endpoint{}
	for index, list := range c.lists {
		if list.IsVoter {
			continue
		}
		c.lists[index] = new(*list)
		c.lists[index].Locks = slices.DeleteFunc(slices.Clone(list.Locks), func(state wire.LockState) bool {
			isExcluded := c.isHome(state.Name) && isPurged(c.sources[index], &state)
			if isExcluded {
				c.purgedSources[state.Name] = append(c.purgedSources[state.Name], c.sources[index])
			}
			return isExcluded
		})
	}
}

func (c *logCopier) isHome(name string) bool { return c.getRoute(name).Group == placement.HomeGroup }

// isUrgent reports whether the group is unavailable, and the node's vote is among those that it lacks.
func (c *logCopier) isUrgent() bool {
	voters := slices.DeleteFunc(slices.Clone(c.lists), func(list *wire.LockList) bool { return !list.IsVoter })
	return len(voters) < c.node.clusterMap.Load().Groups[c.groupIndex].CountMajority() && !c.node.isVoter(c.groupIndex)
}

// acquireSlot returns the channel in which it has taken a slot. All other copies wait for those that an unavailable group needs.
func (c *logCopier) acquireSlot(ctx context.Context, state *wire.LockState) chan struct{} {
	n := c.node
	if c.isUrgent() {
		n.urgentCopySlots <- struct{}{}
		return n.urgentCopySlots
	}
	slots := n.copySlots
	if state.Last.LSN <= state.Checkpoint.LSN {
		slots = n.emptyCopySlots
	}
	for slots <- struct{}{}; len(n.urgentCopySlots) > 0 && ctx.Err() == nil; {
		_ = clock.Sleep(ctx, servertiming.UrgentCopyPollInterval) // The loop checks ctx.
	}
	return slots
}

func (c *logCopier) copyDatabases(states []wire.LockState) error {
	g := &c.node.groups[c.groupIndex]
	g.mutex.Lock()
	g.hasCopiedLogs = true
	g.mutex.Unlock()
	copiers, ctx := errgroup.WithContext(c.node.ctx)
	for _, state := range states {
		slots := c.acquireSlot(ctx, &state)
		copiers.Go(func() error {
			defer func() { <-slots }()
			if err := context.Cause(ctx); err != nil {
				return err
			}
			return c.copyDatabase(ctx, &state)
		})
	}
	return copiers.Wait()
}

func (c *logCopier) getRoute(name string) wire.Route {
	return wire.Route{Name: name, Group: c.node.clusterMap.Load().Layout.GetLogGroup(name, c.groupIndex)}
}

func (c *logCopier) copyDatabase(ctx context.Context, state *wire.LockState) error {
	var database *logstore.Database
	err := c.runMutator(0, func(g *group) (wal.Sequence, error) {
		// No claim may find the lock object before it has its epoch.
		database = c.node.locks.CreateDatabase(state.Name, c.groupIndex)
		c.mergeEvictionsLocked(g, database, state)
		if _, err := c.mergeLockLocked(g, database, state); err != nil {
			return 0, err
		}
		return database.RaiseRequiredLSN(state.RequiredLSN)
	})
	if err != nil {
		return err
	}
	if c.isHome(state.Name) && state.IsTombstone() {
		// The sources may purge it before their logs are read.
		err := c.runMutator(0, func(*group) (wal.Sequence, error) { return database.SetCheckpoint(state.Checkpoint) })
		if err != nil || state.Lock.IsReleased {
			c.node.locks.StartFlush()
			return err
		}
	}
	// The local log is the first source, so only missing or corrupt payloads cross the network.
	sources := []commitlog.Source{createLocalSource(database)}
	// Each database starts with another source, so that they share the reads.
	firstIndex := state.Last.Checksum % uint64(max(len(c.sources), 1))
	var formerIndexes []int
	for _, endpoint := range slices.Concat(c.sources[firstIndex:], c.sources[:firstIndex]) {
		if slices.Contains(c.purgedSources[state.Name], endpoint) {
			continue
		}
		if slices.Contains(c.formerSources, endpoint) {
			formerIndexes = append(formerIndexes, len(sources))
		}
		sources = append(sources, c.createSource(endpoint, state.Name))
	}
	readTime, isVoter := time.Now(), c.node.isVoter(c.groupIndex)
	union, err := commitlog.ReadUnion(ctx, sources, 1)
	if err == nil && !isVoter {
		err = union.FetchDisputedRecords(ctx)
	}
	if err == nil {
		c.reportDiscardedCommit(state.Name, union)
		c.recordDispute(state.Name, union, formerIndexes)
		union.WithholdDisputes(catchup.LocalIndex, isVoter, c.row.CountMajority())
		c.omitReplicated(ctx, database, union, time.Since(readTime))
		err = union.FetchPayloads(ctx, c.copies.IsSufficientWithout)
	}
	if err == nil {
		err = c.storeUnion(database, union)
	}
	var chunks []wire.ChunkID
	if err == nil {
		chunks = append(union.ListChunksMissingFrom(catchup.LocalIndex), database.ListCorruptChunks()...)
		err = c.copyChunks(ctx, database, chunks)
	}
	// A source may have become silent meanwhile, so the sources are asked again only if that is necessary.
	if err == nil && slices.ContainsFunc(chunks, database.LacksChunk) {
		err = c.copyCheckpoint(ctx, database, sources)
	}
	if wire.IsDiskFullError(err) && c.fullDiskAction == skipCopy {
		c.hasSkippedCopy.Store(true)
		return nil
	}
	if err != nil {
		return fmt.Errorf("copy %q: %w", state.Name, err)
	}
	return nil
}

// recordDispute sets disputeError if the members that remain after a removal do not decide between conflicting records.
// A member keeps its own record, so the commit cannot get a majority of the smaller group, and a further removal could give its rival one.
func (c *logCopier) recordDispute(name string, union *commitlog.Union, formerIndexes []int) {
	// A voter catches up only after a removal.
	if dispute := union.FindDisputeWithout(formerIndexes, c.row.CountMajority()); dispute != nil && c.node.isVoter(c.groupIndex) {
		c.disputeError.Store(new(fmt.Errorf("the removal of a member waits for `picket db resolve` of %q: %w", name, dispute)))
	}
}

// reportDiscardedCommit exposes a loss that no position has revealed, when a member returns with the commits.
func (c *logCopier) reportDiscardedCommit(name string, union *commitlog.Union) {
	if lsn, isFound := union.FindDiscardedCommit(); isFound {
		c.node.counters.divergedLogs.Add(1)
		c.node.options.Logger.Error(lostCommitMessage, "database", name, "lsn", lsn)
	}
}

func createLocalSource(database *logstore.Database) commitlog.Source {
	return func(_ context.Context, request wire.ReadLog) (*wire.LogPage, error) {
		return database.ReadLog(request.FirstLSN, request.LastLSN, request.OmitsPayloads, request.LSNs...)
	}
}

func (c *logCopier) createSource(endpoint transport.Endpoint, name string) commitlog.Source {
	return func(ctx context.Context, request wire.ReadLog) (*wire.LogPage, error) {
		request.Route, request.AcceptsBlank = c.getRoute(name), c.acceptsBlank
		return fetchFromSource[*wire.LogPage](ctx, c.node, endpoint, &request)
	}
}

func (c *logCopier) mergeLockLocked(g *group, database *logstore.Database, remote *wire.LockState) (wal.Sequence, error) {
	local := database.GetLock()
	merged := commitlog.MergeLocks(local, remote.Lock)
	if remote.RemainingLease > 0 || merged != local && !merged.IsReleased {
		l, expiry := g.ensureLease(database), c.listTime+min(remote.RemainingLease, c.node.clusterMap.Load().LeaseDuration)
		if c.isCatchUp || merged.Owner.Token != local.Owner.Token {
			l.InheritUntil(expiry)
		} else {
			l.ExtendUntil(expiry)
		}
	}
	if merged == local {
		return 0, nil
	}
	return database.SetLock(merged)
}

func (c *logCopier) storeUnion(database *logstore.Database, union *commitlog.Union) error {
	if err := c.runMutator(0, func(*group) (wal.Sequence, error) { return database.SetCheckpoint(union.Checkpoint) }); err != nil {
		return err
	}
	putRecord := database.PutRecord
	if c.fullDiskAction == useReserve {
		putRecord = database.PutRecoveredRecord
	}
	for index := range union.Entries {
		entry := &union.Entries[index]
		err := c.runMutator(len(entry.Record.Payload), func(*group) (wal.Sequence, error) { return putRecord(entry.Epoch, &entry.Record) })
		if err != nil {
			return err
		}
	}
	// One database at a time reaches the disk, so that commits never wait behind a long flush.
	return c.node.locks.WaitDurable(database.GetSequence())
}

// copyCheckpoint stores a checkpoint that may have freed chunks before copyChunks
// read them. Without it the node would hold a record whose chunks exist nowhere.
func (c *logCopier) copyCheckpoint(ctx context.Context, database *logstore.Database, sources []commitlog.Source) error {
	latest, err := commitlog.ReadUnion(ctx, sources, 1)
	if err != nil {
		return err
	}
	return c.storeUnion(database, &commitlog.Union{Checkpoint: latest.Checkpoint})
}

// copyChunks asks the source with the fastest previous answer first, so that a silent or slow one delays only one chunk.
func (c *logCopier) copyChunks(ctx context.Context, database *logstore.Database, chunks []wire.ChunkID) error {
	latencies := make([]time.Duration, len(c.sources))
	copyEach := func(store func(wire.ChunkID, []byte) error) error {
		for ; len(chunks) > 0; chunks = chunks[1:] {
			if err := c.copyChunk(ctx, &wire.ReadChunk{Route: c.getRoute(database.GetName()), ID: chunks[0], AcceptsBlank: c.acceptsBlank}, latencies, store); err != nil {
				return err
			}
		}
		return nil
	}
	err := copyEach(database.PutChunk)
	if !wire.IsDiskFullError(err) || c.fullDiskAction != useReserve {
		return err
	}
	chunks = c.omitReplicatedChunks(ctx, database.GetName(), slices.Clone(chunks))
	return copyEach(database.PutRecoveredChunk)
}

// copyChunk skips a chunk that enough intact sources lack. A checkpoint has freed it, or it was never committed.
// latencies has the duration of the previous request to each source.
func (c *logCopier) copyChunk(ctx context.Context, request *wire.ReadChunk, latencies []time.Duration, store func(wire.ChunkID, []byte) error) error {
	var offsets, corruptIndexes []int
	for offset := range c.sources {
		offsets = append(offsets, offset)
	}
	slices.SortStableFunc(offsets, func(a, b int) int { return cmp.Compare(latencies[a], latencies[b]) })
	var failure, corruption error
	for _, offset := range offsets {
		start := time.Now()
		chunk, err := fetchFromSource[*wire.Chunk](ctx, c.node, c.sources[offset], request)
		switch latencies[offset] = time.Since(start); {
		case err == nil:
			return store(request.ID, chunk.Payload)
		case errors.Is(err, wire.StatusCorrupt):
			corruptIndexes, corruption = append(corruptIndexes, catchup.LocalIndex+1+offset), err
		case !errors.Is(err, wire.StatusNotFound):
			// A source that has just timed out may fail at once, and then time out again.
			failure, latencies[offset] = err, math.MaxInt64
		}
	}
	if c.copies.IsSufficientWithout(corruptIndexes) {
		return failure
	}
	return errors.Join(failure, corruption)
}

func fetchFromSource[T wire.Message](ctx context.Context, n *Node, endpoint transport.Endpoint, request wire.Message) (T, error) {
	timeout := servertiming.CatchUpRequestTimeout
	if getPriority(request) == admission.CatchUp {
		timeout += servertiming.MaxAdmissionWait
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return transport.Fetch[T](ctx, n.options.Network, endpoint, transport.ClassBulk, request)
}

func (c *logCopier) runMutator(payloadSize int, mutator func(*group) (wal.Sequence, error)) error {
	return c.node.runMutator(c.groupIndex, payloadSize, mutator)
}
