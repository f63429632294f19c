package agent

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/client/engine"
)

// Each worker creates a file in the agent's directory, and holds an exclusive flock on it until its exit. Only agents write it: a series of claimRecord in the
// machine's byte order. No other user can open it. After a deletion of the directory, an agent finds it by a link beside that, or among the descriptors in /proc.
// A worker that cannot write the directory, or finds it full, uses a memfd with the path as its name.

// claimFilePrefix is also in sqlitevfs/agent_start.c. Another format needs another prefix.
const claimFilePrefix = "claims-"

type claimRecord struct {
	Key   engine.ServerKey
	Claim engine.Claim
}

var claimRecordSize = binary.Size(claimRecord{})

type fileID struct{ device, inode uint64 }

// claimFiles implements engine.ClaimStore.
type claimFiles struct {
	directory string

	mutex sync.Mutex
	files map[fileID]*claimFile
}

// claimFile implements engine.ClaimHolder. The mutex of store guards it.
type claimFile struct {
	store *claimFiles
	id    fileID
	// file is the agent's own description, which holds no lock. It is nil after the worker's exit.
	file *os.File
	// offsets has the first record of each key below indexedSize.
	offsets     map[engine.ServerKey]int64
	indexedSize int64
}

// findClaimFiles returns a store with the files that the workers of earlier agents have.
func findClaimFiles(directory string) *claimFiles {
	s := &claimFiles{directory: filepath.Clean(directory), files: map[fileID]*claimFile{}}
	for _, path := range slices.Concat(listPaths(filepath.Join(s.directory, claimFilePrefix)), listPaths(s.getLinkPrefix()), listDescriptors(s.directory)) {
		_, _ = s.addFile(path) // It may be gone, or another user's.
	}
	s.removeEndedWorkers()
	return s
}

// listDescriptors returns the paths in /proc of the claim files of the processes for which the path directory leads to the same directory as here.
func listDescriptors(directory string) (paths []string) {
	resolved, resolveErr := filepath.EvalSymlinks(directory)
	own, err := os.Stat(directory)
	if resolveErr != nil || err != nil {
		return nil
	}
	descriptors, _ := filepath.Glob("/proc/[0-9]*/fd/*") // The pattern is valid.
	return slices.DeleteFunc(descriptors, func(path string) bool {
		if target, _ := os.Readlink(path); !strings.HasPrefix(strings.TrimPrefix(target, "/memfd:"), filepath.Join(resolved, claimFilePrefix)) {
			return true
		}
		theirs, err := os.Stat(filepath.Join(path, "../../root", resolved))
		return err != nil || !os.SameFile(own, theirs)
	})
}

// listPaths returns the entries of the directory of prefix that start with prefix.
func listPaths(prefix string) (paths []string) {
	entries, _ := os.ReadDir(filepath.Dir(prefix)) // The user may lack read permission.
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), filepath.Base(prefix)) && entry.Type().IsRegular() {
			paths = append(paths, filepath.Join(filepath.Dir(prefix), entry.Name()))
		}
	}
	return paths
}

func (s *claimFiles) getLinkPrefix() string { return s.directory + "." + claimFilePrefix }

func getDescriptorPath(file *os.File) string { return fmt.Sprintf("/proc/self/fd/%d", file.Fd()) }

func getFileID(info os.FileInfo) fileID {
	status := info.Sys().(*syscall.Stat_t)
	return fileID{status.Dev, status.Ino}
}

// addFile returns the same value for all paths of a file.
func (s *claimFiles) addFile(path string) (*claimFile, error) {
	flags := unix.O_PATH
	if !strings.HasPrefix(path, "/proc/") {
		flags |= unix.O_NOFOLLOW // Other users can write the parent.
	}
	handle, err := os.OpenFile(path, flags, 0)
	if err != nil {
		return nil, err
	}
	defer func() { _ = handle.Close() }()
	info, err := handle.Stat()
	if err != nil {
		return nil, err
	}
	if owner := int(info.Sys().(*syscall.Stat_t).Uid); !info.Mode().IsRegular() || owner != os.Geteuid() || info.Mode().Perm()&0o077 != 0 {
		return nil, fmt.Errorf("the file for the claims of takeover=1 has mode %v and owner %d, expected -rw------- and %d", info.Mode(), owner, os.Geteuid())
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	id := getFileID(info)
	if s.files[id] == nil {
		file, err := os.OpenFile(getDescriptorPath(handle), os.O_RDWR, 0)
		if err != nil {
			return nil, err
		}
		s.files[id] = &claimFile{store: s, id: id, file: file, offsets: map[engine.ServerKey]int64{}}
	}
	return s.files[id], s.files[id].indexRecordsLocked()
}

// hasEnded takes a shared lock if the worker has ended.
func hasEnded(file *os.File) bool {
	return unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB) == nil
}

