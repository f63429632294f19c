package logreader

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/lease"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// ReadLogUpTo reads the log without its lease, whether it has an owner or not. It returns nil, and no error, once the checkpoint has reached lsn.
func ReadLogUpTo(ctx context.Context, readerLease *lease.Lease, progress *Progress, lsn uint64) (log *Recovery, err error) {
	var trims trimWatcher
	var previousGap *commitlog.GapError
	err = readerLease.Client.RetryOperation(ctx, func(ctx context.Context, _ *cluster.View) error {
		reader, _, err := progress.probeHome(ctx, readerLease, placement.HomeGroup)
		if home := lease.MergeStates(reader.listHomeStates()); err != nil || home.Checkpoint.LSN >= max(lsn, home.RequiredLSN) {
			return err
		}
		if log, err = reader.readLog(ctx, math.MaxUint64); err == nil {
			if err := reader.checkRequiredLSN(log.GetLast().LSN); err != nil {
				log = nil
				return cluster.MarkPermanent(err)
			}
		}
		if _, trimErr := trims.checkTrim(err); trimErr != nil {
			return cluster.MarkPermanent(trimErr)
		}
		// Beside an owner, one read can see a record and miss its predecessor. The next read then finds that.
		if gap, isGap := errors.AsType[*commitlog.GapError](err); isGap {
			if previousGap != nil && previousGap.Last == gap.Last {
				return cluster.MarkPermanent(err)
			}
			previousGap = gap
		}
		return err
	})
	return log, err
}

// PrefetchLog reads as much of the log into progress as it can. Only reuseLog makes the result trustworthy, so the clock readings need no confirmation.
// The reads of payloads are spread over the time until endTime, because a burst of them delays the commits of other databases.
func PrefetchLog(ctx context.Context, ownerLease *lease.Lease, responses []fanout.Response, progress *Progress, endTime time.Time) {
	const maxAttemptCount = 6
	var delay time.Duration
	for range maxAttemptCount {
		reader := progress.newReader(ownerLease, lease.Grant{Term: lease.StartTerm(ownerLease.Client), Responses: responses})
		if reader.endTime = endTime; delay > 0 {
			// A member has failed, or the generation has changed. The reader probes the home group again.
			reader.groups = nil
		}
		var err error
		if progress.prefetched, err = reader.readLog(ctx, math.MaxUint64); errors.Is(err, wire.StatusStaleReading) {
			continue
		}
		if err == nil || !time.Now().Before(endTime) || ownerLease.Client.PauseBeforeRetry(ctx, &delay, err) != nil {
			return
		}
	}
}
