// Package sqlitefile reads a consistent state of a local SQLite database without
// modifying its files or their directory. journal/import.md explains the method.
package sqlitefile

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
)

// ErrModified reports that a snapshot may be inconsistent. Another one may succeed.
var ErrModified = errors.New("the file was modified while it was read")

// Snapshot is the committed content of a database, as one file without a journal or a WAL.
type Snapshot struct {
	*io.SectionReader
	// file is the source's main file, or its recovered copy in temporaryDirectory.
	file *os.File
	// source is nil if the snapshot is a copy.
	source             *source
	temporaryDirectory string
}

// OpenSnapshot returns the last committed state of the database at path. Until
// Close it may hold the locks of a SQLite reader. A database with a WAL or a hot
// journal is copied to a new directory in scratchDirectory, and recovered there.
func OpenSnapshot(ctx context.Context, path, scratchDirectory string) (*Snapshot, error) {
	source, err := openSource(ctx, path)
	if err != nil {
		return nil, err
	}
	snapshot := &Snapshot{file: source.file, source: source}
	if err := snapshot.prepareContent(ctx, scratchDirectory); err != nil {
		return nil, errors.Join(err, snapshot.Close())
	}
	return snapshot, nil
}

func (s *Snapshot) prepareContent(ctx context.Context, scratchDirectory string) error {
	if suffixes := s.source.listRecoverySuffixes(); len(suffixes) > 0 {
		if err := s.recoverCopy(ctx, scratchDirectory, suffixes); err != nil {
			return err
		}
	}
	info, err := s.file.Stat()
	if err != nil {
		return err
	}
	s.SectionReader = io.NewSectionReader(s.file, 0, info.Size())
	if err := validateHeader(s.SectionReader); err != nil {
		return errors.Join(err, s.CheckUnmodified())
	}
	return nil
}

func (s *Snapshot) recoverCopy(ctx context.Context, scratchDirectory string, suffixes []string) (err error) {
	if s.temporaryDirectory, err = os.MkdirTemp(scratchDirectory, "picket-import-"); err != nil {
		return fmt.Errorf("create a directory for recovery (set TMPDIR to move it): %w", err)
	}
	copyPath := filepath.Join(s.temporaryDirectory, "database")
	for _, suffix := range append(suffixes, "") {
		if err = copyFile(s.source.file.Name()+suffix, copyPath+suffix); err != nil {
			break
		}
	}
	if err := errors.Join(err, s.CheckUnmodified()); err != nil {
		return err
	}
	err = s.source.closeFiles()
	s.source, s.file = nil, nil
	if err != nil {
		return err
	}
	if err := recoverDatabase(ctx, copyPath); err != nil {
		return fmt.Errorf("apply the %v files: %w", suffixes, err)
	}
	s.file, err = os.Open(copyPath)
	return err
}

func copyFile(sourcePath, destinationPath string) error {
	input, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	output, err := os.Create(destinationPath)
	if err != nil {
		return errors.Join(err, input.Close())
	}
	_, err = io.Copy(output, input)
	return errors.Join(err, output.Close(), input.Close())
}

// CheckUnmodified returns ErrModified unless all that was read so far belongs to one state.
func (s *Snapshot) CheckUnmodified() error {
	if s.source == nil {
		return nil
	}
	return s.source.checkUnmodified()
}

// Close releases the locks and removes the copy.
func (s *Snapshot) Close() (err error) {
	if s.source != nil {
		err = s.source.closeFiles()
	} else if s.file != nil {
		err = s.file.Close()
	}
	return errors.Join(err, os.RemoveAll(s.temporaryDirectory))
}