func (f *claimFile) getLinkPath() string { return fmt.Sprint(f.store.getLinkPrefix(), f.id.inode) }

// removeEndedWorkers also deletes the files of processes that have never had a session.
func (s *claimFiles) removeEndedWorkers() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, f := range s.files {
		if hasEnded(f.file) {
			_, _ = os.Remove(f.getLinkPath()), f.file.Close() // Most files have no link.
			f.file = nil
			delete(s.files, id)
		}
	}
	for _, path := range listPaths(filepath.Join(s.directory, claimFilePrefix)) {
		if file, err := os.Open(path); err == nil {
			if hasEnded(file) {
				_ = os.Remove(path) // A worker that has just created it notices that.
			}
			_ = file.Close()
		}
	}
}

// indexRecordsLocked reads the records that any agent has appended.
func (f *claimFile) indexRecordsLocked() error {
	content, err := io.ReadAll(io.NewSectionReader(f.file, f.indexedSize, math.MaxInt64-f.indexedSize))
	for ; len(content) >= claimRecordSize; content = content[claimRecordSize:] {
		key := engine.ServerKey(content)
		if _, exists := f.offsets[key]; !exists {
			f.offsets[key] = f.indexedSize
		}
		f.indexedSize += int64(claimRecordSize)
	}
	return err
}

// appendRecordLocked is safe beside an agent that is still draining.
func (f *claimFile) appendRecordLocked(key engine.ServerKey) error {
	if f.indexedSize == 0 {
		_ = unix.Linkat(unix.AT_FDCWD, getDescriptorPath(f.file), unix.AT_FDCWD, f.getLinkPath(), unix.AT_SYMLINK_FOLLOW) // The parent may be read-only.
	}
	appender, err := os.OpenFile(getDescriptorPath(f.file), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, writeErr := appender.Write(encodeClaimRecord(claimRecord{Key: key}))
	if err = cmp.Or(appender.Close(), f.indexRecordsLocked()); err != nil {
		return err
	}
	if _, exists := f.offsets[key]; !exists {
		return errors.Join(cmp.Or(writeErr, io.ErrShortWrite), f.file.Truncate(f.indexedSize))
	}
	return nil
}

func encodeClaimRecord(record claimRecord) []byte {
	encoded, _ := binary.Append(nil, binary.NativeEndian, record) // All fields have a fixed size.
	return encoded
}

// updateRecordsLocked requires that each of files has a record of key.
func updateRecordsLocked(files []*claimFile, key engine.ServerKey, update func([]*engine.Claim)) (err error) {
	records, claims := make([]claimRecord, len(files)), make([]*engine.Claim, len(files))
	for index, f := range files {
		err = errors.Join(err, binary.Read(io.NewSectionReader(f.file, f.offsets[key], int64(claimRecordSize)), binary.NativeEndian, &records[index]))
		claims[index] = new(records[index].Claim)
	}
	update(claims)
	for index, f := range files {
		if *claims[index] != records[index].Claim {
			_, writeErr := f.file.WriteAt(encodeClaimRecord(claimRecord{key, *claims[index]}), f.offsets[key])
			err = errors.Join(err, writeErr)
		}
	}
	return err
}

// UpdateClaims implements engine.ClaimStore.
func (s *claimFiles) UpdateClaims(key engine.ServerKey, update func([]*engine.Claim)) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var files []*claimFile
	for _, f := range s.files {
		if _, exists := f.offsets[key]; exists && !hasEnded(f.file) {
			files = append(files, f)
		}
	}
	return updateRecordsLocked(files, key, update)
}

// UpdateClaim implements engine.ClaimHolder. It does nothing after the worker's exit.
func (f *claimFile) UpdateClaim(key engine.ServerKey, update func(*engine.Claim)) error {
	f.store.mutex.Lock()
	defer f.store.mutex.Unlock()
	if f.file == nil {
		return nil
	}
	if _, exists := f.offsets[key]; !exists {
		if err := f.appendRecordLocked(key); err != nil {
			return fmt.Errorf("store a claim of takeover=1 in %q: %w", f.store.directory, err)
		}
	}
	return updateRecordsLocked([]*claimFile{f}, key, func(claims []*engine.Claim) { update(claims[0]) })
}
