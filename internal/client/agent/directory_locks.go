package agent

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// directoryLocks implements engine.ClaimStore with a read lock on one byte of the agent's directory, and of its parent. The locks belong to
// open file descriptions that the worker keeps for its life, so they outlast the agent. Containers can have different parents,
// and only the parent outlasts a deletion of the directory.
type directoryLocks struct {
	// name distinguishes the directories of one parent.
	name string
	// probes are the agent's own descriptions, which hold no lock.
	probes      []*os.File
	workerFiles []*os.File
	// processID is that of the worker, or 0 for a process of another PID namespace.
	processID int32
}

// openDirectoryLocks returns a value without workerFiles.
func openDirectoryLocks(directory string) (directoryLocks, error) {
	file, err := os.Open(directory)
	locks := directoryLocks{name: filepath.Base(directory), probes: []*os.File{file}}
	if parent, err := os.Open(filepath.Dir(directory)); err == nil { // The user may lack read permission.
		locks.probes = append(locks.probes, parent)
	}
	return locks, err
}

func (l directoryLocks) callFcntl(file *os.File, command int, lockType int16, id string) (resultType int16, err error) {
	hash := sha256.Sum256([]byte(l.name + "/" + id))
	lock := unix.Flock_t{Type: lockType, Start: int64(binary.LittleEndian.Uint64(hash[:]) >> 2), Len: 1}
	raw, err := file.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(descriptor uintptr) { err = unix.FcntlFlock(descriptor, command, &lock) })
	return lock.Type, cmp.Or(controlErr, err)
}

// SetClaim implements engine.ClaimStore.
func (l directoryLocks) SetClaim(id string, isHeld bool) error {
	lockType := int16(unix.F_UNLCK)
	if isHeld {
		lockType = unix.F_RDLCK
	}
	for _, file := range l.workerFiles {
		if _, err := l.callFcntl(file, unix.F_OFD_SETLK, lockType, id); err != nil {
			return fmt.Errorf("lock a byte of %s for takeover=1: %w", file.Name(), err)
		}
	}
	return nil
}

// HasClaim implements engine.ClaimStore.
func (l directoryLocks) HasClaim(id string) bool {
	return slices.ContainsFunc(l.probes, func(file *os.File) bool {
		lockType, err := l.callFcntl(file, unix.F_OFD_GETLK, unix.F_WRLCK, id)
		return err == nil && lockType != unix.F_UNLCK // A file system that fails this call fails SetClaim too.
	})
}

// GetProcessID implements engine.ClaimStore.
func (l directoryLocks) GetProcessID() int32 { return l.processID }

// closeWorkerFiles lets the locks end with the worker. It may be repeated.
func (l directoryLocks) closeWorkerFiles() { _ = closeFiles(l.workerFiles) }

func closeFiles(files []*os.File) (err error) {
	for _, file := range files {
		err = errors.Join(err, file.Close())
	}
	return err
}
