package archive

import (
	"bytes"
	"context"
	"math"
	"os"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// State is a point, and the records that follow it up to a time.
type State struct {
	// Name is a lock name.
	Name string
	// Time and Position are those of the point, until Extract or MatchesSource has followed the log.
	Time     time.Time
	Position wire.Position
	// DeletionTime is zero unless this is the last state before a deletion.
	DeletionTime time.Time

	series   Series
	logs     *LogReader
	manifest *Manifest
	maxTime  int64
}

// FindState returns the last state of s at or before limit, or the newest one if limit is nil. It wraps ErrNoPoint if there never was such a state.
func (r *LogReader) FindState(ctx context.Context, s Series, limit *time.Time) (*State, error) {
	manifest, deletionTime, err := s.findManifest(ctx, limit)
	if err != nil {
		return nil, err
	}
	state := &State{
		Name: manifest.Name, Time: manifest.Time, Position: manifest.Position, DeletionTime: deletionTime,
		series: s, logs: r, manifest: manifest, maxTime: math.MaxInt64,
	}
	if limit != nil {
		state.maxTime = limit.UnixMicro()
	}
	return state, nil
}

// GetDownloadSize returns the uncompressed bytes of the point's layers.
func (s *State) GetDownloadSize() int64 { return s.manifest.GetDownloadSize() }

// FindMaxSize returns the largest size that the database has at the point or at the end of a later run.
func (s *State) FindMaxSize(ctx context.Context) (maxSize uint64, err error) {
	maxSize, afterLSN := s.manifest.Position.Size, s.manifest.Position.LSN
	_, err = s.logs.useLog(ctx, s.series, &afterLSN, s.maxTime, func(entries []runEntry) error {
		for _, entry := range entries {
			maxSize = max(maxSize, entry.databaseSize)
		}
		return nil
	})
	return maxSize, err
}

// Extract writes s to an empty file, and verifies the result.
// It calls addProgress concurrently, with byte counts whose sum is GetDownloadSize.
func (s *State) Extract(ctx context.Context, file *os.File, addProgress func(int64)) error {
	if err := s.series.extractPoint(ctx, s.manifest, file, addProgress); err != nil {
		return err
	}
	replayer := &replayer{file: file, checksumSeed: s.manifest.checksumSeed}
	if err := s.walkLog(ctx, func(record *wire.Record) error { return replayer.addRecord(ctx, record) }); err != nil {
		return err
	}
	if err := replayer.applyChanges(ctx); err != nil {
		return err
	}
	return file.Truncate(int64(s.Position.Size))
}

// MatchesSource reports whether source has the content of s. It reads the log, but only the checksums of blocks.
func (s *State) MatchesSource(ctx context.Context, source Source) (bool, error) {
	changedChecksums := map[uint64]uint64{}
	err := s.walkLog(ctx, func(record *wire.Record) error {
		for change, err := range listChanges(record) {
			if err != nil {
				return err
			}
			changedChecksums[change.Index] = change.Checksum ^ s.manifest.checksumSeed
		}
		return nil
	})
	if err != nil || source.GetPosition().Size != s.Position.Size {
		return false, err
	}
	blockCount, expectedDigest, point := placement.CountBlocks(s.Position.Size), s.manifest.digest, s.series.mergeIndexes(s.manifest.layers)
	if s.Position != s.manifest.Position {
		expectedDigest, err = computeDigest(ctx, blockCount, func(ctx context.Context, firstBlock uint64, checksums []uint64) error {
			err := point.ReadChecksums(ctx, firstBlock, checksums)
			for offset := range checksums {
				if checksum, isChanged := changedChecksums[firstBlock+uint64(offset)]; isChanged {
					checksums[offset] = checksum
				}
			}
			return err
		})
		if err != nil {
			return false, err
		}
	}
	digest, err := computeDigest(ctx, blockCount, source.ReadChecksums)
	return err == nil && bytes.Equal(digest, expectedDigest), err
}
