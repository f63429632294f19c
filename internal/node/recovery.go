package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// This file has a node's steps in a recovery. Package monitor/recovery makes the decisions.

// recoveryAttempt is the latest attempt in which this process has taken part.
type recoveryAttempt struct {
	mutex      sync.Mutex
	generation uint64
	// isStoring is set during a wire.StoreRequirements, so that a delayed one cannot replace the ID of a later attempt.
	isStoring bool
	// purgeTime is the earliest time for a purge. The requirement of a database that
	// has been purged since the survey would bring its name back as a damaged one.
	purgeTime time.Time
}

func (a *recoveryAttempt) allowsPurges() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return !time.Now().Before(a.purgeTime)
}

// logMerge is the progress of the latest wire.MergeLogs in one group. The group's mutex guards it.
// It is never stored, because a damaged log of a later process could have lost the union.
type logMerge struct {
	generation uint64
	sources    []placement.NodeID
	// isDue requests one attempt from the maintenance goroutine, and err is the result of the last one.
	isDue bool
	err   error
	// isStored says that the union is durable. isFinished says that the node has seen the commit since, and has voted.
	isStored, isFinished bool
	// floors are raised only after the commit: they deny the databases that the union lacks, and after an abort a disk with those may return.
	floors wire.Floors
}

// mergeLogs returns nil once the node has done what request asks for.
func (n *Node) mergeLogs(request *wire.MergeLogs) (err error) {
	clusterMap := n.getRegisteredMap()
	if clusterMap.GetVersion() < request.Generation {
		channels.Notify(n.heartbeatRequest)
		return fmt.Errorf("%w: it has map version %d, expected %d", wire.StatusNotReady, clusterMap.GetVersion(), request.Generation)
	}
	if n.shardWrites.hasWriteBefore(request.Generation) {
		return fmt.Errorf("%w: an earlier write to a shard is still running", wire.StatusNotReady)
	}
	n.recovery.mutex.Lock()
	if request.Generation > n.recovery.generation {
		n.recovery.generation, n.recovery.purgeTime = request.Generation, time.Now().Add(servertiming.RecoveryTimeout)
	} else if request.Generation == n.recovery.generation && request.AwaitsVotes {
		n.recovery.purgeTime = time.Time{}
	}
	n.recovery.mutex.Unlock()
	for _, index := range n.listMemberships(clusterMap) {
		if self, _ := clusterMap.Groups[index].FindMember(n.options.ID); self.Joined <= request.Generation && slices.Contains(request.Groups, index) {
			err = cmp.Or(err, n.requestMerge(clusterMap.Groups[index], request))
			n.startMaintenance(index, false)
		}
	}
	if err != nil && request.AwaitsVotes {
		channels.Notify(n.heartbeatRequest)
	}
	return err
}

func (n *Node) requestMerge(row *placement.Group, request *wire.MergeLogs) error {
	g := &n.groups[row.Index]
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.merge == nil || g.merge.generation < request.Generation {
		g.merge = &logMerge{generation: request.Generation, sources: slices.DeleteFunc(row.ListLogHolders(), func(node placement.NodeID) bool {
			return node == n.options.ID || !slices.Contains(request.Participants, node)
		})}
		for _, holder := range request.FormerHolders {
			if holder.Group == row.Index && holder.Node != n.options.ID && !slices.Contains(g.merge.sources, holder.Node) {
				g.merge.sources = append(g.merge.sources, holder.Node)
			}
		}
	}
	switch g.merge.isDue = !g.merge.isStored; {
	case g.merge.isFinished || g.merge.isStored && !request.AwaitsVotes:
		return nil
	case g.merge.err != nil:
		return fmt.Errorf("%w: group %d: %s", wire.StatusNotReady, row.Index, g.merge.err.Error())
	}
	return fmt.Errorf("%w: group %d", wire.StatusNotReady, row.Index)
}

