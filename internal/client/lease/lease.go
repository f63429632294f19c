// Package lease acquires, renews, regains and releases the ownership of databases, and
// watches the lease of another owner while an open waits for it.
package lease

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/platform/observable"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

var (
	// ErrLocked reports that another owner holds the lease.
	ErrLocked = errors.New("database is locked by another owner")
	// ErrNotFound reports a database that does not exist.
	ErrNotFound = errors.New("database does not exist")
	// ErrFailed is wrapped by the failure that ends a lease.
	ErrFailed = errors.New("database must be reopened")
	// ErrTakenOver is wrapped by the failure of a lease that another owner has got.
	ErrTakenOver = errors.New("another owner has taken over")
	// ErrHandedOver is ErrTakenOver after HandOver.
	ErrHandedOver = fmt.Errorf("%w: the database was handed over to a process that opened it with takeover=1, or to an operator's command", ErrTakenOver)
	// ErrUnknownOutcome is wrapped by the error of a commit that may be stored.
	ErrUnknownOutcome = errors.New("the outcome of the commit is unknown")
)

// Log is what a lease needs from the commit log that it protects.
type Log interface {
	// GetPositions returns the last record that has its quorum, and the last one sent.
	GetPositions() (committed, inFlight wire.Position)
	// ListGroups returns the groups of the records above the stored checkpoint, and of the next one.
	ListGroups() []placement.LogGroup
	// FindLogGroup returns the group of lsn. The result is arbitrary if the stored checkpoint has passed lsn.
	FindLogGroup(lsn uint64) placement.LogGroup
	// GetStoredCheckpointLSN returns the LSN of the last checkpoint that the owner has stored on a majority, or 0.
	GetStoredCheckpointLSN() uint64
	// SealEnd seals, at the epoch of grant, each group in which a record can follow the owner's.
	// It returns the states of those groups and of the home group.
	SealEnd(ctx context.Context, grant Grant) ([]*wire.LockState, error)
	// IsForeign reports whether last, the end of a member's log, is a record of another owner that follows the owner's.
	IsForeign(last wire.Position) bool
	// SettleEnd follows SealEnd, which has returned states. It calls adoptEpoch, after which the owner writes under
	// the epoch of grant. If the owner does not know how the log ends, SettleEnd fixes that as a takeover would.
	SettleEnd(ctx context.Context, grant Grant, states []*wire.LockState, adoptEpoch func()) error
	// AppendLateBarrier is called after each successful reacquisition.
	AppendLateBarrier()
	// CheckGroupHealth prepares a move out of a degraded group, and the removal of discarded chunks. Only the renewal goroutine calls it.
	CheckGroupHealth()
}

// Lease is the ownership of one database. It is safe for concurrent use, and its exported fields are read-only from Acquire on.
type Lease struct {
	Client    *cluster.Client
	Name      string
	Owner     wire.Owner
	Layout    placement.Layout
	HomeGroup placement.GroupIndex
	// NotifyHandoverRequest is called for each reply that reports a request for a handover. It must not block.
	NotifyHandoverRequest func()
	// NotifyFailure, unless it is nil, is called with the error that ends the lease. It must not block.
	NotifyFailure func(error)

	manager *Manager
	log     Log
	// awaitsAllStates lets recovery read more than the first majority, of which one member has a bad copy.
	awaitsAllStates bool
	// handoverToken is that of the open's request for a handover. It is 0 only if the open would make none.
	handoverToken uint64
	// nextToken is the token that AcceptHandover has announced, for HandOver.
	nextToken atomic.Uint64
	// state is read without a lock. Only updateState replaces it.
	state atomic.Pointer[state]
	// readDeadline is the deadline of the term in state, or 0 while the lease is suspended or has failed.
	readDeadline observable.Integer[int64]
	// lossBase is the map with which checkNoLoss compares. It is nil before Acquire.
	lossBase atomic.Pointer[placement.Map]
	// verifiedProcesses may receive the owner's writes. It is nil before the first grant.
	verifiedProcesses atomic.Pointer[processSet]
	// verificationCount counts the successes of verifyHistory.
	verificationCount atomic.Uint64
	// isVerifying is set during the attempt of startVerification.
	isVerifying atomic.Bool
	// reacquisitionLock is held for each attempt to take a higher epoch.
	reacquisitionLock *semaphore.Weighted
	// isReacquiring is set during such an attempt, in which AwaitStates excludes the members with a contender's barrier.
	isReacquiring atomic.Bool

	// mutex serializes updateState, and guards changed.
	mutex sync.Mutex
	// changed is closed when the lease is extended or fails. It is nil while nobody waits.
	changed chan struct{}
}

// NewLease returns a lease that is not acquired yet. SetLog must precede StartRenewals.
// With awaitsAllStates, AwaitStates waits for every member instead of the first majority.
func (m *Manager) NewLease(name string, awaitsAllStates bool) *Lease {
	client := m.client
	layout := client.GetView().Layout
	l := &Lease{
		Client: client, Name: name, Layout: layout, HomeGroup: layout.GetLockGroup(name),
		Owner:                 wire.Owner{Token: client.GenerateToken(), Host: client.Host, ProcessID: client.ProcessID},
		NotifyHandoverRequest: func() {},
		manager:               m, awaitsAllStates: awaitsAllStates, reacquisitionLock: semaphore.NewWeighted(1),
	}
	l.state.Store(&state{token: l.Owner.Token})
	return l
}

// SetLog names the log that the lease protects.
func (l *Lease) SetLog(log Log) { l.log = log }

// GetLog returns the argument of SetLog.
func (l *Lease) GetLog() Log { return l.log }

// BuildGuard returns the proof of ownership for a write to receiver under epoch. After a loss it has no deadline, so every node refuses it.
func (l *Lease) BuildGuard(route wire.Route, epoch uint64, view *cluster.View, receiver placement.NodeID) wire.Guard {
	term := l.GetTerm()
	route.Reading = term.Readings.GetReading(receiver).Node
	guard := wire.Guard{Claim: l.BuildClaim(route, epoch)}
	if l.checkNoLoss(view) == nil {
		guard.Deadline = l.convertDeadline(term, view, receiver)
	}
	return guard
}

// BuildClaim returns the identity of the owner under epoch.
func (l *Lease) BuildClaim(route wire.Route, epoch uint64) wire.Claim {
	return wire.Claim{Route: route, Epoch: epoch, Token: l.state.Load().getToken(epoch)}
}
