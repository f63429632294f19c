package shardstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

// recoverShards replays the log and compares the result with the names of the files.
// It opens no shard file, so its duration does not depend on the amount of data.
func (s *Store) recoverShards(ctx context.Context, discardsBadSectors bool) (err error) {
	if err := s.fileSystem.CreateDirectory(s.fileDirectory); err != nil {
		return err
	}
	logOptions := wal.Options{
		SegmentSize: s.options.SegmentSize, ErasureInterval: s.options.ErasureInterval, IsBulk: true, Logger: s.options.Logger, OnFatalError: s.options.OnFatalError,
		DiscardsBadSectors: discardsBadSectors,
	}
	replay := s.startReplayer(ctx)
	log, openErr := wal.Open(s.fileSystem, s.logDirectory, logOptions, replay.queueEntry)
	obsolete, err := replay.finishReplay()
	if openErr != nil {
		return cmp.Or(err, openErr)
	} else if err != nil {
		return errors.Join(err, log.Close())
	}
	s.log = log
	for _, location := range obsolete {
		s.log.Free(location)
	}
	s.eraseEntries(s.replayedErasures)
	s.replayedErasures = nil
	if err := s.reconcileShards(); err != nil {
		return errors.Join(err, s.log.Close())
	}
	return nil
}

// discardReplayedState returns the store to its state after New.
func (s *Store) discardReplayedState() {
	s.log, s.replayedErasures, s.references = nil, nil, newFileReferences()
	s.pendingSize.Store(0)
	s.bufferedShardCount.Store(0)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	clear(s.groups)
	s.shardIndexMutex.Lock()
	clear(s.shardIndex)
	s.shardIndexMutex.Unlock()
	clear(s.unverified)
	clear(s.urgencies)
}

// reloadParts reads the live parts that the replay had coalesced with folded ones. They precede all runs.
func (s *Store) reloadParts(shard *shard) error {
	var runs []*run
	for _, part := range shard.parts {
		if len(shard.runs) > 0 && part.serial >= shard.runs[0].firstSerial {
			break
		}
		var record entry
		data, err := s.log.Read(part.location)
		if err := cmp.Or(err, codec.DecodeValue(data, &record)); err != nil {
			return err
		}
		reloaded, err := shard.parseRun(bytes.Clone(record.Deltas), record.Stamp)
		if err != nil {
			return err
		}
		reloaded.firstSerial, reloaded.serial, reloaded.loggedSize = part.serial, part.serial, int64(part.location.Size)
		runs = append(runs, reloaded)
	}
	s.setRunsLocked(shard, append(runs, shard.runs...))
	return nil
}

// restoreParts fails unless the shard has every unfolded part in memory afterwards. It wraps wal.ErrCorrupt if the log lacks one.
func (s *Store) restoreParts(shard *shard) error {
	if expectedCount := shard.header.Serial - shard.header.FoldedSerial; uint64(len(shard.parts)) != expectedCount {
		return fmt.Errorf("%w: the log has %d of %d unfolded parts", wal.ErrCorrupt, len(shard.parts), expectedCount)
	}
	return s.reloadParts(shard)
}

// restoreAllParts returns the result of restoreParts for each of shards.
func (s *Store) restoreAllParts(shards []*shard) []error {
	results := make([]error, len(shards))
	visitInParallel(len(shards), func(index int) { results[index] = s.restoreParts(shards[index]) })
	return results
}

// visitInParallel calls visit for each index below count, on replayWorkerCount goroutines.
func visitInParallel(count int, visit func(index int)) {
	var workers sync.WaitGroup
	for firstIndex := range replayWorkerCount {
		workers.Go(func() {
			for index := firstIndex; index < count; index += replayWorkerCount {
				visit(index)
			}
		})
	}
	workers.Wait()
}

// reconcileShards lowers the version of each shard that lacks a run or a file,
// and removes the files of no shard.
func (s *Store) reconcileShards() error {
	fileNames, err := s.fileSystem.ListDirectory(s.fileDirectory)
	if err != nil {
		return err
	}
	isReferenced := make([]bool, len(fileNames))
	shards := s.collectShards(s.listKnownGroups())
	causes, err := s.recoverReferences(shards)
	if err != nil {
		return err
	}
	restoreErrors := s.restoreAllParts(shards)
	for index, shard := range shards {
		state := shard.header
		shard.extent = shard.countSlots(state.BlockCount)
		if cause := cmp.Or(causes[shard], markReferencedFiles(shard, fileNames, isReferenced)); cause != nil {
			if err := s.resetShard(shard, cause); err != nil {
				return err
			}
			continue
		}
		if cause := restoreErrors[index]; cause != nil && !errors.Is(cause, wal.ErrCorrupt) {
			return fmt.Errorf("reload the unfolded parts of %v: %w", shard.key, cause)
		} else if cause != nil {
			state.AppliedLSN = state.FoldedVersion
			if err := s.lowerVersion(shard, state, cause); err != nil {
				return err
			}
		}
	}
	s.classifyShards(shards)
	for fileIndex, name := range fileNames {
		if !isReferenced[fileIndex] {
			s.reportUnremovedFile(s.removeFile(name))
		}
	}
	return nil
}

// markReferencedFiles sets isReferenced for the shard's elements of the sorted fileNames. It fails if one is missing.
func markReferencedFiles(shard *shard, fileNames []string, isReferenced []bool) error {
	if shard.header.FileExtent == 0 {
		return nil
	}
	for _, name := range shard.header.listFileNames(shard.key) {
		fileIndex, isPresent := slices.BinarySearch(fileNames, name)
		if !isPresent {
			return fmt.Errorf("%w: %s is missing", errInvalidFile, name)
		}
		isReferenced[fileIndex] = true
	}
	return nil
}

// resetIfInvalid resets the shard if its file is still invalid. The caller holds fileLock and writeLock.
func (s *Store) resetIfInvalid(shard *shard) error {
	shard.mutex.RLock()
	err := s.identifyFiles(shard, true)
	if shard.mutex.RUnlock(); errors.Is(err, errInvalidFile) {
		return s.resetShard(shard, err)
	}
	return err
}

// resetShard discards the content of a shard. The caller holds fileLock and writeLock.
func (s *Store) resetShard(shard *shard, cause error) error {
	next := shard.header
	next.AppliedLSN, next.FileExtent, next.RunFiles, next.Image = 0, 0, manifest{}, nil
	if err := s.lowerVersion(shard, next, cause); err != nil {
		return err
	}
	shard.unreadableSince.Store(nil)
	s.reportUnremovedFile(s.removeOwnFile(shard.key, &next))
	return nil
}

// reportUnremovedFile logs a failure to remove a file that no header names. The next Open tries again.
func (s *Store) reportUnremovedFile(err error) {
	if err != nil {
		s.options.Logger.Warn("cannot remove an obsolete file", "error", err)
	}
}

// lowerVersion commits next without the shard's runs, and requests repair. The caller holds writeLock.
func (s *Store) lowerVersion(shard *shard, next header, cause error) error {
	s.options.Logger.Error("shard replica has lost data", "database", shard.key.Name, "shard", shard.key.Shard,
		"version", shard.header.AppliedLSN, "new_version", next.AppliedLSN, "cause", cause)
	s.counters.loweredVersions.Add(1)
	if next.FoldedSerial = next.Serial; next.AppliedLSN == 0 {
		next.BlockCount = 0
	}
	shard.stream = stream{}
	s.dropPins(shard.key)
	defer channels.Notify(s.repairSignal)
	return s.commitHeader(shard, next, nil, s.log.AppendCopy)
}
