package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/platform/sysmemory"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// readerHeapReserve covers the commits that a reader keeps outside the budget, and the garbage until the next collection.
const readerHeapReserve = 96 << 20

var (
	errSnapshotDeleted = fmt.Errorf("%w: the snapshot has been deleted", quorum.ErrFailed)
	errNoAddressSpace  = fmt.Errorf("less than %d MiB of address space is free for a reader: raise RLIMIT_AS (ulimit -v), or close read-only connections", readerHeapReserve>>20)
)

// readerSession is the session of a volume without a lease. Its writeSession is nil.
type readerSession struct {
	*quorum.Reader
	writeSession
}

// CheckLease needs no lease: a read transaction keeps its version whoever owns the database.
func (s readerSession) CheckLease() error { return s.CheckAccess() }

// OpenReader opens the database called name for reading, without its lease. The volume is empty until BeginRead, and has no transactions.
func (m *Manager) OpenReader(ctx context.Context, name string) (*Volume, error) {
	follower, err := m.client.OpenReader(ctx, name)
	if err != nil {
		return nil, err
	}
	v, err := m.newVolume(ctx, readerSession{Reader: follower}, &quorum.Recovery{})
	if err == nil {
		v.follower, v.state.readerGroup = follower, m.adjustReaderCount(v.name, 1)
		v.attachDiskCache(false)
	}
	return v, err
}

// BeginRead brings a volume from OpenReader to a state with every commit that was acknowledged before the call.
// It keeps that state until the next call. Reads must precede EndRead, and wrap quorum.ErrPinLost if the nodes have dropped the state.
func (v *Volume) BeginRead(ctx context.Context) (hasChanged bool, err error) {
	if err := v.checkOpen(); err != nil {
		return false, err
	}
	if !sysmemory.HasHeapSpace(readerHeapReserve) { // The runtime would abort the process.
		return false, errNoAddressSpace
	}
	v.state.releaseVersion()
	head, _ := v.state.getHead()
	_, _, isSnapshot := placement.SplitSnapshotName(v.name)
	isFirstRead := head.LSN == 0
	diskPosition := v.state.disk.getPosition()
	log, err := v.follower.BeginRead(ctx)
	if isSnapshot && !isFirstRead && errors.Is(err, quorum.ErrNotFound) {
		return false, errSnapshotDeleted
	} else if err != nil {
		return false, err
	}
	familyName := cmp.Or(log.GetOrigin(), v.name)
	if isFirstRead {
		v.setFamily(familyName)
	}
	if familyName == v.familyName {
		hasChanged, err = v.state.followLog(familyName, log)
	} else {
		err = fmt.Errorf("%w: a clone has replaced %q", quorum.ErrFailed, v.name)
	}
	if err == nil && isSnapshot {
		if isFirstRead {
			v.snapshotVersion = v.state.getFirstShardVersion()
		} else if v.state.getFirstShardVersion() != v.snapshotVersion {
			err = errSnapshotDeleted
		}
	}
	if err != nil {
		v.EndRead()
	} else {
		v.state.disk.beginRead(diskPosition, log)
	}
	return hasChanged, err
}

// getFirstShardVersion tells the snapshots of one label apart: it is the LSN of the bulk load that has
// created the snapshot, or 0 for an empty one. The position would not, because each open adds a record.
func (s *committedState) getFirstShardVersion() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.memtable.checkpoint.GetShardVersion(0)
}

// EndRead ends the reads that BeginRead has allowed.
func (v *Volume) EndRead() {
	v.follower.EndRead()
	v.state.releaseVersion()
}

func (v *Volume) closeReader() {
	v.cancel()
	v.reader.readAhead.WaitForRequests()
	v.state.releaseVersion()
	v.state.disk.detach()
	v.manager.adjustReaderCount(v.name, -1)
	v.state.releaseResources()
	v.follower.ReleasePins()
}

// followLog sets the state to the end of log.
func (s *committedState) followLog(familyName string, log *quorum.Recovery) (hasChanged bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := &s.memtable
	previousHead, records := current.head, log.Records
	position, _ := log.FindPosition(previousHead.LSN)
	keepsMemtable := position == previousHead && log.Checkpoint.Position == current.checkpoint.Position
	if keepsMemtable {
		records = records[previousHead.LSN-log.Checkpoint.LSN:]
	}
	contents := make([]commit, len(records))
	for index, record := range records {
		if contents[index], err = decodePayload(record.Payload, current.layout, nil); err != nil {
			return false, fmt.Errorf("decode record %d: %w", record.LSN, err)
		}
	}
	if !keepsMemtable {
		*current = memtable{layout: current.layout, pools: current.pools, snapshotCount: current.snapshotCount, checkpoint: log.Checkpoint, head: log.Checkpoint.Position}
		current.ownerships = log.Checkpoint.ListOwnerships()
	}
	for index, content := range contents {
		current.addRecord(records[index].Position, content)
	}
	s.acquireVersionLocked(familyName, log)
	s.size.Store(int64(current.head.Size))
	return current.head != previousHead, nil
}
