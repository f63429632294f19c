// Package backup copies the databases of a cluster to an archive, once or continuously, and restores them.
// It reads like any reader without a lease, and owners forward records only after their commit, so no commit waits for it or for the bucket.
package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/backup/archive"
	"github.com/pumice-fleetworks/picket/internal/backup/bucket"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	// parallelism is the number of databases on which a process works at a time.
	parallelism = 16
	// maxPassAttemptCount bounds the attempts of a pass that loses its pins, or loses to another process.
	maxPassAttemptCount = 8
)

// Copier backs up the databases whose names start with Prefix, with their snapshots.
type Copier struct {
	Catalog *catalog.Catalog
	Archive *archive.Archive
	Prefix  string
	// ForcesBase makes each pass upload all blocks.
	ForcesBase bool

	// verifiesContent makes a pass read the newest state of the archive before it relies on that. A service has audits instead.
	verifiesContent bool
}

// target is a series that may need a pass.
type target struct {
	series archive.Series
	// name is the lock name. It is empty, and position is zero, if the cluster has not listed such a database.
	name     string
	position wire.Position
	listTime time.Time
	// history is that of the cluster after the listing.
	history *placement.History
	// absenceTime is a time at which the cluster had no database of this series, or zero if none is known.
	absenceTime time.Time
	// logStartTime and deletionTime are those of archive.Writer.
	logStartTime, deletionTime time.Time
	// needsBase says that the newest point is damaged.
	needsBase bool
	// storedLog is what the service knows to have been in the bucket.
	storedLog archive.StoredLog
	// logs is shared by the targets of one listing.
	logs *archive.LogReader
}

// PassResult is the outcome of the block pass of one database or snapshot.
type PassResult struct {
	// Name is the lock name, or empty for a series that does not concern the copier or cannot be read.
	Name string
	archive.Upload
	Err error
	// LossTime is zero, or the time of the last commit of the archive that the cluster may have lost.
	LossTime time.Time
	// isForeign says that the name of the series is outside the prefix or the certificate.
	isForeign bool
	// previousTime is the scan time of the newest point before the pass, or zero.
	previousTime time.Time
	// The archive has the content at position, with every commit from before stateTime, and none from after positionTime.
	position                wire.Position
	stateTime, positionTime time.Time
	history                 placement.HistoryPosition
}

// MapInParallel returns the results of convert for all inputs, in their order.
func MapInParallel[Input, Result any](inputs []Input, convert func(Input) Result) []Result {
	results := make([]Result, len(inputs))
	var workers errgroup.Group
	workers.SetLimit(parallelism)
	for index, input := range inputs {
		workers.Go(func() error {
			results[index] = convert(input)
			return nil
		})
	}
	_ = workers.Wait() // No worker fails.
	return results
}

// CopyAll runs one pass for each database and snapshot, and records deletions. Its error means that none was tried.
func (c *Copier) CopyAll(ctx context.Context, progress *catalog.Progress) ([]PassResult, error) {
	targets, _, err := c.listTargets(ctx)
	if err != nil {
		return nil, err
	}
	if _, err := c.confirmTime(ctx); err != nil {
		return nil, err
	}
	progress.AddTotal(int64(len(targets)))
	verifier := *c
	verifier.verifiesContent = true
	runPass := func(copied target) PassResult {
		defer progress.AddCompleted(1)
		return verifier.runPass(ctx, copied)
	}
	// A state has the snapshots whose deletion is recorded after it, so the deletions precede all new points.
	// Those of databases are first, because the pass of a snapshot would record them without a result.
	var deletions []PassResult
	for _, isSnapshot := range []bool{false, true} {
		unlisted := slices.DeleteFunc(slices.Clone(targets), func(copied target) bool { return copied.name != "" || copied.series.IsSnapshot() != isSnapshot })
		deletions = append(deletions, MapInParallel(unlisted, runPass)...)
	}
	listed := slices.DeleteFunc(targets, func(copied target) bool { return copied.name == "" })
	results := slices.Concat(MapInParallel(listed, runPass), deletions)
	return slices.DeleteFunc(results, func(result PassResult) bool { return result.Name == "" && result.Err == nil }), nil
}

// listTargets returns the union of the cluster's databases and the archive's series, and the cluster's lock states.
func (c *Copier) listTargets(ctx context.Context) (targets []target, states []wire.LockState, err error) {
	listTime := time.Now()
	if states, err = c.Catalog.ListLockStates(ctx); err != nil {
		return nil, nil, err
	}
	history, err := c.Catalog.FetchHistory(ctx)
	if err != nil {
		return nil, nil, err
	} else if err := c.Archive.CheckHistory(history); err != nil {
		return nil, nil, err
	}
	isListed, logs := map[string]bool{}, c.Archive.NewLogReader()
	for _, state := range states {
		if !state.Last.Exists {
			continue
		}
		series := c.Archive.GetSeries(state.Name)
		if isListed[series.ID] = true; c.isSelected(state.Name) {
			targets = append(targets, target{series: series, name: state.Name, position: state.Last, listTime: listTime, history: history, logs: logs})
		}
	}
	if err := c.Archive.CheckDescriptor(ctx); err != nil {
		return nil, nil, err
	}
	stored, err := c.Archive.ListSeries(ctx)
	for _, series := range stored {
		if !isListed[series.ID] {
			targets = append(targets, target{series: series, listTime: listTime, history: history, logs: logs})
		}
	}
	return targets, states, err
}

