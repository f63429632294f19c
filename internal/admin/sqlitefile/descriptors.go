package sqlitefile

import (
	"os"
	"path/filepath"
	"strings"
)

// FindOpeningProcess returns the ID of a process that has the file at path open, or "".
// It sees the processes that /proc lets this user inspect.
func FindOpeningProcess(path string) (processID string, err error) {
	if path, err = filepath.Abs(path); err != nil {
		return "", err
	}
	if path, err = filepath.EvalSymlinks(path); err != nil {
		return "", ignoreMissingFile(err)
	}
	linkPaths, err := filepath.Glob("/proc/[0-9]*/fd/*")
	for _, linkPath := range linkPaths {
		// Unlike a stat, this does not wait for the file system of an unrelated descriptor.
		if target, _ := os.Readlink(linkPath); target == path {
			processID, _, _ = strings.Cut(strings.TrimPrefix(linkPath, "/proc/"), "/")
			return processID, nil
		}
	}
	return "", err
}
