package catalog

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// newFileMode keeps an export private, because the database needs a certificate. The umask applies.
const newFileMode = 0o600

// pendingFile is the future content of path. It has no name where the
// file system supports O_TMPFILE, so that a killed process leaves nothing.
type pendingFile struct {
	*os.File
	path, temporaryPath string
	// sourcePath names the file for linkat: its descriptor in /proc, or else temporaryPath.
	sourcePath string
}

// createPendingFile takes the permissions and the owner from the file at path, if there is one.
func createPendingFile(path string) (file *pendingFile, err error) {
	directory := filepath.Dir(path)
	file = &pendingFile{path: path, temporaryPath: filepath.Join(directory, ".picket-export-"+rand.Text())}
	if file.File, file.sourcePath, err = createUnnamedFile(directory); err != nil {
		file.sourcePath = file.temporaryPath
		if file.File, err = os.OpenFile(file.temporaryPath, os.O_RDWR|os.O_CREATE|os.O_EXCL, newFileMode); err != nil {
			return nil, fmt.Errorf("create a file in directory %q: %w", directory, err)
		}
	}
	if info, err := os.Stat(path); err == nil {
		// As with SQLite's journals, only root can keep another user as the owner.
		owner := info.Sys().(*syscall.Stat_t)
		_ = file.Chown(int(owner.Uid), int(owner.Gid))
		if err := file.Chmod(info.Mode().Perm()); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return file, nil
}

func createUnnamedFile(directory string) (file *os.File, descriptorPath string, err error) {
	if file, err = os.OpenFile(directory, os.O_RDWR|unix.O_TMPFILE, newFileMode); err != nil {
		return nil, "", err
	}
	descriptorPath = fmt.Sprintf("/proc/self/fd/%d", file.Fd())
	if _, err := os.Stat(descriptorPath); err != nil {
		return nil, "", errors.Join(err, file.Close())
	}
	return file, descriptorPath, nil
}

// publishContent gives the file its name, atomically.
func (f *pendingFile) publishContent(overwrites bool) error {
	if !overwrites {
		return f.createLink(f.path) // Unlike a rename, it fails if path exists.
	}
	if f.sourcePath != f.temporaryPath {
		if err := f.createLink(f.temporaryPath); err != nil {
			return err
		}
	}
	return os.Rename(f.temporaryPath, f.path)
}

func (f *pendingFile) createLink(path string) error {
	if err := unix.Linkat(unix.AT_FDCWD, f.sourcePath, unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW); err != nil {
		return &os.PathError{Op: "link", Path: path, Err: err}
	}
	return nil
}

// Close discards the content unless it has been published.
func (f *pendingFile) Close() error {
	return errors.Join(f.File.Close(), os.RemoveAll(f.temporaryPath))
}
