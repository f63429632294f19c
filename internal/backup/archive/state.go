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
	logEnd   logEnd
	// hasSuccessor says that an intact manifest follows, so that logEnd is final.
	hasSuccessor bool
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
	if limit != nil || !deletionTime.IsZero() {
		// The successor may be missing or damaged, because the restore does not need it.
		successor, err := s.ReadManifest(ctx, Point{sequence: manifest.sequence + 1})
		if ignoreDamage(err) != nil {
			return nil, err
		}
		state.logEnd, state.hasSuccessor = manifest.getLogEnd(successor), successor != nil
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

// MatchesSource reports whether source has the content of s. The digests of a point decide that only if no record changes its blocks.
// Otherwise it extracts s, in the empty file that useTemporaryFile passes to its argument.
func (s *State) MatchesSource(ctx context.Context, source Source, useTemporaryFile func(use func(*os.File) error) error) (bool, error) {
	hasPayload := false
	err := s.walkLog(ctx, func(record *wire.Record) error {
		hasPayload = hasPayload || len(record.Payload) > 0
		return nil
	})
	size := source.GetPosition().Size
	if err != nil || size != s.Position.Size {
		return false, err
	}
	blockCount, expectedDigest := placement.CountBlocks(size), s.manifest.digest
	if hasPayload || size != s.manifest.Position.Size || !s.manifest.hasExactBlocks() {
		err = useTemporaryFile(func(file *os.File) (err error) {
			if err := s.Extract(ctx, file, func(int64) {}); err != nil {
				return err
			}
			if err := file.Truncate(int64(blockCount * blockSize)); err != nil {
				return err
			}
			expectedDigest, err = computeDigest(ctx, hashSHA256, blockCount, fileDigests{file, hashSHA256}.ReadDigests)
			return err
		})
		// The log may have grown since the first walk.
		if err != nil || size != s.Position.Size {
			return false, err
		}
	}
	digest, err := computeDigest(ctx, hashSHA256, blockCount, source.ReadDigests)
	return err == nil && bytes.Equal(digest, expectedDigest), err
}
