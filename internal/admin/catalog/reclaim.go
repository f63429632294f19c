package catalog

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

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
	// reclaimBudgetMiB is small because a name without a database has no content to cache.
	reclaimBudgetMiB = 16
)

type reclaimer struct {
	node     *config.Node
	logger   *slog.Logger
	interval time.Duration
	// epochs has the interrupted names of the previous pass.
	epochs map[string]uint64
}

// RunReclaimer frees the space of killed imports and deletes until ctx ends. Their names have no database, so no
// application would open them. Every node calls it, and the first one that is up does the work. Two at once are harmless.
func RunReclaimer(ctx context.Context, node *config.Node, logger *slog.Logger) {
	r := reclaimer{node: node, logger: logger, interval: firstReclaimDelay}
	for clock.Sleep(ctx, r.interval) == nil {
		if err := r.runPass(ctx); err != nil && ctx.Err() == nil {
			logger.Warn("the search for interrupted imports and deletes failed", "error", err)
		}
	}
}

func (r *reclaimer) runPass(ctx context.Context) (err error) {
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
	if firstIndex < 0 || clusterMap.Nodes[firstIndex].ID != r.node.ID {
		return nil
	}
	return r.freeInterruptedNames(ctx, databases)
}

// freeInterruptedNames frees the names that have been interrupted since the previous pass.
// An import that is paused or disconnected for less than the interval can therefore continue.
func (r *reclaimer) freeInterruptedNames(ctx context.Context, databases *Catalog) error {
	states, err := databases.client.ListLockStates(ctx)
	if err != nil {
		return err
	}
	previousEpochs := r.epochs
	r.epochs = map[string]uint64{}
	for _, state := range states {
		if !isInterrupted(state) {
			continue
		}
		if r.epochs[state.Name] = state.Lock.Epoch; previousEpochs[state.Name] != state.Lock.Epoch {
			continue
		}
		if discardErr := databases.discardUpload(ctx, state.Name); discardErr != nil {
			err = errors.Join(err, discardErr)
		} else {
			r.logger.Info("freed the space of an interrupted import or delete", "database", state.Name)
		}
	}
	return err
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
