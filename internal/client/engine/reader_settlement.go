package engine

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"sync"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
)

// unsettledCommits maps a databaseKey to the process's *unknownCommit, until a settlement or an open has fixed its outcome.
// An entry outlasts the close of its Database.
var unsettledCommits sync.Map

// awaitEarlierCommits precedes a transaction. In the agent, it leaves each commit whose caller has seen no outcome decided, or known as unsettled.
func (f *file) awaitEarlierCommits(hasFailedCommit bool) error {
	owner := f.database
	if f.worker == nil || owner.isSnapshot {
		return nil
	}
	if owner.isReader {
		owner = processRegistry.findDatabase(owner.key)
	}
	if owner != nil && owner.isOpened() { // That open has decided the commits of earlier agents.
		return owner.awaitAbandonedCommits(f.worker.ctx)
	}
	if hasFailedCommit {
		unsettledCommits.LoadOrStore(f.database.key, &unknownCommit{})
	}
	return nil
}

// getFencedLSN returns the fencedLSN of the process's unsettled commit, or 0 without one.
func (d *Database) getFencedLSN() uint64 {
	if commit, isUnsettled := unsettledCommits.Load(d.key); isUnsettled && !d.isSnapshot {
		return commit.(*unknownCommit).fencedLSN
	}
	return 0
}

// settleOwnCommit precedes a transaction of a reader. A reader takes a record that a majority
// lacks for absent, whereas the process's next write could still adopt it.
func (d *Database) settleOwnCommit() error {
	commit, isUnsettled := unsettledCommits.Load(d.key)
	if !isUnsettled || d.isSnapshot {
		return nil
	}
	// A writer that reconnects meanwhile joins this open, and keeps its lease.
	request := OpenRequest{Name: d.key.name, manager: d.key.manager, Parameters: url.Values{
		ownerAddressParameter: {commit.(*unknownCommit).ownerAddress},
	}}
	switch owner, err := processRegistry.acquireDatabase(context.Background(), request); {
	case err == nil:
		_ = owner.Release() // The next open waits for a lease that was not released.
	case errors.Is(err, quorum.ErrLocked), errors.Is(err, quorum.ErrNotFound): // Another process has opened the database.
	default:
		// The reader itself has not failed, so the chain omits ErrFailed.
		return fmt.Errorf("%w: settle the process's commit with an unknown outcome: %s", quorum.ErrUnavailable, err.Error())
	}
	unsettledCommits.CompareAndDelete(d.key, commit)
	return nil
}
