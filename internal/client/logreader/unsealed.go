package logreader

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/lease"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// ReadUnownedLog reads the log without acquiring ownerLease. It returns nil, and no error, if the database has an owner.
func ReadUnownedLog(ctx context.Context, ownerLease *lease.Lease, progress *Progress) (log *Recovery, err error) {
	var trims trimWatcher
	err = ownerLease.Client.RetryOperation(ctx, func(ctx context.Context, view *cluster.View) error {
		term := lease.StartTerm(ownerLease.Client)
		probes := ownerLease.ProbeLock(view)
		err := probes.AwaitSuccesses(ctx, view.Groups[ownerLease.HomeGroup].CountMajority())
		if err == nil {
			log, err = progress.newReader(ownerLease, lease.Grant{Term: term, Responses: probes.Successes}).readLog(ctx, lease.ChooseEpoch(probes)-1)
		}
		if _, trimErr := trims.checkTrim(err); trimErr != nil || errors.Is(err, commitlog.ErrBrokenChain) {
			return cluster.MarkPermanent(cmp.Or(trimErr, err))
		} else if probes.HasFailure(wire.StatusLeaseHeld) {
			return nil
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
