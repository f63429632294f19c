package logreader

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/lease"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Recovery is the state of a database that a new owner finds.
type Recovery struct {
	Checkpoint wire.Checkpoint
	// Records holds every record above Checkpoint. The last one is the new owner's barrier.
	Records []wire.Record
	// NeedsCheckpoint obliges the owner to store a checkpoint even if it commits nothing: one lost disk may undo
	// Checkpoint, or a group other than the home group waits to free the barrier.
	NeedsCheckpoint bool
	// OmittedEpoch is the OriginEpoch of an empty record after Records that FollowLog has not confirmed, or 0. That record may be committed.
	OmittedEpoch uint64
	// AbsentLSN is the highest wire.LockState.AbsentLSN of an owner's grants.
	AbsentLSN uint64
}

// GetOrigin returns the wire.Checkpoint.Origin after the last record.
func (r *Recovery) GetOrigin() string { return r.Checkpoint.FindOrigin(r.Records) }

// ListPositions returns the position of Checkpoint and of each record.
func (r *Recovery) ListPositions() []wire.Position {
	positions := []wire.Position{r.Checkpoint.Position}
	for _, record := range r.Records {
		positions = append(positions, record.Position)
	}
	return positions
}

// ListGroups returns the group of each record and of the next one.
func (r *Recovery) ListGroups() (groups []placement.LogGroup) {
	for _, position := range r.ListPositions() {
		groups = append(groups, position.Next)
	}
	return slices.Compact(groups)
}

// CheckEnd is the function CheckEnd for this log. The checkpoint that follows a skip record may be on a minority, at any LSN.
func (r *Recovery) CheckEnd(knownLSN uint64) error {
	if count := len(r.Records); count > 0 && wire.GetRecordKind(r.Records[count-1].Payload) == wire.RecordSkip {
		return nil
	}
	return CheckEnd(r.GetLast(), knownLSN)
}

// CheckEnd wraps commitlog.ErrBrokenChain if a group held knownLSN before a log was read up to last, but its predecessor is missing.
// A move was then lost, and the log no longer leads to that group.
func CheckEnd(last wire.Position, knownLSN uint64) error {
	if knownLSN > last.LSN+1 {
		return fmt.Errorf("%w: it ends at LSN %d, but another group holds LSN %d", commitlog.ErrBrokenChain, last.LSN, knownLSN)
	}
	return nil
}

// trimWatcher tells a checkpoint that the home group has lost from one that has overtaken a read.
type trimWatcher struct{ knownTrimLSN uint64 }

// checkTrim takes the error of each read. It wraps commitlog.ErrBrokenChain if the home group lacks a checkpoint to which an earlier read saw a trim.
func (w *trimWatcher) checkTrim(readErr error) (isTrimmed bool, err error) {
	trimmed, isTrimmed := errors.AsType[*commitlog.TrimmedError](readErr)
	if !isTrimmed {
		return false, nil
	}
	if trimmed.CheckpointLSN < w.knownTrimLSN {
		return true, fmt.Errorf("%w: %w", commitlog.ErrBrokenChain, readErr)
	}
	w.knownTrimLSN = trimmed.TrimLSN
	return true, nil
}

// maxSealAttemptCount allows for one attempt in each group of a long chain whose members' clocks are all unknown.
const maxSealAttemptCount = 64

// SealLog seals and reads each group of the log. If a group refuses the clock readings or has been trimmed
// further, it starts again at the home group, because the group may have forgotten the records after the old checkpoint.
func SealLog(ctx context.Context, ownerLease *lease.Lease, grant lease.Grant, progress *Progress) (*Recovery, error) {
	reader := progress.newReader(ownerLease, grant)
	var trims trimWatcher
	var delay time.Duration
	for attemptCount, start := 1, time.Now(); ; attemptCount++ {
		recovery, err := reader.reuseLog(ctx, progress.prefetched)
		if recovery == nil && err == nil {
			recovery, err = reader.readLog(ctx, reader.sealEpoch)
		}
		isTrimmed, trimErr := trims.checkTrim(err)
		switch {
		case err == nil:
			recovery.NeedsCheckpoint = recovery.Checkpoint.Next != placement.HomeGroup || !reader.isOnHomeMajority(recovery.Checkpoint)
			return recovery, reader.checkRequiredLSN(recovery.GetLast().LSN)
		case trimErr != nil:
			return nil, trimErr
		case !isTrimmed && !errors.Is(err, wire.StatusStaleReading), attemptCount == maxSealAttemptCount, time.Since(start) > timing.OperationTimeout:
			return nil, err
		case errors.Is(err, wire.StatusNotReady):
			if err := ownerLease.Client.PauseBeforeRetry(ctx, &delay, err); err != nil {
				return nil, err
			}
		}
		if reader, err = reader.rereadHome(ctx); err != nil {
			return nil, err
		}
	}
}

// rereadHome repeats the reader's Acquire, which confirms newer clock readings and returns the latest checkpoint.
func (r *Reader) rereadHome(ctx context.Context) (*Reader, error) {
	ctx, cancel := context.WithTimeout(ctx, timing.LogRequestTimeout)
	defer cancel()
	grant, err := r.lease.ConfirmEpoch(ctx, r.lease.Client.GetView())
	return r.progress.newReader(r.lease, grant), err
}

// checkRequiredLSN wraps commitlog.ErrLostCommits if the home group requires more than a log that ends at lastLSN.
func (r *Reader) checkRequiredLSN(lastLSN uint64) error {
	return commitlog.CheckRequiredLSN(lastLSN, lease.MergeStates(r.listHomeStates()).RequiredLSN)
}
