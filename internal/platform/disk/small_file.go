package disk

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
)

// ReadFile returns up to maxSize bytes of a file.
func ReadFile(fileSystem FileSystem, path string, maxSize int64) ([]byte, error) {
	file, err := fileSystem.OpenFile(path, 0)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(io.NewSectionReader(file, 0, maxSize))
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return content, nil
}

// ReplaceFile writes a file atomically and durably.
func ReplaceFile(fileSystem FileSystem, path string, content []byte) error {
	temporaryPath := path + ".tmp"
	file, err := fileSystem.OpenFile(temporaryPath, OpenCreate)
	if err != nil {
		return err
	}
	// The write would have to read the page that an interrupted call has left, which may be a bad sector.
	if err = file.Truncate(0); err == nil {
		_, err = file.WriteAt(content, 0)
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return fmt.Errorf("write %s: %w", temporaryPath, err)
	}
	if err := fileSystem.RenameFile(temporaryPath, path); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(filepath.Dir(path))
}
