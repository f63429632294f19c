package quorum

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/lease"
	"github.com/pumice-fleetworks/picket/internal/client/logreader"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// After a loss, a log can form a chain and yet end before commits that shards, hints or other groups still hold.
// Nothing may be appended to it, because that would reuse their LSNs. journal/bug-use-after-accepted-loss.md has the design.

// ErrDiskAwaited reports a search that has failed because a node has started on an empty directory, and awaits its earlier disk.
var ErrDiskAwaited = errors.New("a disk from before the loss has not been searched")

// listVersions combines the answers of the nodes. With needsAllNodes, it fails unless all that may return answer,
// and a majority of each group is up. Otherwise it skips a node that is down, fails or is late.
func listVersions(ctx context.Context, client *cluster.Client, name string, needsAllNodes bool) (versions wire.VersionList, err error) {
	// The lost commits may have made the name a clone, whose shards have another origin.
	request := &wire.ListVersions{Route: wire.Route{Name: name}, HasAnyOrigin: true}
	err = client.RetryOperation(ctx, func(ctx context.Context, view *cluster.View) error {
		nodes := listUpNodes(view)
		if needsAllNodes {
			nodes = view.ListSearchedNodes()
		}
		collector := client.SendToNodes(view, nodes, request)
		collector.Check = fanout.RequireBody[*wire.VersionList]
		collector.AwaitAll(ctx)
		for _, success := range collector.Successes {
			list := success.Reply.Body.(*wire.VersionList)
			versions.LastLSN, versions.Shards = max(versions.LastLSN, list.LastLSN), append(versions.Shards, list.Shards...)
		}
		if !needsAllNodes {
			return nil
		}
		return errors.Join(collector.AwaitSuccesses(ctx, len(nodes)), checkMajoritiesUp(view))
	})
	if errors.Is(err, wire.StatusBlank) {
		return versions, fmt.Errorf("%w: %w", ErrDiskAwaited, err)
	}
	if err != nil {
		return versions, fmt.Errorf("search all nodes for commits that the log has lost (start each stopped node, on an empty directory if its disk is gone, and upgrade those of release 0.2.0): %w", err)
	}
	return versions, ctx.Err()
}

func checkMajoritiesUp(view *cluster.View) error {
	for _, group := range view.Groups {
		upNodes := slices.DeleteFunc(placement.ListNodes(group.Members), func(node placement.NodeID) bool { return !view.GetNode(node).IsUp })
		if len(upNodes) < group.CountMajority() {
			return fmt.Errorf("%d members of group %d are up, expected at least %d", len(upNodes), group.Index, group.CountMajority())
		}
	}
	return nil
}

// checkShardVersions wraps commitlog.ErrBrokenChain if one of shards is ahead of last.
func checkShardVersions(shards []wire.ShardState, last wire.Position, hasRecords bool) error {
	for _, state := range shards {
		if state.IsAheadOf(last, hasRecords) {
			return fmt.Errorf("%w: it ends at LSN %d, but shard %d has version %d", commitlog.ErrBrokenChain, last.LSN, state.Shard, state.MaxWrittenLSN)
		}
	}
	return nil
}

// verifySealedLog wraps commitlog.ErrBrokenChain if the nodes have commits after recovery. Otherwise it records
// the result in the epoch, so that later opens skip the search, and returns the log that is sealed under that epoch.
func (s *Session) verifySealedLog(ctx context.Context, recovery *Recovery, progress *logreader.Progress) (*Recovery, error) {
	clusterMap, last := s.lease.GetAcquisitionMap(), recovery.GetLast()
	if !placement.IsLogVerified(s.lease.GetEpoch(), last.LSN, clusterMap.GetLogLossCount(s.lease.Name, last.Next)) {
		// Every new name of the home group gets here. It need not wait for every node, because SkipPurgedLSNs reuses no LSN.
		// That does not skip after a record, including one on a minority that only a later seal reads.
		needsFullSearch, isEmpty := clusterMap.NeedsFullSearch(s.lease.Name, last.Next), !last.Exists && len(recovery.Records) == 0
		skipsStoppedNodes := needsFullSearch && isEmpty
		versions, err := listVersions(ctx, s.lease.Client, s.lease.Name, needsFullSearch && !isEmpty)
		if err == nil && skipsStoppedNodes && versions.LastLSN > last.LSN {
			skipsStoppedNodes = false
			versions, err = listVersions(ctx, s.lease.Client, s.lease.Name, true)
		}
		if err != nil {
			return nil, err
		}
		hasRecords := len(recovery.Records) > 0 && !recovery.EndsWithSkip()
		if err := errors.Join(recovery.CheckEnd(versions.LastLSN), checkShardVersions(versions.Shards, last, hasRecords)); err != nil {
			return nil, err
		}
		if skipsStoppedNodes {
			// The epoch must not record this search: until the LSNs are skipped, a seal can still read a stopped node's records.
			return recovery, nil
		}
	}
	// A log that no loss has touched takes that epoch too, because it may move to a group that has had one.
	if clusterMap.CountLosses() == 0 || s.lease.GetEpoch() >= placement.GetVerifiedEpoch(clusterMap.CountLosses()) {
		return recovery, nil
	}
	grant, err := s.lease.RaiseEpoch(ctx, placement.GetVerifiedEpoch(clusterMap.CountLosses()))
	if err != nil {
		return nil, err
	}
	return logreader.SealLog(ctx, s.lease, grant, progress)
}

