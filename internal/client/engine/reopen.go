package engine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"unsafe"

	"github.com/pumice-fleetworks/picket/internal/client/btree"
	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
)

// Between two transactions, the glue can replace a connection's file with a new one: after the end of its session with the agent, and with
// reacquire=1 after a takeover. It presents the engineabi.Ownership of the old file, and SQLite then discards its page cache. See journal/reopen.md.

var (
	// errReopenRefused is wrapped by each error after which the glue makes no further attempt.
	errReopenRefused = errors.New("the connection must be closed")
	errOtherOwner    = fmt.Errorf("%w: another server may have owned the database since its last transaction", errReopenRefused)
	errReplaced      = fmt.Errorf("%w: the database has been deleted or replaced", errReopenRefused)
	errWALEnded      = fmt.Errorf("%w: the database has left WAL mode or changed its page size", errReopenRefused)
	// errReopenNeeded asks the glue to reopen the file.
	errReopenNeeded = errors.New("another owner has taken the database")
)

// lineage is a series of ownerships of a database with no other server's between them.
type lineage struct {
	// provenance is that of this process's first ownership in the series. It is empty if an earlier agent has saved the series.
	provenance volume.Provenance

	mutex sync.Mutex
	// saved.InheritedID is the ID that an earlier agent gave to the series, or else saved.OwnID.
	saved savedLineage
}

// lineages maps a ServerKey to the agent's latest *lineage.
var lineages sync.Map

// joinLineage follows the open of the agent's volume. It reports whether that continues a lineage.
func (d *Database) joinLineage() (isContinued bool) {
	id := rand.Uint64()
	d.lineage = &lineage{provenance: d.volume.GetProvenance(), saved: savedLineage{Key: d.serverKey, OwnID: id, InheritedID: id}}
	latest, exists := lineages.Load(d.serverKey)
	if isContinued = exists && latest.(*lineage).isFollowedBy(d.lineage.provenance); isContinued {
		d.lineage = latest.(*lineage)
	}
	lineages.Store(d.serverKey, d.lineage)
	d.publishOwnershipLocked()
	return isContinued
}

func (l *lineage) isFollowedBy(next volume.Provenance) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return next.FollowsOwner(l.saved.LastMark)
}

func (l *lineage) recordMark(mark volume.LogMark) (id uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.saved.LastMark != mark {
		l.saved.LastMark = mark
		savedLineages.saveLineage(l.saved)
	}
	return l.saved.InheritedID
}

func getMark(o engineabi.Ownership) volume.LogMark {
	return volume.LogMark{LSN: o.LSN, Checksum: o.Checksum, Epoch: o.Epoch}
}

// admitOwnership reports whether previous belongs to l. It adopts the ID of the preceding agent, for the connections that were idle under that one.
func (l *lineage) admitOwnership(previous engineabi.Ownership) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.provenance.FollowsOwner(getMark(previous)) {
		l.saved.InheritedID = previous.LineageID
		savedLineages.saveLineage(l.saved)
	}
	return previous.LineageID == l.saved.OwnID || previous.LineageID == l.saved.InheritedID
}

// publishOwnershipLocked requires commitMutex.
func (d *Database) publishOwnershipLocked() {
	if d.lineage == nil && !d.tracksSchema.Load() {
		return
	}
	shared, mark := &d.state.Ownership, d.volume.GetLogMark()
	shared.LSN, shared.Checksum, shared.Epoch = mark.LSN, mark.Checksum, mark.Epoch
	if d.lineage != nil {
		shared.LineageID = d.lineage.recordMark(mark)
	}
}

// publishCommitLocked follows each commit, under commitMutex.
func (d *Database) publishCommitLocked() {
	if d.publishOwnershipLocked(); !d.tracksSchema.Load() {
		return
	}
	shared := &d.state.Ownership
	var cookie [4]byte
	isRead := d.volume.GetReadAhead().PeekAt(cookie[:], btree.SchemaCookieOffset) || readPadded(d.volume, cookie[:], btree.SchemaCookieOffset) == nil
	if isRead && binary.BigEndian.Uint32(cookie[:]) != shared.SchemaCookie {
		// After a failed read the hash matches no schema, so a reopen needs a higher cookie.
		schema, _ := d.readSchema()
		shared.SchemaCookie, shared.SchemaHash, shared.Encoding = binary.BigEndian.Uint32(cookie[:]), schema.RowHash, max(schema.Encoding, shared.Encoding)
	}
}

// trackSchema precedes the first use of d by a connection with reacquire=1.
func (d *Database) trackSchema() error {
	if d.isReader || d.tracksSchema.Load() {
		return nil
	}
	d.commitMutex.Lock()
	defer d.commitMutex.Unlock()
	schema, err := d.readSchema()
	if err == nil {
		shared := &d.state.Ownership
		shared.SchemaCookie, shared.SchemaHash, shared.Encoding, shared.OriginHash = schema.Cookie, schema.RowHash, schema.Encoding, d.volume.ComputeOriginHash()
		d.tracksSchema.Store(true)
		d.publishOwnershipLocked()
	}
	return err
}

