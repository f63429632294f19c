package logstore

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"path"

	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// Open opens or creates the store in directory.
func Open(fileSystem disk.FileSystem, directory string, options Options) (*Store, error) {
	s := &Store{
		logger: cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		groups: make(map[placement.GroupIndex]*groupState),
	}
	s.history.beginWrite = options.BeginWrite
	s.chunkAppendSlots = make(chan struct{}, maxChunkAppendCount)
	s.encoders.New = func() any { return &encoder{} }
	logOptions := wal.Options{
		SegmentSize: options.SegmentSize, ErasureInterval: options.ErasureInterval, WaitsForCompaction: true, Logger: s.logger, OnFatalError: options.OnFatalError,
		DiscardsBadSectors: options.DiscardsBadSectors,
	}

	var err error
	commitReplay := replayer{store: s}
	if s.commitLog, err = wal.Open(fileSystem, path.Join(directory, "commits"), logOptions, commitReplay.applyCommitEntry); err != nil {
		return nil, err
	}
	if commitReplay.freeDeadEntries(s.commitLog.Free); len(commitReplay.deadLocations) > 0 || len(s.groups) > 0 {
		s.commitLog.EraseDeadEntries()
	}

	logOptions.IsBulk, logOptions.IsLazy, logOptions.MustExist = true, true, len(s.groups) > 0
	chunkReplay := replayer{store: s}
	if s.chunkLog, err = wal.Open(fileSystem, path.Join(directory, "chunks"), logOptions, chunkReplay.applyChunkEntry); err != nil {
		return nil, errors.Join(err, s.commitLog.Close())
	}
	chunkReplay.freeDeadEntries(s.chunkLog.FreeAndErase)

	for _, database := range s.listAllDatabases() {
		if database.id == 0 {
			// The lock object was in a damaged part of the log.
			s.assignDatabaseIDLocked(database)
		}
	}
	if s.commitLog.IsDamaged() || s.chunkLog.IsDamaged() {
		if err := s.resetCatchUpGenerations(); err != nil {
			return nil, errors.Join(fmt.Errorf("record the damage of %s: %w", directory, err), s.Close())
		}
	}
	s.commitLog.StartCompaction(s.compactCommitSegment)
	s.chunkLog.StartCompaction(s.compactChunkSegment)
	return s, nil
}

// resetCatchUpGenerations durably makes every group blank, so that no catch-up counts this disk as a source.
func (s *Store) resetCatchUpGenerations() error {
	location, sequence, err := s.appendEntry(entry{kind: kindResetCatchUps}, s.commitLog.AppendCopy)
	if err != nil {
		return err
	}
	s.commitLog.Free(location)
	s.clearCatchUpGenerations(s.commitLog.Free)
	return s.commitLog.WaitDurable(sequence)
}

func (s *Store) clearCatchUpGenerations(free freeFunc) {
	for _, state := range s.groups {
		state.setCatchUp(0, wal.Location{}, free)
	}
}
