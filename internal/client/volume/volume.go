// Package volume presents a database as a transactional byte array. It knows nothing of SQLite.
//
// A commit appends one record of byte-range deltas to the commit log. The
// records above the checkpoint form a memtable in memory, which reads apply to
// the blocks that they fetch from the stripes. In the background a checkpoint
// writes the memtable to the stripes and drops it.
//
// A Volume composes a reader, a committer and a checkpointer, which share a committedState.
//
// # Lock order
//
// A commit passes these locks. The holder of one may wait only for those further down.
//
//  1. engine.Database.commitMutex serializes the transactions of a volume.
//  2. checkpointer.running is held for a checkpoint, and for the commit of a bulk load.
//  3. logwriter.Writer.lock is held from the choice of a record's LSN to its quorum.
//  4. A connection's read lock in package transport is held while a reply completes its request.
//  5. logwriter's round.mutex counts the replies. committedState.mutex installs the record after 3 is released.
//     readAhead.mutex belongs here too. No goroutine holds two of these. cacheSizer.mutex follows readAhead.mutex.
//  6. The leaves: a partition of the block cache with the mutexes of the disk cache after it, a spill file, layer.linkMutex, logwriter's stream, Streams and
//     positions, lease.Lease and lease.Manager, and cluster's Client, AppendHealth and TransferLimiter.
//
// Only the holder of 1 to 3 waits for a reply. A valid lease and the cluster map are read without a lock.
package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
)

// Errors of this package. All others wrap those of package quorum or of the spill file.
var (
	// ErrCorrupt reports data of which no replica has a valid copy.
	ErrCorrupt = errors.New("database is corrupt")
	// ErrClosed reports the use of a closed volume or a finished transaction.
	ErrClosed = errors.New("volume or transaction is closed")
	// ErrTooLarge reports that MaxSize or MaxTransactionSize would be exceeded.
	ErrTooLarge = errors.New("size limit exceeded")
)

// Volume is an open database. It is safe for concurrent use, except that the
// caller serializes transactions, bulk loads, Delete and SettleCommit.
type Volume struct {
	database
	cancel       context.CancelFunc
	state        committedState
	reader       *reader
	committer    *committer
	checkpointer *checkpointer
	// follower is nil unless the volume is from OpenReader.
	follower *quorum.Reader
	// snapshotVersion identifies the snapshot that the first BeginRead has found.
	snapshotVersion uint64
	provenance      Provenance
}

// newVolume builds the volume of a session, or closes the session.
func (m *Manager) newVolume(ctx context.Context, opened session, recovery *quorum.Recovery) (*Volume, error) {
	v := &Volume{database: database{manager: m, session: opened, name: opened.GetName(), layout: opened.GetLayout(), ownerToken: opened.GetStatus().Owner.Token}}
	if err := v.state.recoverState(&v.database, recovery); err != nil {
		return nil, errors.Join(fmt.Errorf("open database %q: %w", v.name, err), opened.Close(ctx, nil))
	}
	v.meter.Origin, v.provenance = time.Now(), findProvenance(recovery)
	v.setFamily(cmp.Or(recovery.GetOrigin(), v.name))
	v.ctx, v.cancel = context.WithCancel(context.Background())
	v.reader, v.checkpointer = newReader(&v.database, &v.state), newCheckpointer(&v.database, &v.state)
	v.committer = newCommitter(&v.database, &v.state, v.reader, v.checkpointer)
	return v, nil
}

// openSession is newVolume for an owner.
func (m *Manager) openSession(ctx context.Context, opened session, recovery *quorum.Recovery) (*Volume, error) {
	v, err := m.newOwnedVolume(ctx, opened, recovery)
	if err == nil {
		v.checkpointer.start()
	}
	return v, err
}

// newOwnedVolume is openSession for a volume that stores no checkpoint before Delete or Close.
func (m *Manager) newOwnedVolume(ctx context.Context, opened session, recovery *quorum.Recovery) (*Volume, error) {
	v, err := m.newVolume(ctx, opened, recovery)
	if err != nil {
		return nil, err
	}
	v.attachDiskCache(true)
	if recovery.Checkpoint.FindBulkLoad(v.layout, recovery.Records...) != nil {
		// While the database has an owner, only a stored checkpoint tells others which shard versions it needs.
		v.checkpointer.isRequested = true
	}
	return v, nil
}

// GetSize returns the committed size in bytes.
func (v *Volume) GetSize() int64 { return v.state.getSize() }

