package quorum

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/logreader"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// OpenOptions configure Client.Open.
type OpenOptions struct {
	// Creates makes Open create a database that does not exist.
	Creates bool
	// DefersCreation, with Creates, leaves the creation to the session's first commit.
	DefersCreation bool
	// DeletesBrokenLog, with Creates, makes Open delete a database whose log has a gap, instead of failing.
	DeletesBrokenLog bool
	// BrokenLogEnd is the last LSN of that log. Open wraps ErrNotFound if another delete has replaced it, which stores a later checkpoint.
	BrokenLogEnd uint64
	// AnnouncesDeletion makes Client.FindDeleter report the owner.
	AnnouncesDeletion bool
	// LockTimeout is how long to wait for another owner's lease. If it is nil,
	// Open waits out a dead owner and gives up when it has seen a live one renew and timing.LiveOwnerTimeout has passed.
	LockTimeout *time.Duration
	// RequestsHandover asks a live owner to release the lease. Without a LockTimeout, Open waits GetDefaultLockTimeout for that.
	RequestsHandover bool
	// EvictsOwner, unless it is nil, implies RequestsHandover, but only for the owners for which it is true. It evicts one that has not released
	// the lease after timing.EvictionDelay. Open wraps ErrOwnerSpared for any other. Without a LockTimeout it allows for a restart of the members.
	EvictsOwner func(wire.Owner) bool
	// ReturnsLease makes the session's Close reserve the database for the address of the owner that has handed it over, or for which it was reserved.
	ReturnsLease bool
	// Suspension, unless it is nil, is the wire.Position.IsSuspended that an administrative open commits after its barrier.
	Suspension *bool
	// NotifyHandoverRequest, unless it is nil, is called repeatedly while another open requests a handover of this one's lease.
	// It must not block. The owner may then call Session.AcceptHandover.
	NotifyHandoverRequest func()
	// NotifyFailure is lease.Lease.NotifyFailure, also for the leases of failed attempts.
	NotifyFailure func(error)
	// FinishesRecovery makes an open that has the lease outlast its context, so that the caller learns of each barrier that it stores.
	FinishesRecovery bool
	// OwnerAddress becomes wire.Owner.Address.
	OwnerAddress string
}

// Open takes the lease of a database, fences all earlier owners, and returns the commits that the stripes may lack.
func (c *Client) Open(ctx context.Context, name string, options OpenOptions) (*Session, *Recovery, error) {
	if err := wire.ValidateLockName(name); err != nil {
		return nil, nil, err
	}
	if c.isReadOnly {
		return nil, nil, fmt.Errorf("open %q for writing: %w: the certificate is read-only, and allows only mode=ro, snapshot=LABEL and exports", name, wire.StatusDenied)
	}
	if err := c.cluster.EnsureMap(ctx); err != nil {
		return nil, nil, err
	}
	if err := c.checkOwnershipVersion(ctx, &options); err != nil {
		return nil, nil, fmt.Errorf("open %q: %w", name, err)
	}
	progress := c.logLoader.ResumeProgress(name)
	session, recovery, err := c.contendForLease(ctx, name, options, progress)
	if err != nil {
		c.logLoader.RetainProgress(progress)
		return nil, nil, fmt.Errorf("open %q: %w", name, err)
	}
	return session, recovery, nil
}

// FindOwner returns the error that an open of name would get from its owner now, or nil if it has none. It needs one round trip.
func (c *Client) FindOwner(ctx context.Context, name string) (*LockedError, error) {
	if err := c.cluster.EnsureMap(ctx); err != nil {
		return nil, err
	}
	return c.leases.FindOwner(ctx, name)
}

// GetDefaultLockTimeout returns the longest wait of an open without a LockTimeout. The client must have a map.
func (c *Client) GetDefaultLockTimeout() time.Duration {
	return c.cluster.GetView().LeaseDuration + timing.OperationTimeout
}