// checkSameDatabase returns nil only if SQLite will notice each change of the schema since previous.
func (d *Database) checkSameDatabase(previous engineabi.Ownership) error {
	d.commitMutex.Lock()
	defer d.commitMutex.Unlock()
	current := d.state.Ownership
	if d.volume.GetProvenance().IsReplacedSince(getMark(previous)) || current.OriginHash != previous.OriginHash ||
		previous.Encoding != 0 && current.Encoding != previous.Encoding || current.SchemaCookie < previous.SchemaCookie ||
		current.SchemaCookie == previous.SchemaCookie && current.SchemaHash != previous.SchemaHash && previous.SchemaCookie != 0 {
		return errReplaced
	}
	return nil
}

// deferTakeover makes a connection with reacquire=1 wait for a database that it loses before its transaction has read. Its next attempt reopens the file.
func deferTakeover(err error, allowsReacquisition bool) error {
	if allowsReacquisition && errors.Is(err, quorum.ErrTakenOver) {
		return fmt.Errorf("%w: %s", errBusy, err.Error())
	}
	return err
}

// reopenFile serves an OpOpen with OpenAgain.
func (s *Session) reopenFile(c Call) (_ *file, err error) {
	var previous engineabi.Ownership
	c.Payload = c.Payload[copy(unsafe.Slice((*byte)(unsafe.Pointer(&previous)), unsafe.Sizeof(previous)), c.Payload):]
	request := s.decodeOpenRequest(c)
	defer func() { err = deferTakeover(err, request.allowsReacquisition()) }()
	if s.worker == nil {
		request.manager = s.files.getValue(c.Handle).database.key.manager
	}
	usesTakeover := request.usesTakeover()
	request.Parameters.Del(takeoverParameter)
	request.Parameters.Del(lockTimeoutParameter) // The default waits for the lease of an agent that has crashed.
	if c.Argument&engineabi.OpenAfterFailure != 0 {
		request.Parameters.Set(lockTimeoutParameter, "0")
	}
	database, err := processRegistry.acquireDatabase(s.getContext(), request)
	if isLockedBy(err, previous) { // The previous agent is still draining.
		request.Parameters.Set(lockTimeoutParameter, request.manager.GetDefaultLockTimeout().String())
		database, err = processRegistry.acquireDatabase(s.getContext(), request)
	}
	hasOtherOwner := errors.Is(err, quorum.ErrLocked) && !isLockedBy(err, previous)
	switch {
	case errors.Is(err, quorum.ErrNotFound):
		return nil, request.recordError(errReplaced)
	case hasOtherOwner && !request.allowsReacquisition():
		return nil, request.recordError(fmt.Errorf("%w: %w", errReopenRefused, err))
	case err != nil:
		return nil, request.recordError(err)
	}
	f, err := createFile(database, request, c.State)
	if err != nil {
		return nil, err
	}
	switch {
	case database.isReader:
		err = f.resumeReader(previous)
	case database.lineage != nil && database.lineage.admitOwnership(previous):
	case request.allowsReacquisition():
		err = database.checkSameDatabase(previous)
	default:
		err = errOtherOwner
	}
	if f.isCacheStale = true; err == nil && c.Argument&engineabi.OpenWithWAL != 0 {
		err = f.resumeWAL(c.Offset)
	}
	if err == nil && usesTakeover {
		err = f.addClaim(s.worker)
	}
	if err != nil {
		f.abortTransaction()
		err = database.explainClose(err)
		return nil, request.recordError(errors.Join(err, f.close()))
	}
	f.publishState(false)
	return f, nil
}

// isLockedBy reports whether err names the lease of an agent's ownership.
func isLockedBy(err error, ownership engineabi.Ownership) bool {
	locked, isLocked := errors.AsType[*quorum.LockedError](err)
	return isLocked && ownership.LineageID != 0 && locked.Epoch == ownership.Epoch
}

func (f *file) resumeReader(previous engineabi.Ownership) error {
	if err := f.advanceVolume(); err != nil {
		return err
	}
	f.endRead()
	if previous.OriginHash != 0 && previous.OriginHash != f.database.volume.ComputeOriginHash() {
		return errReplaced
	}
	f.hasNewState, f.shownCookie, f.encoding, f.database.state.Ownership = true, previous.SchemaCookie, previous.Encoding, previous
	return nil
}

// resumeWAL takes the shared lock that a connection keeps in WAL mode, and opens the WAL.
func (f *file) resumeWAL(pageSize int64) error {
	if err := f.database.checkWALMode(pageSize); err != nil { // An open WAL would disturb the connections of a rollback mode.
		return err
	}
	f.claims.HeldLevel.Store(engineabi.SQLiteLockShared)
	f.database.locks.Readers.AddHolder(f.state.Holder)
	if err := f.openWAL(); err != nil {
		return err
	}
	f.claims.Level.Store(engineabi.SQLiteLockShared)
	return f.database.checkWALMode(pageSize) // Only now can the mode no longer change.
}

func (d *Database) checkWALMode(pageSize int64) error {
	const pageSizeOffset, writeVersionOffset, walVersion = 16, 18, 2
	if d.isReader {
		return nil
	}
	header := make([]byte, openHeaderSize)
	if err := readPadded(d.volume, header, 0); err != nil && !isShortRead(err) {
		return err
	}
	if header[writeVersionOffset] != walVersion || binary.BigEndian.Uint16(header[pageSizeOffset:]) != uint16(pageSize|pageSize>>16) {
		return errWALEnded
	}
	return nil
}
