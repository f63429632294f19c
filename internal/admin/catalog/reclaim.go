package catalog

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	// firstReclaimDelay lets a node start and receive the map, which has the lease.
	firstReclaimDelay = 10 * time.Second
	// leasesPerReclaimInterval gives 2 minutes with the default lease. Each pass lists every group.
	leasesPerReclaimInterval = 12
	// reclaimBudgetMiB is small because the reclaimer reads no block twice.
	reclaimBudgetMiB = 16
	// defaultPassCount lets an import continue that is paused or disconnected for less than one interval.
	defaultPassCount = 2
	// lapsedOwnerPassCount gives one hour. The open ends the connections of an owner that is only paused or disconnected.
	lapsedOwnerPassCount = 31
)

// Reclaimer frees the space that killed imports, deletes and transactions have left. The zero value needs a Logger.
type Reclaimer struct {
	Logger *slog.Logger
	// UnreadableNames have a record that a node cannot read. If no peer has it, that node's log grows until a checkpoint passes it.
	UnreadableNames []string
	// sightings has the names that the previous pass has found.
	sightings map[string]sighting
}

// sighting counts the consecutive passes that have found a name without an owner, under one epoch.
type sighting struct {
	epoch     uint64
	passCount int
}

// nodeReclaimer runs the passes of one node.
type nodeReclaimer struct {
	Reclaimer
	node           *config.Node
	interval       time.Duration
	listUnreadable func() []string
}

// RunReclaimer runs a Reclaimer until ctx ends, because no application may ever open those names.
// Every node calls it, and the first one that is up does the work. So does one for which listUnreadable returns a name. Two at once are harmless.
func RunReclaimer(ctx context.Context, node *config.Node, listUnreadable func() []string, logger *slog.Logger) {
	r := nodeReclaimer{Reclaimer: Reclaimer{Logger: logger}, node: node, interval: firstReclaimDelay, listUnreadable: listUnreadable}
	for clock.Sleep(ctx, r.interval) == nil {
		if err := r.runPass(ctx); err != nil && ctx.Err() == nil {
			logger.Warn("the search for interrupted imports, deletes and transactions failed", "error", err)
		}
	}
}

func (r *nodeReclaimer) runPass(ctx context.Context) (err error) {
	defer panics.Capture(&err) // One tenant's stored state must not end the node.
	databases, err := Connect(&config.Client{Credentials: r.node.Credentials, Nodes: []string{r.node.ListenAddress}, MemoryBudgetMiB: reclaimBudgetMiB})
	if err != nil {
		return err
	}
	defer databases.Close()
	clusterMap, err := databases.client.FetchMap(ctx)
	if err != nil {
		return err
	}
	r.interval = leasesPerReclaimInterval * clusterMap.LeaseDuration
	firstIndex := slices.IndexFunc(clusterMap.Nodes, func(node placement.Node) bool { return node.IsUp })
	r.UnreadableNames = r.listUnreadable()
	if len(r.UnreadableNames) == 0 && (firstIndex < 0 || clusterMap.Nodes[firstIndex].ID != r.node.ID) {
		r.sightings = nil
		return nil
	}
	return r.FreeSpace(ctx, databases)
}

// FreeSpace is one pass. It frees the names that enough consecutive passes have found.
func (r *Reclaimer) FreeSpace(ctx context.Context, databases *Catalog) error {
	states, err := databases.client.ListLockStates(ctx)
	if err != nil {
		return err
	}
	previousSightings, getNodes := r.sightings, sync.OnceValue(func() nodeStates { return databases.fetchNodeStates(ctx) })
	r.sightings = map[string]sighting{}
	for _, state := range states {
		requiredCount := countRequiredPasses(state, slices.Contains(r.UnreadableNames, state.Name), getNodes)
		if requiredCount == 0 {
			continue
		}
		current := sighting{state.Lock.Epoch, 1}
		if previous := previousSightings[state.Name]; previous.epoch == current.epoch {
			current.passCount += previous.passCount
		}
		if r.sightings[state.Name] = current; current.passCount < requiredCount {
			continue
		}
		if discardErr := databases.discardUpload(ctx, state.Name); discardErr != nil {
			err = errors.Join(err, discardErr)
		} else {
			r.Logger.Info("freed the space of an interrupted import, delete or transaction", "database", state.Name)
		}
	}
	return err
}

// countRequiredPasses returns how many passes must find state before it is freed, or 0 if it must not be opened or has nothing to free.
func countRequiredPasses(state wire.LockState, isUnreadable bool, getNodes func() nodeStates) int {
	// The barrier of an open does not reach a later chunk.
	hasChunks := state.Checkpoint.LSN < state.ChunkLSN && state.ChunkLSN <= state.Last.LSN+1
	switch {
	case isInterrupted(state):
		return defaultPassCount
	case !hasChunks && !isUnreadable || state.RemainingLease > 0:
		return 0
	case !getNodes().areMembersVoting(state):
		// After a restore of the other servers, that member may have the only commit at the LSN that the barrier would take.
		return 0
	case getNodes().isLogDiskFull(state):
		return 1
	case state.Lock.IsReleased:
		return defaultPassCount
	default:
		return lapsedOwnerPassCount
	}
}

// nodeStates is a map with the reports of its nodes.
type nodeStates struct {
	clusterMap *placement.Map
	reports    status.Reports
}

func (c *Catalog) fetchNodeStates(ctx context.Context) nodeStates {
	clusterMap, reports := c.client.FetchNodeReports(ctx)
	nodes := nodeStates{clusterMap, status.Reports{}}
	for _, report := range reports {
		nodes.reports.AddReport(report)
	}
	return nodes
}

func (n nodeStates) getGroup(name string, logGroup placement.LogGroup) *placement.Group {
	return n.clusterMap.Groups[n.clusterMap.Layout.ResolveLogGroup(name, logGroup)]
}

// areMembersVoting reports whether all members of the groups with the lock and the log of state have answered, and vote.
func (n nodeStates) areMembersVoting(state wire.LockState) bool {
	for _, logGroup := range []placement.LogGroup{placement.HomeGroup, state.Last.Next} {
		group := n.getGroup(state.Name, logGroup)
		for _, member := range group.Members {
			if !n.reports.GetProgress(n.clusterMap, group, member).IsVoting {
				return false
			}
		}
	}
	return true
}

// isLogDiskFull reports whether a member of the group with the log of state, which stores its chunks, has a nearly full disk.
func (n nodeStates) isLogDiskFull(state wire.LockState) bool {
	return slices.ContainsFunc(n.getGroup(state.Name, state.Last.Next).Members, func(member placement.Member) bool {
		report, hasReport := n.reports[member.Node]
		return hasReport && report.IsDiskFull()
	})
}

// isInterrupted reports whether an incomplete import or delete has no live owner.
func isInterrupted(state wire.LockState) bool {
	return isIncomplete(state) && state.RemainingLease == 0
}

// discardUpload frees the space of a transaction or a bulk load that has not committed. The
// barrier of another open takes the LSN of the commit, and its checkpoint then removes the data.
func (c *Catalog) discardUpload(ctx context.Context, name string) error {
	options := quorum.OpenOptions{Creates: true, DefersCreation: true, LockTimeout: new(time.Duration(0))}
	database, err := c.volumes.Open(ctx, name, options)
	if err != nil {
		return err
	}
	return database.Close(ctx)
}
