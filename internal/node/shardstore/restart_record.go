package shardstore

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

const (
	// recordFormatVersion is that of a stored restartRecord, which has the layout of codec.EncodeFile.
	recordFormatVersion = 1
	maxRecordSize       = 1 << 30
	// horizonLead is the distance from a save to its horizon. A store that writes files saves again after half of it.
	horizonLead = 10 * time.Second
	// minSaveInterval separates the saves for which no writer waits.
	minSaveInterval = time.Second
)

// restartRecord tells the next process which shards it must verify. The zero value, which stands for a missing or invalid file, requires all.
//
// Invariant: a shard that is damaged, or whose verification is required, is in the stored record or has a file
// that is newer than its horizon, from the next change of any shard on.
type restartRecord struct {
	// horizon is a Unix time in nanoseconds. A file that has changed later counts as changed by another program.
	horizon int64
	// directoryTime is the result of getDirectoryTime. With any other, the store is a copy, whose files can precede the horizon.
	directoryTime int64
	// isClosed says that Close has saved the record.
	isClosed bool
	// suspectShards is sorted.
	suspectShards []Key
}

// CodeFields implements codec.Value.
func (r *restartRecord) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &r.horizon)
	codec.CodeInteger(c, &r.directoryTime)
	codec.CodeBool(c, &r.isClosed)
	codec.CodeSlice(c, &r.suspectShards, func(c *codec.Codec, key *Key) {
		codec.CodeString(c, &key.Name)
		codec.CodeInteger(c, &key.Shard)
	})
}

// recordFile is the state of the stored restartRecord.
type recordFile struct {
	path string
	// saveLock is held during a save.
	saveLock   ioLock
	saveSignal chan struct{}
	// hasUnsavedShards is set when a shard becomes suspect, and isSaving from the reset of that until the end of the save.
	hasUnsavedShards, isSaving atomic.Bool
	// renewalTime is the Unix time in nanoseconds from which a write of a file requests a later horizon.
	renewalTime atomic.Int64
}

func (s *Store) loadRecord() (record restartRecord) {
	content, err := disk.ReadFile(s.options.RecordFileSystem, s.record.path, maxRecordSize)
	if err == nil {
		err = codec.DecodeFile(content, recordFormatVersion, &record)
	}
	if err == nil && record.directoryTime != s.getDirectoryTime() {
		err = errors.New("the shard directory has been copied, renamed or changed")
	}
	if err == nil {
		return record
	}
	if !errors.Is(err, fs.ErrNotExist) {
		s.options.Logger.Warn("ignoring the restart record", "path", s.record.path, "error", err)
	}
	return restartRecord{}
}

// getDirectoryTime returns the change time of the store's directory in Unix nanoseconds, or 0 if it is unknown.
// The store never changes that directory after it has created the two subdirectories.
func (s *Store) getDirectoryTime() int64 {
	changeTime, err := s.fileSystem.GetChangeTime(path.Dir(s.fileDirectory))
	if err != nil {
		return 0
	}
	return changeTime.UnixNano()
}

func (s *Store) requestRecordSave() { channels.Notify(s.record.saveSignal) }

// noteSuspectShard follows each addition to the result of listSuspectShards.
func (s *Store) noteSuspectShard() {
	s.record.hasUnsavedShards.Store(true)
	s.requestRecordSave()
}

// noteFileWrite keeps the horizon ahead of the store's own writes. A write that passes it only costs a verification after a crash.
func (s *Store) noteFileWrite() {
	if now := time.Now().UnixNano(); now > s.record.renewalTime.Load() {
		s.record.renewalTime.Store(now + int64(horizonLead/2))
		s.requestRecordSave()
	}
}

// saveSuspectShards precedes a change that could hide a sign of damage from the next process. The caller holds no mutex.
func (s *Store) saveSuspectShards() {
	if s.record.hasUnsavedShards.Load() || s.record.isSaving.Load() {
		s.record.saveLock.acquire()
		defer s.record.saveLock.release()
		if s.record.hasUnsavedShards.Load() {
			s.saveRecordLocked(false)
		}
	}
}

func (s *Store) runRecordSaves(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.record.saveSignal:
		}
		s.saveRecord(false)
		if clock.Sleep(ctx, minSaveInterval) != nil {
			return
		}
	}
}

func (s *Store) saveRecord(isClosed bool) {
	s.record.saveLock.acquire()
	defer s.record.saveLock.release()
	s.saveRecordLocked(isClosed)
}

// saveRecordLocked removes a record that it cannot replace, if that lacks a suspect shard.
func (s *Store) saveRecordLocked(isClosed bool) {
	s.record.isSaving.Store(s.record.hasUnsavedShards.Load())
	defer s.record.isSaving.Store(false)
	hasUnsavedShards := s.record.isSaving.Load() && s.record.hasUnsavedShards.Swap(false)
	record := restartRecord{horizon: time.Now().UnixNano(), directoryTime: s.getDirectoryTime(), isClosed: isClosed, suspectShards: s.listSuspectShards()}
	if !isClosed {
		record.horizon += int64(horizonLead)
	}
	fileSystem := s.options.RecordFileSystem
	err := disk.ReplaceFile(fileSystem, s.record.path, codec.EncodeFile(recordFormatVersion, &record))
	if err == nil {
		return
	}
	if hasUnsavedShards {
		err = errors.Join(err, fileSystem.RemoveFile(s.record.path), fileSystem.SyncDirectory(path.Dir(s.record.path)))
	}
	s.options.Logger.Warn("cannot save the restart record, so the next start may verify every shard", "path", s.record.path, "error", err)
}

// listSuspectShards returns the shards that are damaged, or whose verification is required.
func (s *Store) listSuspectShards() (keys []Key) {
	s.mutex.Lock()
	for key, shard := range s.shardIndex {
		if shard.isDamagedLocked() || s.urgencies[shard] == urgencyRequired {
			keys = append(keys, key)
		}
	}
	s.mutex.Unlock()
	slices.SortFunc(keys, Key.Compare)
	return keys
}
