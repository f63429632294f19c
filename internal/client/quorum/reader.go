package quorum

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/logreader"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/platform/observable"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// Reader reads a database without its lease. One goroutine at a time calls BeginRead, EndRead and ReleasePins. The other methods are safe for concurrent use.
type Reader struct {
	readDeadline observable.Integer[int64]
	pinnedLog
	access readAccess
	// lossBase is the map with which discardLostLog compares, or nil.
	lossBase *placement.Map
	// tracker has the history in which the latest BeginRead has succeeded.
	tracker atomic.Pointer[placement.HistoryTracker]
}

// OpenReader returns a reader of an existing database.
func (c *Client) OpenReader(ctx context.Context, name string) (*Reader, error) {
	state, err := c.DescribeDatabase(ctx, name)
	// Only a minority may have the deletion, or an owner that has survived a restore may still read the database.
	mayExist := errors.Is(err, ErrNotFound) && (max(state.Last.LSN, state.RequiredLSN) > state.Checkpoint.LSN || state.RemainingUnknownLease > 0)
	if err != nil && !mayExist {
		return nil, err
	}
	r := c.newReader(name)
	if err := r.lease.CheckNotSuspended(state.Last); err != nil {
		return nil, fmt.Errorf("open %q: %w", name, err)
	}
	if mayExist {
		if _, err := r.BeginRead(ctx); err != nil {
			return nil, err
		}
		r.EndRead()
	}
	return r, nil
}

func (c *Client) newReader(name string) *Reader {
	r := &Reader{pinnedLog: pinnedLog{client: c.cluster, name: name, lease: c.leases.NewLease(name, false), loader: c.logLoader}}
	r.access.period = &c.access
	return r
}

// GetName returns the database name.
func (r *Reader) GetName() string { return r.name }

// GetLayout returns the cluster's layout.
func (r *Reader) GetLayout() placement.Layout { return r.lease.Layout }

// GetStatus returns the position of the latest BeginRead.
func (r *Reader) GetStatus() SessionStatus {
	last := new(r.getLog()).GetLast()
	return SessionStatus{LSN: last.LSN, LogGroup: r.lease.Layout.ResolveLogGroup(r.name, last.Next)}
}

// GetReadDeadline returns a deadline that has passed, except between BeginRead and EndRead.
func (r *Reader) GetReadDeadline() *observable.Integer[int64] { return &r.readDeadline }

// BeginRead returns a log with every commit that was acknowledged before the call, and keeps that version readable until EndRead.
// After a restart of most of the home group, it waits for up to one lease.
func (r *Reader) BeginRead(ctx context.Context) (*Recovery, error) {
	access := r.access.period.getContext()
	start := readStart{Reader: r, known: r.getLog(), progress: r.loader.NewProgress(r.name)}
	err := r.retryAfterUnknownLease(ctx, func(ctx context.Context, view *cluster.View) error {
		start.discardLostLog(view)
		err := start.runAttempt(ctx, view)
		if remaining := start.progress.RemainingUnknownLease; remaining > 0 && (err == nil || errors.Is(err, ErrNotFound)) {
			r.ReleasePins()
			err = cluster.MarkPermanent(unknownLeaseError{remaining})
		}
		if err == nil {
			r.startProof(view.Map)
			r.tracker.Store(view.Tracker)
			err = checkLegacyLoss(view.Map, r.name, new(r.getLog()))
		}
		// The attempt may use a later view.
		if start.discardLostLog(r.client.GetView()) {
			return errLossDuringRead
		}
		return err
	})
	if err != nil {
		r.EndRead()
		return nil, fmt.Errorf("find the last commit of %q: %w", r.name, err)
	}
	r.readDeadline.Store(math.MaxInt64)
	r.access.startWatching(access, func() { r.readDeadline.Store(0) })
	return new(r.getLog()), nil
}

// EndRead lets the pins end, unless another BeginRead follows soon.
func (r *Reader) EndRead() {
	r.readDeadline.Store(0)
	r.access.endWatching()
	r.endUse()
}

// requestTakeover asks one home member after another to call FinishTakeover.
func (r *Reader) requestTakeover(ctx context.Context, view *cluster.View) error {
	home := view.Groups[r.lease.HomeGroup]
	return r.client.ReadFromAny(ctx, view, cluster.HedgedRead{
		Nodes: placement.ListNodes(home.Members), TrafficClass: transport.ClassControl, HedgeDelay: timing.MaxRetryDelay, IsPrefetch: true,
		BuildRequest: func(node placement.NodeID) wire.Message {
			member, _ := home.FindMember(node)
			return &wire.FinishTakeover{Route: cluster.GetHomeAddress(r.name).GetRoute(home, member)}
		},
		IsSuperseded: func(fanout.Response) bool { return false },
	})
}

// FinishTakeover commits the last record under a new epoch, if readers cannot decide it otherwise. Like a
// takeover that ends before its barrier, it adds no record. An earlier owner can therefore still regain its lease.
func (c *Client) FinishTakeover(ctx context.Context, name string) (err error) {
	defer panics.Capture(&err) // A node calls it for a state that any tenant has stored.
	if err := c.cluster.EnsureMap(ctx); err != nil {
		return err
	}
	s, progress := c.newSession(name, false), c.logLoader.NewProgress(name)
	progress.ReportsEveryTakeover = true // The reader may reach fewer members.
	err = c.cluster.RetryOperation(ctx, func(ctx context.Context, _ *cluster.View) error {
		_, err := logreader.FollowLog(ctx, s.lease, Recovery{}, progress)
		if errors.Is(err, logreader.ErrAbandonedTakeover) {
			return cluster.MarkPermanent(err)
		}
		return err
	})
	if !errors.Is(err, logreader.ErrAbandonedTakeover) {
		return err
	}
	grant, err := s.lease.Acquire(ctx, false, c.leases.NewWatcher())
	if err != nil {
		return err
	}
	defer s.lease.ReleaseGrants(ctx)
	defer s.lease.Close()
	s.lease.StartRenewals()
	log, err := logreader.SealLog(ctx, s.lease, grant, progress)
	if err != nil {
		return err
	}
	return s.writer.CommitLastRecord(ctx, log)
}
