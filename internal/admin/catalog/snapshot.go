package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// snapshotDeleteConcurrency is the number of a database's snapshots that are deleted at a time.
const snapshotDeleteConcurrency = 8

// ErrHasSnapshots reports a database that DeleteDatabase may not delete.
var ErrHasSnapshots = errors.New("the database has snapshots")

// Snapshot describes one snapshot of a database.
type Snapshot struct {
	Label string `json:"label"`
	Size  uint64 `json:"size_bytes"`
	// CreationTime is from the clock of the process that created it.
	CreationTime time.Time `json:"created_at"`
}

// CreateSnapshot is CloneDatabase into a name that can only be read.
func (c *Catalog) CreateSnapshot(ctx context.Context, name, label string) (int64, error) {
	if err := wire.ValidateLabel(label); err != nil {
		return 0, err
	}
	return c.createClone(ctx, Reference{Name: name}, Reference{name, label})
}

// ListSnapshots returns the snapshots of a database, oldest first.
func (c *Catalog) ListSnapshots(ctx context.Context, name string) ([]Snapshot, error) {
	states, undecidedErr, err := c.listDecidedSnapshots(ctx, name)
	snapshots := summarizeSnapshots(states)
	if err = cmp.Or(err, undecidedErr); err == nil && len(snapshots) == 0 {
		_, err = c.fetchDecidedState(ctx, name)
	}
	return snapshots, err
}

// listDecidedSnapshots returns the states of the snapshots of name at their last commits. undecidedErr reports one whose existence is unknown.
func (c *Catalog) listDecidedSnapshots(ctx context.Context, name string) (states []wire.LockState, undecidedErr, err error) {
	if states, err = c.client.ListSnapshotStates(ctx, name); err != nil {
		return nil, nil, err
	}
	decided, err := c.client.DecideLastCommits(ctx, states)
	for index, state := range decided {
		if states[index].Last.Exists != state.Last.Exists {
			undecidedErr = cmp.Or(undecidedErr, state.UndecidedErr)
		}
		states[index] = state.LockState
	}
	return states, undecidedErr, err
}

func summarizeSnapshots(states []wire.LockState) []Snapshot {
	snapshots := []Snapshot{}
	for _, state := range states {
		if state.Last.Exists {
			snapshots = append(snapshots, Snapshot{ParseLockName(state.Name).Label, state.Last.Size, time.UnixMilli(state.Checkpoint.CloneTime).UTC()})
		}
	}
	slices.SortStableFunc(snapshots, func(a, b Snapshot) int { return a.CreationTime.Compare(b.CreationTime) })
	return snapshots
}

// DeleteSnapshot deletes a snapshot, and frees the blocks that nothing else uses.
func (c *Catalog) DeleteSnapshot(ctx context.Context, name, label string) error {
	snapshot := Reference{name, label}
	if err := cmp.Or(wire.ValidateName(name), wire.ValidateLabel(label)); err != nil {
		return err
	}
	err := c.deleteName(ctx, snapshot.GetLockName(), func(func() error) error { return nil })
	if err == nil {
		// DeleteDatabase reports none, because the last state of a database has the snapshots that are deleted with it.
		c.client.ReportSnapshotDeletion(ctx, snapshot.GetLockName())
	}
	return snapshot.explainNotFound(err)
}

// DeleteDatabase deletes a database and frees its space. It also frees the space of an interrupted delete
// or import, although that database does not exist. It wraps ErrHasSnapshots unless it may delete those too.
func (c *Catalog) DeleteDatabase(ctx context.Context, name string, deletesSnapshots bool) error {
	if err := wire.ValidateName(name); err != nil {
		return err
	}
	if c.evictsOwners && !deletesSnapshots { // A delete that its snapshots refuse must evict nobody.
		if err := c.deleteSnapshots(ctx, name, false, func() error { return fmt.Errorf("%w: %q has got one during the delete", ErrHasSnapshots, name) }); err != nil {
			return err
		}
	}
	// The lease comes first, so that a database with a live owner keeps its snapshots.
	err := c.deleteName(ctx, name, func(checkNoOwner func() error) error {
		return c.deleteSnapshots(ctx, name, deletesSnapshots, checkNoOwner)
	})
	if errors.Is(err, quorum.ErrNotFound) && deletesSnapshots {
		// Snapshots remain if the lock object is lost, or if release 0.2.0 has created one during the delete.
		isMissing := func(current wire.LockState) bool { return !current.Last.Exists }
		return cmp.Or(c.deleteSnapshots(ctx, name, true, func() error { return c.checkState(ctx, name, isMissing) }), err)
	}
	return err
}

