package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/node/logstore"
	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// A failed read may pass, so the entries in a bad sector of a log may be intact, and the last copy.
//
// Invariant: a log with a bad sector is neither used nor changed until other nodes have shown that they have all that it can hold.
// The sector is then zeroed, and counts as corruption. For the commit log and the chunk log, the proof is a trial catch-up
// of every group into a scratch store. For the shard log and the hint log, it is an audit in which that log takes no part.

const (
	lockDirectory = "locks"
	// trialDirectory holds the lock store of a trial. No later process uses its content.
	trialDirectory = "locks-trial"
	// proofRetryDelay and maxProofRetryDelay bound the pause after a failed proof.
	proofRetryDelay, maxProofRetryDelay = time.Second, 16 * time.Second
	auditTimeout                        = 2 * time.Minute
)

// ErrTrialFinished is the fatal error of a process that has given up the bad sectors of its lock store. The caller of Start starts the node again.
var ErrTrialFinished = errors.New("the other nodes have all that the bad sectors of its commit log or chunk log can have held")

var errInTrial = fmt.Errorf("%w: its commit log or chunk log has a bad sector", wire.StatusNotReady)

func (o *Options) getLockOptions() logstore.Options {
	return logstore.Options{Logger: o.Logger, OnFatalError: o.OnFatalError, SegmentSize: o.SegmentSize, ErasureInterval: o.ErasureInterval}
}

// openLocks opens the node's lock store, or an empty one for a trial if that has a bad sector.
func openLocks(options *Options, beginWrite func() *placement.History) (locks *logstore.Store, isTrial bool, err error) {
	if err := removeTrialFiles(options.FileSystem); err != nil {
		return nil, false, err
	}
	lockOptions := options.getLockOptions()
	lockOptions.BeginWrite = beginWrite
	if locks, err = logstore.Open(options.FileSystem, lockDirectory, lockOptions); !errors.Is(err, wal.ErrBadSector) {
		return locks, false, err
	}
	options.Logger.Error("a log has a bad sector; the node serves nothing until it has read the logs of all its groups from other nodes", "error", err)
	locks, err = logstore.Open(options.FileSystem, trialDirectory, lockOptions)
	return locks, true, err
}

// removeTrialFiles is durable, because a trial must start with an empty store.
func removeTrialFiles(fileSystem disk.FileSystem) error {
	for _, directory := range []string{trialDirectory + "/commits", trialDirectory + "/chunks"} {
		names, err := fileSystem.ListDirectory(directory)
		for _, name := range names {
			err = errors.Join(err, fileSystem.RemoveFile(path.Join(directory, name)))
		}
		if len(names) > 0 {
			err = errors.Join(err, fileSystem.SyncDirectory(directory))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("remove the files in %s: %w", directory, err)
		}
	}
	return nil
}

// runTrial replaces the maintenance of the groups, so the process never votes. Its shards and hints stay closed.
func (n *Node) runTrial() {
	isCopied := make([]bool, len(n.groups))
	for delay := proofRetryDelay; ; delay = min(2*delay, maxProofRetryDelay) {
		if clock.Sleep(n.ctx, delay) != nil {
			return
		}
		if err := n.copyAllGroups(isCopied); err != nil {
			n.options.Logger.Warn("keeping the log with the bad sector, which may have the last copy of a commit", "error", err)
		} else if err := n.discardLockSectors(); wire.IsDiskFullError(err) {
			n.options.Logger.Warn("disk is full: the log with the bad sector cannot be opened", "error", err)
			clear(isCopied) // The proof must be recent.
		} else {
			n.options.OnFatalError(cmp.Or(err, ErrTrialFinished))
			return
		}
	}
}

func (n *Node) discardLockSectors() error {
	lockOptions := n.options.getLockOptions()
	lockOptions.DiscardsBadSectors = true
	locks, err := logstore.Open(n.options.FileSystem, lockDirectory, lockOptions)
	if err != nil {
		return fmt.Errorf("give up the bad sectors of the lock store: %w", err)
	}
	return locks.Close()
}

// copyAllGroups copies the logs of each of the node's groups for which isCopied, which it updates, is false.
func (n *Node) copyAllGroups(isCopied []bool) error {
	clusterMap := n.getRegisteredMap()
	if clusterMap == nil {
		return errors.New("the monitors have not registered this process yet")
	}
	var copies errgroup.Group
	for _, index := range n.listMemberships(clusterMap) {
		if isCopied[index] {
			continue
		}
		copies.Go(func() error {
			if _, _, err := n.copyIntactSources(clusterMap, clusterMap.Groups[index]); err != nil {
				return fmt.Errorf("group %d: %w", index, err)
			}
			isCopied[index] = true
			return nil
		})
	}
	return copies.Wait()
}

// openPastBadSectors repeats open, which opens the shard log or the hint log, until it meets no bad sector.
func (n *Node) openPastBadSectors(open func(discardsBadSectors bool) error) error {
	for delay := proofRetryDelay; ; delay = min(2*delay, maxProofRetryDelay) {
		cause := open(false)
		if !errors.Is(cause, wal.ErrBadSector) {
			return cause
		}
		if err := clock.Sleep(n.ctx, delay); err != nil {
			return err
		}
		err := n.checkShardsOfPeers()
		if err == nil {
			n.options.Logger.Error("giving up the bad sectors of a log, since other nodes have every shard", "error", cause)
			return open(true)
		}
		n.options.Logger.Warn("keeping the log with the bad sector, which may have the last copy of a checkpoint", "cause", cause, "error", err)
	}
}

// checkShardsOfPeers fails unless a new audit finds a current and intact replica of every shard of the node's groups.
func (n *Node) checkShardsOfPeers() error {
	report, err := n.requestAudit()
	if err != nil {
		return fmt.Errorf("request an audit: %w", err)
	}
	clusterMap := n.clusterMap.Load()
	if clusterMap == nil {
		return errNoMap
	}
	for _, finding := range report.Findings {
		group := clusterMap.Groups[finding.Group]
		isOwnGroup := group.Leaving == n.options.ID || slices.Contains(n.listMemberships(clusterMap), finding.Group)
		// Any unverified group may be the home of a checkpoint, which the audit then requires of no replica.
		if finding.IsUnverified || isOwnGroup && (finding.HasLostData || finding.LacksIntactReplica) {
			return fmt.Errorf("the audit has found %+v", finding)
		}
	}
	return nil
}

func (n *Node) requestAudit() (report *wire.AuditReport, err error) {
	for _, monitor := range *n.monitors.Load() {
		ctx, cancel := context.WithTimeout(n.ctx, auditTimeout)
		report, err = transport.Fetch[*wire.AuditReport](ctx, n.options.Network, monitor, transport.ClassControl, &wire.AuditCopies{})
		if cancel(); err == nil {
			break
		}
	}
	return report, err
}
