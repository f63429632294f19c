package sqlitefile

import (
	"io/fs"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// fileID is the same for every path of a file, in every mount namespace.
type fileID struct {
	deviceMajor, deviceMinor uint32
	inode                    uint64
}

// readFileID does not wait for the server of a network file system.
func readFileID(path string) (fileID, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &status); err != nil {
		return fileID{}, &fs.PathError{Op: "statx", Path: path, Err: err}
	}
	return fileID{status.Dev_major, status.Dev_minor, status.Ino}, nil
}

// FindOpeningProcess returns the ID of a process that has the file at path open, or "".
// It sees the processes that /proc lets this user inspect.
func FindOpeningProcess(path string) (processID string, err error) {
	expected, err := readFileID(path)
	if err != nil {
		return "", ignoreMissingFile(err)
	}
	linkPaths, err := filepath.Glob("/proc/[0-9]*/fd/*")
	for _, linkPath := range linkPaths {
		if actual, err := readFileID(linkPath); err == nil && actual == expected {
			processID, _, _ = strings.Cut(strings.TrimPrefix(linkPath, "/proc/"), "/")
			return processID, nil
		}
	}
	return "", err
}