// Exists is false before the commit that creates the database, and after its deletion.
func (v *Volume) Exists() bool {
	head, _ := v.state.getHead()
	return head.Exists
}

// DropCache makes the volume's cached blocks unreachable, so that the next reads go to the cluster.
func (v *Volume) DropCache() {
	if v.state.dropCache(); v.state.readerGroup != nil {
		v.state.readerGroup.dropVersions()
	}
	v.reader.readAhead.ForgetMisses()
}

// CheckLease returns nil if this volume owns the database, so that its reads are current.
func (v *Volume) CheckLease() error {
	if err := v.checkOpen(); err != nil {
		return err
	}
	return v.session.CheckLease()
}

// Delete deletes the database and frees its space. It is exempt from
// back-pressure, so it works on full disks. The volume stays open, and empty.
func (v *Volume) Delete(ctx context.Context) error {
	if err := v.checkOpen(); err != nil {
		return err
	}
	v.AbortTransaction()
	if err := v.committer.appendRecord(quorum.Commit{}); err != nil {
		return fmt.Errorf("delete database %q: %w", v.name, err)
	}
	v.checkpointer.start()
	if err := v.checkpointer.runCheckpoint(ctx); err != nil {
		return fmt.Errorf("database %q is deleted, but its space is not freed: %w", v.name, err)
	}
	return nil
}

// CancelDelayedWrites precedes Close. It fails a commit that waits for the write rate, which can take hours.
func (v *Volume) CancelDelayedWrites() {
	if owner, isOwner := v.session.(quorumSession); isOwner {
		owner.CancelDelayedWrites()
	}
}

// WaiveWriteRate is that of quorum.Session.
func (v *Volume) WaiveWriteRate(ended <-chan struct{}) {
	if owner, isOwner := v.session.(quorumSession); isOwner {
		owner.WaiveWriteRate(ended)
	}
}

// Close writes the memtable to the stripes and releases the lease. An error
// loses no commit: the next owner recovers the memtable from the commit log.
// An open transaction can no longer commit; the caller rolls it back.
func (v *Volume) Close(ctx context.Context) error {
	if v.isClosed.Swap(true) {
		return nil
	}
	if v.follower != nil {
		v.closeReader()
		return nil
	}
	drainErr := v.drainMemtable(ctx)
	v.cancel()
	v.reader.readAhead.WaitForRequests()

	v.state.disk.detach()
	final, head := v.state.releaseResources()
	v.manager.addClosedVolume(closedVolume{name: v.name, namespace: v.state.namespace.Load(), position: v.session.MoveLogHome(head), epoch: v.session.GetStatus().Epoch})

	if ctx.Err() != nil || drainErr != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), timing.FailedCloseTimeout)
		defer cancel()
	}
	if err := errors.Join(drainErr, v.session.Close(ctx, &final)); err != nil {
		return fmt.Errorf("close database %q: %w", v.name, err)
	}
	return nil
}

// drainMemtable writes the memtable of a closed volume, unless ctx ends or the process's checkpoints stall first.
func (v *Volume) drainMemtable(ctx context.Context) error {
	ctx, cancel := v.manager.progress.withStallDeadline(ctx)
	defer cancel()
	defer context.AfterFunc(ctx, v.cancel)()
	err := v.checkpointer.drainMemtable()
	if err != nil && errors.Is(context.Cause(ctx), errStalled) {
		return fmt.Errorf("%w: %w", errStalled, err)
	}
	return err
}

// ReadAt reads the latest committed bytes, and returns io.EOF if p extends past
// the end. During a commit each block is wholly before or after it. ReadAt does
// not check the lease; see CheckLease.
func (v *Volume) ReadAt(p []byte, offset int64) (int, error) {
	return readBelowSize(p, offset, v.state.getSize(), v.reader.readCommitted)
}

// ReadUncached is ReadAt for a reader of the whole volume. It fetches each block
// from the cluster, and neither reads ahead nor caches, so the caller should overlap its calls.
func (v *Volume) ReadUncached(p []byte, offset int64) (int, error) {
	return readBelowSize(p, offset, v.state.getSize(), v.reader.readUncached)
}

// Begin starts a transaction. It rolls back the previous one if that is still open.
func (v *Volume) Begin() *Transaction { return v.committer.beginTransaction() }

// AbortTransaction rolls back the open transaction, if there is one.
func (v *Volume) AbortTransaction() { v.committer.abortTransaction() }