// VerifyLogEnd wraps commitlog.ErrBrokenChain if the nodes that answer have commits of name after the end of its log.
// It takes no lease, and sends nothing in a cluster that has had no loss.
func (c *Client) VerifyLogEnd(ctx context.Context, name string) error {
	if err := c.cluster.EnsureMap(ctx); err != nil || c.cluster.GetView().CountLosses() == 0 {
		return err
	}
	return verifyUnsealedLog(ctx, c.leases.NewLease(name, false), c.logLoader, false)
}

// verifyUnsealedLog reads the end of the log after the versions, because an owner may be appending.
func verifyUnsealedLog(ctx context.Context, readerLease *lease.Lease, loader *logreader.Loader, needsAllNodes bool) error {
	client, name := readerLease.Client, readerLease.Name
	versions, err := listVersions(ctx, client, name, needsAllNodes)
	if err != nil {
		return err
	}
	var last wire.Position
	err = client.RetryOperation(ctx, func(ctx context.Context, _ *cluster.View) (err error) {
		last, err = logreader.FindLastPosition(ctx, readerLease, loader.NewProgress(name))
		return err
	})
	if err != nil || !wire.CanHaveLostCommits(client.GetView().Map, name, last) {
		return err
	}
	// An empty replica of a name without a database harms only an owner, whose open finds it.
	return errors.Join(logreader.CheckEnd(last, versions.LastLSN), checkShardVersions(versions.Shards, last, false))
}

// verifyAfterLoss is verifySealedLog for the log that a reader has found. The reader alone remembers the result.
func (r *Reader) verifyAfterLoss(ctx context.Context, log *Recovery) error {
	lossCount := r.client.GetView().GetLogLossCount(r.name, log.GetLast().Next)
	if lossCount <= r.verifiedLossCount {
		return nil
	}
	var epoch uint64
	err := r.client.RetryOperation(ctx, func(ctx context.Context, view *cluster.View) error {
		probes := r.client.ProbeMembers(view, cluster.GetHomeAddress(r.name))
		err := probes.AwaitSuccesses(ctx, view.GetLockGroup(r.name).CountMajority())
		epoch = lease.MergeStates(lease.ListStates(probes.Successes)).Lock.Epoch
		return err
	})
	if err == nil && !placement.IsLogVerified(epoch, log.GetLast().LSN, lossCount) {
		// No owner's open ever verifies a snapshot. It never changes, so its lost commits can only have deleted it.
		_, _, isSnapshot := placement.SplitSnapshotName(r.name)
		err = verifyUnsealedLog(ctx, r.lease, r.loader, !isSnapshot && r.client.GetView().NeedsFullSearch(r.name, log.GetLast().Next))
	}
	if err == nil {
		r.verifiedLossCount = lossCount
	}
	return err
}

var errLossDuringRead = errors.New("a group of the log has had a loss")

// discardLostLog makes the reader forget its log and its pins if one of the log's groups has had a loss since the last call.
// The nodes may then have other records at the same LSNs.
func (s *readStart) discardLostLog(view *cluster.View) (isDiscarded bool) {
	previous := s.lossBase
	if s.lossBase = view.Map; previous == nil || previous == view.Map ||
		!view.HasLossSince(previous, s.name, append(s.known.ListGroups(), new(s.getLog()).ListGroups()...)...) {
		return false
	}
	s.discardLog()
	return true
}

// discardLostCheckpoint makes the reader forget its log if the home group lacks the log's checkpoint. After a restore of
// all servers, the last record can still exist although no replica has the shard versions of that checkpoint.
func (s *readStart) discardLostCheckpoint(ctx context.Context) {
	if stored, err := logreader.FetchCheckpoint(ctx, s.lease, s.progress); err == nil {
		if s.hasComparedCheckpoint = true; stored.LSN < s.known.Checkpoint.LSN {
			s.discardLog()
		}
	}
}

func (s *readStart) discardLog() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.releasePinsLocked()
	s.log, s.known, s.lsnBound = Recovery{}, Recovery{}, 0
}
