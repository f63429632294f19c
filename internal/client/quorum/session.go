package quorum

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// Session is the ownership of one database, from a successful Open to Close.
type Session struct {
	client     *Client
	name       string
	owner      wire.Owner
	layout     placement.Layout
	groupIndex placement.GroupIndex
	// awaitsAllGrants lets recovery read more than the first majority, of which one member is corrupt.
	awaitsAllGrants bool

	epoch atomic.Uint64
	term  atomic.Pointer[leaseTerm]
	// checkpointLSN is that of the latest checkpoint that the session has sent.
	checkpointLSN atomic.Uint64
	failure       atomic.Pointer[error]
	isReacquiring atomic.Bool
	// foreignGrantEnd is when the contender's grant that last prevented a reacquisition expires, or nil.
	foreignGrantEnd    atomic.Pointer[time.Time]
	needsRenewal       atomic.Bool
	hedgeCount         atomic.Uint64
	twoCopyCommitCount atomic.Uint64

	writer                *logWriter
	checkpointRequests    chan struct{}
	checkpointRequestTime time.Time

	mutex sync.Mutex
	// committed is the last record that has its quorum, and inFlight the last one sent.
	committed, inFlight wire.Position
	// reported is the last record of which the caller knows. Only empty records of the session's own follow it.
	reported wire.Position
	// spans locates the LSNs above the stored checkpoint, in ascending order.
	spans []logSpan
	// leaseChanged is closed when the lease or the failure changes. It is nil while nobody waits.
	leaseChanged chan struct{}
}

// SessionStatus describes a session to its user.
type SessionStatus struct {
	Owner wire.Owner
	Epoch uint64
	LSN   uint64
	// LogGroup is the group that will store the next record.
	LogGroup placement.GroupIndex
	// HedgeCount counts the records and chunks sent to a standby because a replica was late.
	HedgeCount uint64
	// TwoCopyCommitCount counts the writes that a three-node cluster acknowledged with two copies.
	TwoCopyCommitCount uint64
}

// Commit is the content of a record.
type Commit struct {
	// Size is the file size in bytes after the commit.
	Size uint64
	// Exists is false for the commit that deletes the database.
	Exists  bool
	Payload []byte
}

// GetName returns the database name.
func (s *Session) GetName() string { return s.name }

// GetLayout returns the cluster's layout.
func (s *Session) GetLayout() placement.Layout { return s.layout }

// GetStatus returns the session's current state.
func (s *Session) GetStatus() SessionStatus {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return SessionStatus{
		Owner: s.owner, Epoch: s.epoch.Load(), LSN: s.reported.LSN, LogGroup: s.layout.ResolveLogGroup(s.name, s.committed.Next),
		HedgeCount: s.hedgeCount.Load(), TwoCopyCommitCount: s.twoCopyCommitCount.Load(),
	}
}

// Close releases the lease, after storing final if it is not nil. The session ends even on an error.
func (s *Session) Close(ctx context.Context, final *wire.Checkpoint) error {
	isUsable := s.getFailure() == nil && s.hasValidLease()
	s.endSession()
	if !isUsable {
		s.releaseGrants(ctx)
		return nil
	}
	return s.client.retryOperation(ctx, func(ctx context.Context, view *clusterView) error {
		// The checkpoint only shortens the next recovery, so one attempt is enough.
		if checkpoint := final; checkpoint != nil {
			if final = nil; s.sendCheckpoint(ctx, view, *checkpoint, true) == nil {
				return nil
			}
		}
		return s.sendRelease(ctx, view)
	})
}

// releaseTimeout bounds a release that only saves the next owner a wait.
const releaseTimeout = 200 * time.Millisecond

// releaseGrants makes one attempt to release whatever grants the session holds.
func (s *Session) releaseGrants(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
	defer cancel()
	if err := s.sendRelease(ctx, s.client.view.Load()); err != nil {
		s.client.options.Logger.Debug("lease is left to expire", "database", s.name, "error", err)
	}
}

func (s *Session) sendRelease(ctx context.Context, view *clusterView) error {
	collector := s.client.sendToMembers(view, getHomeAddress(s.name), transport.LaneControl, func(route wire.Route, _ placement.NodeID) wire.Message {
		return &wire.Release{Claim: wire.Claim{Route: route, Epoch: s.epoch.Load(), Token: s.owner.Token}}
	})
	return collector.AwaitSuccesses(ctx, view.Groups[s.groupIndex].CountMajority())
}

func (s *Session) endSession() { s.setFailure(errors.New("the session is closed")) }

// setFailure is recordFailure for a cause that only later calls report.
func (s *Session) setFailure(cause error) { _ = s.recordFailure(cause) }

// recordFailure ends the session and its renewals. It returns the error of the first failure.
func (s *Session) recordFailure(cause error) error {
	err := fmt.Errorf("%w: %q: %w", ErrFailed, s.name, cause)
	if s.failure.CompareAndSwap(nil, &err) {
		s.client.mutex.Lock()
		s.client.sessions = slices.DeleteFunc(s.client.sessions, func(other *Session) bool { return other == s })
		s.client.mutex.Unlock()
		s.announceLeaseChange()
	}
	return s.getFailure()
}

func (s *Session) getFailure() error {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}