// planMergeLocked is the part of planMaintenanceLocked for g.merge, which may be nil.
func (n *Node) planMergeLocked(clusterMap *placement.Map, row *placement.Group) func() error {
	g := &n.groups[row.Index]
	switch merge := g.merge; {
	case merge == nil || merge.isFinished || merge.generation < n.disk.GetOldDisk(clusterMap).Version:
	case merge.isStored && merge.generation == row.RecoveredGeneration:
		generation := max(merge.generation, g.CatchUpGeneration)
		return func() error {
			err := n.raiseFloors(row.Index, merge.floors)
			if err == nil {
				err = n.finishCatchUp(clusterMap, row.Index, generation, false)
			}
			g.mutex.Lock()
			defer g.mutex.Unlock()
			merge.isFinished, merge.err, g.awaitedNodes = err == nil, err, nil
			return err
		}
	case merge.isDue:
		return func() error {
			floors, err := n.copyUnion(clusterMap, row, merge)
			g.mutex.Lock()
			defer g.mutex.Unlock()
			merge.isDue, merge.isStored, merge.floors, merge.err = false, err == nil, floors, err
			return err
		}
	}
	return nil
}

// copyUnion is the copying of a catch-up from all of merge.sources, whatever their disks have lost. It returns their highest floors.
func (n *Node) copyUnion(clusterMap *placement.Map, row *placement.Group, merge *logMerge) (wire.Floors, error) {
	request := wire.ListLocks{Group: row.Index, Generation: merge.generation, BootID: n.bootID, AcceptsBlank: true}
	n.sourceSlots <- struct{}{}
	ctx, cancel := context.WithTimeout(n.ctx, servertiming.CatchUpRequestTimeout)
	defer cancel()
	collector := n.listRemoteLocks(clusterMap, &request, merge.sources)
	err := collector.AwaitSuccesses(ctx, len(merge.sources))
	if <-n.sourceSlots; err != nil {
		return wire.Floors{}, err
	}
	n.assumeUnknownLeases(clusterMap, row, collector.Successes)
	// A record whose only copy is corrupt counts as lost, so no copy has to be intact.
	c, err := n.newLogCopier(clusterMap, request, collector.Successes, 0)
	if err == nil {
		err = c.excludePurged(clusterMap.Layout, row)
	}
	if err != nil {
		return wire.Floors{}, err
	}
	c.isCatchUp, c.acceptsBlank, c.fullDiskAction = true, true, useReserve
	states, floors := commitlog.MergeLockLists(c.lists)
	if err := c.copyDatabases(states); err != nil {
		return wire.Floors{}, err
	}
	return floors, n.flushCommitLog()
}

func (n *Node) flushCommitLog() error {
	commitLog, _ := n.locks.GetLogs()
	return commitLog.WaitDurable(commitLog.GetEnd())
}

// beginStore returns nil if request belongs to the latest attempt. The caller must then call endStore.
func (a *recoveryAttempt) beginStore(request *wire.StoreRequirements) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if request.Generation != a.generation || len(request.Requirements) > 0 && !time.Now().Before(a.purgeTime) {
		return fmt.Errorf("%w: the recovery at generation %d has ended", wire.StatusStaleGeneration, request.Generation)
	}
	if a.isStoring {
		return fmt.Errorf("%w: it is still storing earlier requirements", wire.StatusNotReady)
	}
	a.isStoring = true
	return nil
}

func (a *recoveryAttempt) endStore() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.isStoring = false
}

func (n *Node) storeRequirements(request *wire.StoreRequirements) error {
	if err := n.recovery.beginStore(request); err != nil {
		return err
	}
	defer n.recovery.endStore()
	for _, requirement := range request.Requirements {
		index := n.clusterMap.Load().Layout.GetLockGroup(requirement.Name)
		err := n.runMutator(index, 0, func(*group) (wal.Sequence, error) {
			database := n.locks.CreateDatabase(requirement.Name, index)
			if requirement.Epoch > database.GetLock().Epoch {
				// The lock is not released, because the lease of that epoch may not have expired.
				if _, err := database.SetLock(wire.Lock{Epoch: requirement.Epoch}); err != nil {
					return 0, err
				}
			}
			return database.RaiseRequiredLSN(requirement.LSN)
		})
		if err != nil {
			return err
		}
	}
	if err := n.flushCommitLog(); err != nil || request.RecoveryID == 0 {
		return err
	}
	return n.disk.StoreRecoveryID(request.RecoveryID)
}