// deleteSnapshots calls checkNoOwner under the lease of each snapshot, so that it deletes none of a later owner's database.
func (c *Catalog) deleteSnapshots(ctx context.Context, name string, isAllowed bool, checkNoOwner func() error) error {
	states, err := c.listSettledSnapshots(ctx, name)
	if err != nil {
		return err
	}
	if count := len(summarizeSnapshots(states)); count > 0 && !isAllowed {
		return fmt.Errorf("%w: %q has %d", ErrHasSnapshots, name, count)
	}
	var workers errgroup.Group
	workers.SetLimit(snapshotDeleteConcurrency)
	for _, state := range states {
		if !state.Last.Exists {
			continue
		}
		workers.Go(func() error {
			if err := c.deleteName(ctx, state.Name, func(func() error) error { return checkNoOwner() }); !errors.Is(err, quorum.ErrNotFound) {
				return err
			}
			return nil
		})
	}
	return workers.Wait()
}

// A snapshot must not outlive its database. The creator and the deleter each take their own lease,
// and then look for the other's: in excludeDeleter and in listSettledSnapshots. At least one of them finds it.

// excludeDeleter returns nil if no delete of name that has already listed the snapshots can still commit.
func (c *Catalog) excludeDeleter(ctx context.Context, name string) error {
	deadline := time.Now().Add(c.client.GetDefaultLockTimeout())
	var openErr error
	var ownerDeadline time.Time
	for {
		deleter, err := c.client.FindDeleter(ctx, name)
		if err != nil || deleter == quorum.DeleterAbsent {
			return err
		}
		// A live deleter may be waiting for the snapshot's lease. A contender writes its barrier, or its lease expires.
		if openErr != nil && (deleter == quorum.DeleterPresent || time.Now().After(deadline)) {
			return openErr
		}
		if deleter == quorum.DeleterPossible && ownerDeadline.IsZero() {
			// The empty record may be a live owner's, which regains its lease soon after the contender's has expired.
			state, err := c.client.DescribeDatabase(ctx, name)
			if err != nil {
				return err
			}
			ownerDeadline = time.Now().Add(state.RemainingLease + 2*timing.MaxSpacedRetryDelay)
		}
		if deleter == quorum.DeleterPossible && time.Now().Before(ownerDeadline) {
			_ = clock.Sleep(ctx, timing.MaxRetryDelay) // FindDeleter reports the end of ctx.
			continue
		}
		// This open fences a dead deleter.
		openErr = c.runWithVolume(ctx, name, quorum.OpenOptions{LockTimeout: new(time.Duration(0))}, func(*volume.Volume) error { return nil })
		if !errors.Is(openErr, quorum.ErrLocked) {
			return openErr
		}
		if deleter == quorum.DeleterPossible {
			_ = clock.Sleep(ctx, timing.MaxRetryDelay) // FindDeleter reports the end of ctx.
		}
	}
}

// listSettledSnapshots first ends each unfinished creation or deletion of a snapshot. It wraps quorum.ErrLocked if one goes on.
// A snapshot whose log is broken counts as existing.
func (c *Catalog) listSettledSnapshots(ctx context.Context, name string) ([]wire.LockState, error) {
	states, err := c.client.ListSnapshotStates(ctx, name)
	if err != nil {
		return nil, err
	}
	isFinished := func(state wire.LockState) bool {
		return state.Last.Exists || state.Lock.IsReleased && !isIncomplete(state) && state.RequiredLSN <= state.Last.LSN
	}
	unfinished := slices.DeleteFunc(slices.Clone(states), isFinished)
	if len(unfinished) == 0 {
		return states, nil
	}
	isBroken := map[string]bool{}
	for _, state := range unfinished {
		err := c.runWithVolume(ctx, state.Name, quorum.OpenOptions{Creates: true, DefersCreation: true}, func(*volume.Volume) error { return nil })
		if isBroken[state.Name] = errors.Is(err, commitlog.ErrBrokenChain); err != nil && !isBroken[state.Name] {
			return nil, fmt.Errorf("%v is being created or deleted: %w", ParseLockName(state.Name), err)
		}
	}
	states, err = c.client.ListSnapshotStates(ctx, name)
	for index := range states {
		states[index].Last.Exists = states[index].Last.Exists || isBroken[states[index].Name]
	}
	return states, err
}
