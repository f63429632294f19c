package engine

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/client/btree"
	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
)

// A read-only connection has a Database of its own, without a lease. Each of its transactions brings the volume to the last
// commit. An owner in WAL mode leaves the change counter unchanged, so the VFS itself makes SQLite discard its page cache.

const (
	// openHeaderSize is the size of the read with which SQLite learns the page size, before any transaction.
	openHeaderSize = 100
	// changedVersionByte fills the change counter, the page count and the free page count. No database has as many free pages as pages.
	changedVersionByte = 0xfe
)

// readState is the state of a read-only connection.
type readState struct {
	isReading bool
	// hasLocked is set by the first lock, and so never if picket_enable_locking has left nolock=1 or immutable=1 in force.
	hasLocked bool
	// hasNewState lasts from a change of the volume until SQLite has been told.
	hasNewState bool
	schema      btree.Schema
	// encoding is the first text encoding that SQLite has been shown, or 0.
	encoding uint32
	// shownCookie replaces schema.Cookie. It rises with each change of schema, whereas
	// an import or a restore can bring a cookie that SQLite has seen with other tables.
	shownCookie uint32
}

func openReader(ctx context.Context, key databaseKey, lockName string) (*Database, error) {
	database := newDatabase(key)
	database.referenceCount, database.isReader, database.isSnapshot = 1, true, lockName != key.name
	database.openVolume(ctx, func() (*volume.Volume, error) { return key.manager.OpenReader(ctx, lockName) })
	if database.openError != nil {
		return nil, database.openError
	}
	return database, nil
}

func (f *file) beginRead() error {
	if err := f.database.GetFailure(); err != nil {
		return err
	}
	if err := f.advanceVolume(); err != nil || !f.hasNewState {
		return err
	}
	if err := f.updateSchema(); err != nil {
		f.endRead()
		return err
	}
	f.hasNewState, f.isCacheStale = false, true
	f.database.publishVolume()
	return nil
}

func (f *file) advanceVolume() error {
	// A decided record at fencedLSN fixes the commit's outcome, so no open has to evict a successor.
	// quorum.ErrTakenOver alone does not: the successor's barrier may be on a minority.
	if fencedLSN := f.database.getFencedLSN(); fencedLSN != 0 {
		switch err := f.readLastCommit(); {
		case err == nil && f.database.volume.GetLogMark().LSN >= fencedLSN:
			return nil
		case err == nil:
			f.endRead()
		case !errors.Is(err, quorum.ErrNotFound):
			return err
		}
	}
	if err := f.database.settleOwnCommit(); err != nil {
		return err
	}
	return f.readLastCommit()
}

func (f *file) readLastCommit() error {
	hasChanged, err := f.database.volume.BeginRead(context.Background())
	f.isReading, f.hasNewState = err == nil, f.hasNewState || hasChanged
	return err
}

func (d *Database) readSchema() (schema btree.Schema, err error) {
	schema = btree.ReadSchema(func(page []byte, offset int64) bool {
		_, err = d.volume.ReadAt(page, offset)
		return err == nil
	})
	if err != nil && !isShortRead(err) && !schema.HasUnknownOptions {
		return schema, err
	}
	return schema, nil
}

func (f *file) updateSchema() error {
	schema, err := f.database.readSchema()
	if err != nil {
		return err
	}
	if f.encoding = cmp.Or(f.encoding, schema.Encoding); schema.Encoding != 0 && schema.Encoding != f.encoding {
		return fmt.Errorf("%w: the text encoding has changed from %d to %d, which SQLite accepts only on a new connection", quorum.ErrFailed, f.encoding, schema.Encoding)
	}
	if (schema != f.schema || schema.HasUnknownOptions) && schema.Cookie > 0 { // A database that has never had a table keeps its 0.
		f.shownCookie = max(schema.Cookie, f.shownCookie+1)
	}
	f.schema = schema
	f.database.state.Ownership = engineabi.Ownership{OriginHash: f.database.volume.ComputeOriginHash(), SchemaCookie: f.shownCookie, Encoding: f.encoding}
	return nil
}

// replaceCookie follows each read at offset 0. It has no effect for an owner.
func (f *file) replaceCookie(header []byte) {
	if f.schema.Cookie > 0 && len(header) >= openHeaderSize {
		binary.BigEndian.PutUint32(header[btree.SchemaCookieOffset:], f.shownCookie)
	}
}

func (f *file) endRead() {
	if f.isReading {
		f.isReading = false
		f.database.volume.EndRead()
	}
}

// endUnlockedRead ends the read of an xFileSize that the host has called through SQLITE_FCNTL_FILE_POINTER, outside a transaction.
func (f *file) endUnlockedRead() {
	if f.hasLocked && f.claims.Level.Load() == engineabi.SQLiteLockNone {
		f.endRead()
	}
}

// ensureReading starts the transaction of a read-only connection that has taken no lock.
func (f *file) ensureReading() error {
	if !f.database.isReader || f.isReading || f.wal != nil {
		return nil
	}
	return f.beginRead()
}

// interceptRead precedes each read of a read-only connection, and reports whether it has filled data.
func (f *file) interceptRead(data []byte, offset int64) (isFilled bool, err error) {
	isUnlocked := f.claims.Level.Load() == engineabi.SQLiteLockNone
	switch {
	case isUnlocked && (f.hasLocked || !f.isReading && offset == 0 && len(data) == openHeaderSize):
		return true, f.readOutsideTransaction(data, offset)
	case offset != engineabi.ChangeCounterOffset:
		return false, f.ensureReading()
	case isUnlocked:
		err = f.beginRead()
	}
	return err == nil && f.reportStaleCache(data), err
}

// readOutsideTransaction reads the last commit, for the open or for the host. It leaves the announcement of a change to the next transaction.
func (f *file) readOutsideTransaction(data []byte, offset int64) error {
	if err := f.database.GetFailure(); err != nil {
		return err
	}
	if err := f.advanceVolume(); err != nil {
		return err
	}
	defer f.endRead()
	return readPadded(f.database.volume, data, offset)
}

// reportStaleCache answers a read of the change counter, if SQLite must discard its page cache.
func (f *file) reportStaleCache(data []byte) (isFilled bool) {
	if isFilled, f.isCacheStale = f.isCacheStale, false; isFilled {
		copy(data, bytes.Repeat([]byte{changedVersionByte}, len(data)))
	}
	return isFilled
}
