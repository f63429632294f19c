package quorum

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// OpenOptions configure Client.Open.
type OpenOptions struct {
	// Creates makes Open create a database that does not exist.
	Creates bool
	// DefersCreation, with Creates, leaves the creation to the session's first commit.
	DefersCreation bool
	// DeletesBrokenLog, with Creates, makes Open delete a database whose log has a gap, instead of failing.
	DeletesBrokenLog bool
	// LockTimeout is how long to wait for another owner's lease. If it is nil,
	// Open waits out a dead owner and gives up when it sees a live one renew.
	LockTimeout *time.Duration
}

// Open takes the lease of a database, fences all earlier owners, and returns the commits that the stripes may lack.
func (c *Client) Open(ctx context.Context, name string, options OpenOptions) (*Session, *Recovery, error) {
	if err := wire.ValidateName(name); err != nil {
		return nil, nil, err
	}
	if err := c.ensureMap(ctx); err != nil {
		return nil, nil, err
	}
	session, recovery, err := c.contendForLease(ctx, name, options)
	if err != nil {
		return nil, nil, fmt.Errorf("open %q: %w", name, err)
	}
	return session, recovery, nil
}

// GetDefaultLockTimeout returns the longest wait of an open without a LockTimeout. The client must have a map.
func (c *Client) GetDefaultLockTimeout() time.Duration {
	return c.view.Load().LeaseDuration + operationTimeout
}

func (c *Client) contendForLease(ctx context.Context, name string, options OpenOptions) (*Session, *Recovery, error) {
	deadline := time.Now().Add(c.GetDefaultLockTimeout())
	if options.LockTimeout != nil {
		deadline = time.Now().Add(*options.LockTimeout)
	}
	watcher := newOwnerWatcher()
	var recoveryDeadline time.Time
	hasSeenCorruption := false
	for {
		session := c.newSession(name)
		session.awaitsAllGrants = hasSeenCorruption
		watcher.holders = nil
		reader, err := session.takeLease(ctx, options.Creates, watcher)
		switch {
		case err == nil:
			if recoveryDeadline.IsZero() {
				recoveryDeadline = time.Now().Add(operationTimeout)
			}
			recovery, err := session.recoverDatabase(ctx, reader, watcher.prefetchedLog, options)
			if err == nil {
				return session, recovery, nil
			}
			session.endSession()
			session.releaseGrants(ctx)
			hasSeenCorruption = hasSeenCorruption || errors.Is(err, wire.StatusCorrupt)
			if errors.Is(err, ErrNotFound) || errors.Is(err, ErrUnavailable) || errors.Is(err, commitlog.ErrBrokenChain) {
				return nil, nil, err
			}
			if time.Now().After(recoveryDeadline) {
				// The session that failed was never the caller's, so the chain omits ErrFailed.
				return nil, nil, fmt.Errorf("%w: %s", ErrUnavailable, err.Error())
			}
		case !errors.Is(err, ErrLocked), time.Now().After(deadline):
			return nil, nil, err
		case options.LockTimeout == nil && watcher.countRenewed() >= c.view.Load().getLockGroup(name).CountMajority():
			return nil, nil, err
		}
		// Once one member has seen a renewal, the others are about to.
		if len(watcher.holders) == 0 || options.LockTimeout == nil && watcher.countRenewed() > 0 {
			err = clock.Sleep(ctx, watcher.getNextDelay(c))
		} else {
			err = watcher.awaitChange(ctx, session, deadline)
		}
		if err != nil {
			return nil, nil, err
		}
	}
}

func (c *Client) newSession(name string) *Session {
	layout := c.view.Load().Layout
	s := &Session{
		client: c, name: name, layout: layout, groupIndex: layout.GetLockGroup(name),
		owner:              wire.Owner{Token: c.options.GenerateToken(), Host: c.options.Host, ProcessID: c.options.ProcessID},
		checkpointRequests: make(chan struct{}, 1),
	}
	s.term.Store(&leaseTerm{})
	s.writer = newLogWriter(s)
	return s
}

// takeLease returns a reader with the grants of a majority, or ErrLocked if another owner or contender has the lease.
func (s *Session) takeLease(ctx context.Context, creates bool, watcher *ownerWatcher) (reader *logReader, err error) {
	err = s.client.retryOperation(ctx, func(ctx context.Context, view *clusterView) error {
		majority := view.Groups[s.groupIndex].CountMajority()
		probes := s.probeLock(view)
		if err := probes.AwaitSuccesses(ctx, majority); err != nil {
			return watcher.explainRefusal(ctx, probes, majority, view.LeaseDuration, err)
		}
		epoch := max(chooseEpoch(probes), s.epoch.Load()+1)
		if epoch == 1 && !creates {
			return permanentError{ErrNotFound}
		}
		s.epoch.Store(epoch)
		var err error
		if reader, err = s.acquireEpoch(ctx, view, epoch); errors.Is(err, wire.StatusLeaseHeld) {
			return permanentError{fmt.Errorf("%w: %w", ErrLocked, err)}
		} else if err != nil {
			return err
		}
		s.extendLease(reader.term)
		return nil
	})
	if err != nil && s.epoch.Swap(0) > 0 {
		s.releaseGrants(ctx)
	}
	return reader, err
}
