// Package sqlitefile reads a consistent state of a local SQLite database without
// modifying its files or their directory. journal/import.md explains the method.
package sqlitefile

import (
	"context"
	"errors"
	"fmt"
	"io"
)

// ErrModified reports that a snapshot may be inconsistent. Another one may succeed.
var ErrModified = errors.New("the file was modified while it was read")

// Snapshot is the committed content of a database, as one file without a journal or a WAL.
type Snapshot struct {
	*io.SectionReader
	// Only one of source and scratch is set.
	source  *source
	scratch *scratchCopy
}

// OpenSnapshot returns the last committed state of the database at path. Until
// Close it may hold the locks of a SQLite reader. A database with a WAL or a hot
// journal is copied to unlinked files in scratchDirectory, and recovered there.
func OpenSnapshot(ctx context.Context, path, scratchDirectory string) (*Snapshot, error) {
	source, err := openSource(ctx, path)
	if err != nil {
		return nil, err
	}
	snapshot := &Snapshot{source: source}
	if err := snapshot.prepareContent(ctx, scratchDirectory); err != nil {
		return nil, errors.Join(err, snapshot.Close())
	}
	return snapshot, nil
}

func (s *Snapshot) prepareContent(ctx context.Context, scratchDirectory string) error {
	// SQLite would discard the WAL, and so yield an empty database.
	if state := s.source.initialState; state.main.size == 0 && state.walHeader != "" {
		return errors.Join(fmt.Errorf("the file is truncated: it has 0 bytes, but its %s file is not empty", walSuffix), s.CheckUnmodified())
	}
	if suffixes := s.source.listRecoverySuffixes(); len(suffixes) > 0 {
		if err := s.recoverCopy(ctx, scratchDirectory, suffixes); err != nil {
			return err
		}
	} else {
		s.SectionReader = io.NewSectionReader(s.source.file, 0, s.source.initialState.main.size)
	}
	if err := validateHeader(s.SectionReader); err != nil {
		return errors.Join(err, s.CheckUnmodified())
	}
	return nil
}

func (s *Snapshot) recoverCopy(ctx context.Context, scratchDirectory string, suffixes []string) (err error) {
	if s.scratch, err = createScratchCopy(scratchDirectory); err != nil {
		return err
	}
	for _, suffix := range append(suffixes, "") {
		if err = s.scratch.copyFile(s.source.file.Name(), suffix); err != nil {
			break
		}
	}
	if err := errors.Join(err, s.CheckUnmodified()); err != nil {
		return err
	}
	err = s.source.closeFiles()
	if s.source = nil; err != nil {
		return err
	}
	if err := s.recoverDatabase(ctx); err != nil {
		return fmt.Errorf("apply the %v files: %w", suffixes, err)
	}
	file := s.scratch.files[s.scratch.path]
	s.SectionReader = io.NewSectionReader(file, 0, file.GetSize())
	return nil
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
	}
	if s.scratch != nil {
		s.scratch.closeFiles()
	}
	return err
}
