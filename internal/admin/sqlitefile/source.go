package sqlitefile

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
)

// The suffixes of the files that SQLite keeps beside a database.
const (
	journalSuffix = "-journal"
	walSuffix     = "-wal"
	indexSuffix   = "-shm"
)

// The lock bytes of SQLite's unix VFS.
const (
	reservedLockOffset = 1<<30 + 1
	sharedLockOffset   = 1<<30 + 2
	sharedLockSize     = 510
	// In the WAL index, read lock 0 keeps checkpoints from writing the main file,
	// and read lock 1 keeps writers from restarting the WAL.
	readLockOffset = 123
	readLockCount  = 2
)

const (
	walHeaderSize     = 32
	lockTimeout       = 5 * time.Second
	lockRetryInterval = time.Millisecond
)

// ListAuxiliaryPaths returns the paths of the journal, the WAL and the WAL index of the database at path.
func ListAuxiliaryPaths(path string) []string {
	return []string{path + journalSuffix, path + walSuffix, path + indexSuffix}
}

// FindMainPath returns the path of the database to which a journal, WAL or WAL index at path would belong.
func FindMainPath(path string) (mainPath string, isAuxiliary bool) {
	for _, suffix := range ListAuxiliaryPaths("") {
		if mainPath, isAuxiliary = strings.CutSuffix(path, suffix); isAuxiliary {
			break
		}
	}
	return mainPath, isAuxiliary
}

// IsLocked reports whether a connection holds one of SQLite's locks on the database at path.
// In rollback mode a connection holds none between its transactions.
func IsLocked(path string) (bool, error) {
	file, err := os.Open(path)
	if err != nil {
		return false, ignoreMissingFile(err)
	}
	// Every lock level includes the shared range.
	isLocked, err := hasConflictingLock(file, unix.Flock_t{Type: unix.F_WRLCK, Start: sharedLockOffset, Len: sharedLockSize})
	return isLocked, errors.Join(err, file.Close())
}

// hasConflictingLock reports whether another descriptor's lock on file would block lock.
func hasConflictingLock(file *os.File, lock unix.Flock_t) (bool, error) {
	err := unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &lock)
	return lock.Type != unix.F_UNLCK, os.NewSyscallError("fcntl", err)
}

// source is a database under a reader's locks.
type source struct {
	file *os.File
	// index is nil if there is no WAL index.
	index        *os.File
	initialState sourceState
}

// sourceState changes with each write that the locks do not exclude and that can make a copy inconsistent.
type sourceState struct {
	main fileVersion
	// hotJournal is zero unless the journal must be rolled back.
	hotJournal fileVersion
	// walHeader changes before a restarted WAL overwrites a frame.
	walHeader string
	hasIndex  bool
}

type fileVersion struct{ size, modificationTime int64 }

func getVersion(info fs.FileInfo) fileVersion {
	return fileVersion{info.Size(), info.ModTime().UnixNano()}
}

func openSource(ctx context.Context, path string) (*source, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if !info.Mode().IsRegular() {
		return nil, fmt.Errorf("the file has mode %v, expected a regular file", info.Mode())
	}
	// SQLite keeps the auxiliary files beside the target of a symbolic link.
	if path, err = filepath.EvalSymlinks(path); err != nil {
		return nil, err
	}
	s := &source{}
	if s.file, err = os.Open(path); err != nil {
		return nil, err
	}
	if err := s.acquireLocks(ctx); err != nil {
		return nil, errors.Join(err, s.closeFiles())
	}
	return s, nil
}

func (s *source) acquireLocks(ctx context.Context) (err error) {
	if err := acquireReadLock(ctx, s.file, sharedLockOffset, sharedLockSize); err != nil {
		return err
	}
	if s.index, err = os.Open(s.file.Name() + indexSuffix); err == nil {
		err = acquireReadLock(ctx, s.index, readLockOffset, readLockCount)
	}
	if err = ignoreMissingFile(err); err != nil {
		return err
	}
	s.initialState, err = s.readState()
	s.initialState.hasIndex = s.index != nil
	return err
}

// acquireReadLock takes an open file description lock, which conflicts with
// SQLite's POSIX locks and survives the closing of other descriptors of the file.
func acquireReadLock(ctx context.Context, file *os.File, offset, size int64) error {
	for deadline := time.Now().Add(lockTimeout); time.Now().Before(deadline); {
		err := unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: offset, Len: size})
		if !errors.Is(err, unix.EAGAIN) {
			return os.NewSyscallError("fcntl", err)
		}
		if err := clock.Sleep(ctx, lockRetryInterval); err != nil {
			return err
		}
	}
	return fmt.Errorf("another process has held an exclusive lock on the file for %v; stop the application that uses it", lockTimeout)
}

func (s *source) readState() (state sourceState, err error) {
	info, err := s.file.Stat()
	if err != nil {
		return state, err
	}
	state.main = getVersion(info)
	_, err = os.Stat(s.file.Name() + indexSuffix)
	state.hasIndex = err == nil
	if state.walHeader, err = readPrefix(s.file.Name()+walSuffix, walHeaderSize); err != nil {
		return state, err
	}
	state.hotJournal, err = s.findHotJournal()
	return state, err
}

// findHotJournal follows SQLite: a journal is hot if no writer holds the RESERVED lock and its header is not zeroed.
func (s *source) findHotJournal() (fileVersion, error) {
	path := s.file.Name() + journalSuffix
	info, err := os.Stat(path)
	if err != nil {
		return fileVersion{}, ignoreMissingFile(err)
	}
	if isReserved, err := hasConflictingLock(s.file, unix.Flock_t{Type: unix.F_RDLCK, Start: reservedLockOffset, Len: 1}); err != nil || isReserved {
		return fileVersion{}, err
	}
	if prefix, err := readPrefix(path, 1); err != nil || prefix == "" || prefix[0] == 0 {
		return fileVersion{}, err
	}
	return getVersion(info), nil
}

// readPrefix returns up to size bytes, and none if the file does not exist.
func readPrefix(path string, size int64) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", ignoreMissingFile(err)
	}
	prefix, err := io.ReadAll(io.LimitReader(file, size))
	return string(prefix), errors.Join(err, file.Close())
}

func ignoreMissingFile(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENAMETOOLONG) {
		return nil
	}
	return err
}

// listRecoverySuffixes names the auxiliary files without which the main file is not the committed state.
func (s *source) listRecoverySuffixes() (suffixes []string) {
	if s.initialState.hotJournal.size > 0 {
		suffixes = append(suffixes, journalSuffix)
	}
	if s.initialState.walHeader != "" {
		suffixes = append(suffixes, walSuffix)
	}
	return suffixes
}

func (s *source) checkUnmodified() error {
	state, err := s.readState()
	if err == nil && state != s.initialState {
		return ErrModified
	}
	return err
}

func (s *source) closeFiles() error {
	if s.index == nil {
		return s.file.Close()
	}
	return errors.Join(s.index.Close(), s.file.Close())
}