func (c *Copier) isSelected(name string) bool { return strings.HasPrefix(name, c.Prefix) }

func (c *Copier) runPass(ctx context.Context, copied target) (result PassResult) {
	for range maxPassAttemptCount {
		result = PassResult{Name: copied.name, Upload: archive.Unchanged, position: copied.position, stateTime: copied.listTime, positionTime: time.Now(), history: copied.history.GetPosition()}
		if result.Err = c.attemptPass(ctx, copied, &result); !errors.Is(result.Err, archive.ErrConflict) && !errors.Is(result.Err, quorum.ErrPinLost) {
			break
		}
	}
	return result
}

func (c *Copier) attemptPass(ctx context.Context, copied target, result *PassResult) (err error) {
	defer panics.Capture(&err) // One tenant's stored state must not end the backups of all.
	writer, err := copied.series.OpenWriter(ctx)
	if err != nil {
		return err
	}
	newest := writer.NewestIntact
	hasState := newest != nil && newest.Position.Exists && c.isSelected(newest.Name)
	if hasState {
		result.Name, result.previousTime = newest.Name, newest.GetScanTime()
	}
	if result.Name == "" && newest == nil && writer.Damage != nil {
		if errors.Is(writer.Damage, bucket.ErrUnreadable) {
			return writer.Damage // The series may be intact, and the only copy of its database.
		}
		return fmt.Errorf("%w; the cluster has no database of that series, so delete the objects in series/%s", writer.Damage, copied.series.ID)
	} else if result.Name == "" {
		result.isForeign = newest != nil && !c.isSelected(newest.Name)
		return nil
	}
	if c.verifiesContent && copied.name != "" && hasState && !c.ForcesBase {
		audit, err := copied.logs.AuditSeries(ctx, copied.series, true)
		if err != nil {
			return err
		} else if audit.Damage != nil {
			copied.logStartTime, copied.needsBase = time.Now(), audit.NeedsBase
		}
	}
	forcesBase := c.ForcesBase || copied.needsBase
	tip, err := writer.FindTip(ctx, copied.logs)
	if err != nil {
		return err
	}
	writer.ExtendLogEnd(copied.storedLog)
	// The listed position can be older than tip, so only the scan confirms a loss.
	writer.LogStartTime, writer.LossTime = copied.logStartTime, tip.FindLossTime(copied.position, copied.history)
	if hasState && writer.IsCurrent(copied.position, copied.history) && !forcesBase {
		return nil
	}
	result.position, result.stateTime = wire.Position{}, time.Now()
	err = c.Catalog.ScanBlocks(ctx, catalog.ParseLockName(result.Name), func(source volume.BlockScanner) error {
		result.position, result.positionTime = source.GetPosition(), time.Now()
		state, err := c.Catalog.FetchLockState(ctx, result.Name)
		if err != nil && !errors.Is(err, quorum.ErrNotFound) {
			return err
		}
		// An increment would keep the rows of the deleted database beyond the retention.
		isNameReused := hasState && state.AbsentLSN > newest.Position.LSN
		if isNameReused && !copied.series.IsSnapshot() {
			if err := c.recordSnapshotDeletions(ctx, copied.series); err != nil {
				return err
			}
		}
		if placement.GetDatabaseName(result.Name) != result.Name && state.Checkpoint.CloneTime != 0 {
			// CloneTime is from the creator's clock, and a restore of disks can have revived the snapshot.
			writer.CreationTime = time.UnixMicro(max(time.UnixMilli(state.Checkpoint.CloneTime).UnixMicro(), copied.absenceTime.UnixMicro()))
		}
		writer.CheckLoss(ctx, tip, source, useTemporaryFile)
		if result.Upload, err = writer.AddState(ctx, result.Name, source, forcesBase || isNameReused); err == nil && result.Upload != archive.Unchanged {
			result.LossTime = writer.LossTime
		}
		return err
	})
	switch isMissing := errors.Is(err, quorum.ErrNotFound); {
	case isMissing && hasState:
		writer.DeletionTime = copied.deletionTime
		result.Upload, err = c.recordDeletion(ctx, writer)
	case isMissing, copied.name == "" && errors.Is(err, wire.StatusDenied):
		// A name that the certificate does not allow is absent from the list too, but is not deleted.
		result.Name, result.isForeign, err = "", !isMissing, nil
	}
	return err
}