func (c *Client) contendForLease(ctx context.Context, name string, options OpenOptions, progress *logreader.Progress) (_ *Session, _ *Recovery, err error) {
	if options.EvictsOwner != nil {
		options.RequestsHandover = true
		options.LockTimeout = cmp.Or(options.LockTimeout, new(c.GetDefaultLockTimeout()+2*c.cluster.GetView().LeaseDuration))
	}
	if options.RequestsHandover && options.LockTimeout == nil {
		options.LockTimeout = new(c.GetDefaultLockTimeout())
	}
	startTime := time.Now()
	deadline := startTime.Add(c.GetDefaultLockTimeout())
	if options.LockTimeout != nil {
		deadline = time.Now().Add(*options.LockTimeout)
	}
	watcher := c.leases.NewWatcher()
	watcher.RequestsHandover, watcher.SelectOwner = options.RequestsHandover, options.EvictsOwner
	defer func() {
		if err != nil {
			_ = watcher.WithdrawHandover(ctx, name) // Otherwise the request expires.
		}
	}()
	var recoveryDeadline time.Time
	hasSeenCorruption := false
	for {
		session := c.newSession(name, hasSeenCorruption)
		if session.lease.Owner.Address = options.OwnerAddress; options.NotifyHandoverRequest != nil {
			session.lease.NotifyHandoverRequest = options.NotifyHandoverRequest
		}
		session.lease.NotifyFailure = options.NotifyFailure
		if options.AnnouncesDeletion {
			session.lease.Owner.Host += deleterHostSuffix
		}
		grant, err := session.lease.Acquire(ctx, options.Creates, watcher)
		switch {
		case err == nil:
			if recoveryDeadline.IsZero() {
				recoveryDeadline = time.Now().Add(timing.OperationTimeout)
			}
			recoveryContext := ctx
			if options.FinishesRecovery {
				recoveryContext = context.WithoutCancel(ctx)
			}
			recovery, err := session.recoverDatabase(recoveryContext, grant, progress, options)
			if err == nil {
				if options.ReturnsLease {
					session.ReserveFor(watcher.GetDisplacedAddress())
				}
				return session, recovery, nil
			}
			session.lease.Close()
			session.lease.ReleaseGrants(ctx)
			hasSeenCorruption = hasSeenCorruption || commitlog.IsBadCopy(err)
			if unsearched, isUnsearched := errors.AsType[*unsearchedError](err); isUnsearched && c.waitForSearch(ctx, unsearched) {
				continue
			}
			if errors.Is(err, ErrNotFound) || errors.Is(err, ErrUnavailable) || errors.Is(err, commitlog.ErrBrokenChain) || errors.Is(err, ErrSuspended) {
				return nil, nil, err
			}
			if time.Now().After(recoveryDeadline) {
				// The session that failed was never the caller's, so the chain omits ErrFailed.
				return nil, nil, fmt.Errorf("%w: %s", ErrUnavailable, err.Error())
			}
		case !errors.Is(err, ErrLocked):
			return nil, nil, err
		case watcher.HasSparedOwner(c.cluster.GetView().GetLockGroup(name).CountMajority()):
			return nil, nil, fmt.Errorf("%w: %w", ErrOwnerSpared, err)
		case !time.Now().Before(deadline):
			if watcher.WithdrawHandover(ctx, name) == nil {
				return nil, nil, err
			}
			deadline, options.RequestsHandover = time.Now().Add(timing.AcceptedHandoverTimeout), false
		case options.LockTimeout == nil && time.Since(startTime) >= timing.LiveOwnerTimeout && watcher.CountRenewed() >= c.cluster.GetView().GetLockGroup(name).CountMajority():
			return nil, nil, err
		}
		prefetchLog := func(ctx context.Context, responses []fanout.Response, endTime time.Time) {
			logreader.PrefetchLog(ctx, session.lease, responses, progress, endTime)
		}
		switch {
		// Once one member has seen a renewal, the others are about to.
		case !watcher.HasSeenOwner() || options.LockTimeout == nil && watcher.CountRenewed() > 0:
			err = clock.Sleep(ctx, watcher.GetNextDelay())
		case options.RequestsHandover && options.EvictsOwner != nil:
			err = watcher.EvictOwner(ctx, session.lease, deadline, prefetchLog)
		case options.RequestsHandover:
			err = watcher.RequestHandover(ctx, session.lease, deadline, prefetchLog)
		default:
			err = watcher.AwaitChange(ctx, session.lease, deadline, prefetchLog)
		}
		if err != nil {
			return nil, nil, err
		}
	}
}
