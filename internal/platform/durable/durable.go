// Package durable makes changes to the files of the operating system survive a power loss.
package durable

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"
)

// WriteFile replaces path atomically and durably, and creates its directory.
// The file gets mode even if it existed with a wider one.
func WriteFile(path string, content []byte, mode os.FileMode) error {
	if err := replaceFile(path, content, mode); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}

func replaceFile(path string, content []byte, mode os.FileMode) error {
	directory := filepath.Dir(path)
	// CreateDirectory also syncs the parent of an existing directory, which may be unreadable.
	if _, err := os.Stat(directory); err != nil {
		if err := CreateDirectory(directory, 0o755); err != nil {
			return err
		}
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(directory), renameio.WithStaticPermissions(mode))
	if err != nil {
		return err
	}
	if _, err = file.Write(content); err == nil {
		err = file.CloseAtomicallyReplace()
	}
	if err != nil {
		return errors.Join(err, file.Cleanup())
	}
	return SyncDirectory(directory)
}

// CreateDirectory is os.MkdirAll that also makes each new directory durable.
func CreateDirectory(path string, mode os.FileMode) error {
	parent := filepath.Dir(filepath.Clean(path))
	err := os.Mkdir(path, mode)
	if errors.Is(err, fs.ErrNotExist) && parent != path {
		if err := CreateDirectory(parent, mode); err != nil {
			return err
		}
		err = os.Mkdir(path, mode)
	}
	// The creator of an existing directory may have crashed before it synced the parent.
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return SyncDirectory(parent)
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// IsDiskFullError reports whether err is the error of a full file system or an exhausted quota.
func IsDiskFullError(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}
