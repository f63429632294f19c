package shardstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// A fork copies the source's unfolded deltas. It folds them first, and shares the result,
// if they exceed 1/copiedShareDivisor of the shard, within these limits in bytes.
const (
	copiedShareDivisor = 128
	minCopiedSize      = 1 << 20
	maxCopiedSize      = 16 << 20
)

// fork replaces the content of one shard by that of another, with which it then shares all files. The result
// is the start of a stream: it has version 0 until a last part or page, and a restart before that discards it.
type fork struct {
	store       *Store
	source, key Key
	// stamp becomes the stamp of every block, and the MaxWrittenLSN of the shard.
	stamp uint64
	// blockCount limits the blocks that the shard needs.
	blockCount uint64
	// transfer identifies the stream.
	transfer *Transfer
	// omitsSmallDeltas shares only the frozen files of a source with few deltas, which can be the rows of another clone. A transfer then supplies the differences.
	omitsSmallDeltas bool
	// admit is called under the shard's locks, before anything changes.
	admit func(*shard) error

	// captured has the source's files, with a reference to each until they are installed.
	captured header
	// sourceState, runs and damage are those of the source at the same time.
	sourceState wire.ShardState
	runs        []*run
	damage      []span
	// isUnverified says that the source may have more damage.
	isUnverified bool
	urgency      urgency
}

var errAlreadyApplied = errors.New("the part is already applied")

// forkPart applies the first part of a batch that has a source.
func (s *Store) forkPart(key Key, epoch uint64, part *wire.ShardPart) error {
	source := Key{part.Source.Name, key.Shard}
	if part.IsLast || len(part.Deltas) > 0 || source == key || placement.GetFamilyName(source.Name) != placement.GetFamilyName(key.Name) {
		return fmt.Errorf("%w: fork of %v into %v, expected an empty first part and another shard of the same origin", wire.StatusInvalid, source, key)
	}
	version, err := s.findPinnedVersion(source, part.Source.PinID, part.Source.MinVersion, part.Source.MaxVersion)
	if err == nil {
		err = s.forkPinnedVersion(version, key, epoch, part)
	}
	if errors.Is(err, wire.StatusPinLost) {
		// This status tells the sender that the replica cannot take the batch.
		return fmt.Errorf("%w: %w", wire.StatusOutOfSequence, err)
	} else if errors.Is(err, errAlreadyApplied) {
		return nil
	}
	return err
}

func (s *Store) forkPinnedVersion(version *pinnedVersion, key Key, epoch uint64, part *wire.ShardPart) error {
	f := &fork{
		store: s, source: GetKey(&version.state), key: key, stamp: part.Target,
		blockCount: min(version.state.BlockCount, part.BlockCount), transfer: &Transfer{store: s},
	}
	f.admit = func(shard *shard) error {
		if err := s.adoptEpoch(shard, epoch); err != nil {
			return err
		}
		isApplied, err := s.checkPartOrder(shard, part)
		if isApplied {
			return errAlreadyApplied
		}
		return err
	}
	if err := f.copyShard(); err != nil {
		return err
	}
	if err := f.restoreSavedBlocks(version); err != nil {
		return err
	}
	return f.continueStream(func(shard *shard) error {
		shard.stream = stream{id: part.StreamID, target: part.Target, nextIndex: 1, lastPartTime: time.Now(), definedEnd: shard.countSlots(f.blockCount)}
		return nil
	})
}

// copyShard gives the shard the current content of the source. It never holds the locks of both.
func (f *fork) copyShard() error {
	s := f.store
	destination, err := s.lockShard(f.key)
	if err != nil {
		return err
	}
	err = cmp.Or(f.admit(destination), s.checkUnreservedSpace(0))
	if destination.writeLock.release(); err != nil {
		return err
	}
	if err := s.foldBeforeFork(f.source); err != nil {
		return err
	}
	defer func() {
		s.releaseImage(f.key, f.captured.Image, "")
		s.removeRunFiles(f.key, f.captured.RunFiles, manifest{})
	}()
	if err := s.modifyShard(f.source, f.captureSource); err != nil {
		return fmt.Errorf("share the files of %v: %w", f.source, err)
	}
	if err := s.modifyShard(f.key, f.installFiles); err != nil {
		return err
	}
	return f.copyRuns(destination.countSlots(f.blockCount))
}

// getMaxCopiedSize returns the bytes of deltas that each fork may store again. The caller holds mutex or writeLock.
func (h *shard) getMaxCopiedSize() int64 {
	return min(max(int64(h.extent)*blockSize/copiedShareDivisor, minCopiedSize), maxCopiedSize)
}

func (s *Store) foldBeforeFork(key Key) error {
	source := s.findShard(key)
	if source == nil {
		return nil
	}
	source.mutex.RLock()
	isSmall := source.pendingSize <= source.getMaxCopiedSize()
	source.mutex.RUnlock()
	// The fork would keep replaced content, which may be that of a deleted database.
	if source.replacedSerial.Load() == 0 && isSmall {
		return nil
	}
	source.fileWaiterCount.Add(1)
	defer source.fileWaiterCount.Add(-1)
	return s.foldShard(context.Background(), source, false)
}

func (f *fork) captureSource(source *shard) error {
	s := f.store
	if err := s.resetIfInvalid(source); err != nil {
		return err
	}
	if err := s.freezeFile(source); err != nil {
		return err
	}
	state := &source.header
	source.reusableRunFile = nil
	f.sourceState, f.runs, f.captured = state.ShardState, source.runs, header{FileExtent: state.FileExtent, RunFiles: state.RunFiles}
	if f.omitsSmallDeltas {
		// A frozen window can have further blocks, but only those below FileExtent are the shard's.
		f.runs, f.sourceState.BlockCount = nil, min(state.BlockCount, source.getBlockIndex(state.FileExtent))
		if state.RunFiles[olderLevel].Size+state.RunFiles[newerLevel].Size <= source.getMaxCopiedSize() {
			f.captured.RunFiles = manifest{}
		}
	}
	if state.Image != nil {
		f.captured.Image = &image{}
	}
	for _, file := range state.Image.listFiles() {
		shared := *file
		shared.stamp = f.stamp
		f.captured.Image.files = append(f.captured.Image.files, &shared)
	}
	s.references.retainImage(f.captured.Image)
	for level := range f.captured.RunFiles {
		if shared := &f.captured.RunFiles[level]; shared.ID != 0 {
			shared.SharedName, shared.Stamp = shared.getFileName(f.source), f.stamp
			s.references.retainRunFile(shared.SharedName)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, f.isUnverified = s.unverified[source]
	f.damage, f.urgency = slices.Clone(source.damage), s.urgencies[source]
	return nil
}

// freezeFile moves the shard's own file into its image, unless that file has no window. The caller holds fileLock and writeLock.
func (s *Store) freezeFile(shard *shard) error {
	next := shard.header
	own := &frozenFile{
		name: next.getOwnFileName(shard.key), generation: next.FileGeneration, maxStamp: next.MaxWrittenLSN,
		extent: next.getOwnExtent(), windows: next.getOwnWindows(),
	}
	if own.extent == 0 {
		return nil
	}
	next.Image = &image{files: append(slices.Clone(next.Image.listFiles()), own)}
	s.references.retainImage(next.Image)
	isLogged, err := s.commitImage(shard, next)
	if !isLogged {
		s.releaseImage(shard.key, next.Image, own.name)
	}
	return err
}

// commitImage commits next, whose image has all its windows, with a new and empty shard file.
// If isLogged, the entry may be durable in spite of an error. The caller holds fileLock and writeLock.
func (s *Store) commitImage(shard *shard, next header) (isLogged bool, err error) {
	next.FileID, next.FileGeneration = s.createFileID(&shard.header), s.createGeneration()
	name := next.getOwnFileName(shard.key)
	if next.FileExtent > 0 {
		err = s.writeSmallFile(name, encodeFileHeader(s.getPath(name), fileFormatVersion, next.FileGeneration, next.FileGeneration))
	}
	if err == nil {
		err = s.writeImage(shard.key, next.Image, next.FileID)
	}
	if err == nil {
		if err = s.commitHeader(shard, next, nil, s.log.Append); !errors.Is(err, wal.ErrFull) {
			return true, err
		}
	}
	return false, errors.Join(err, s.removeFile(name))
}

func (f *fork) installFiles(shard *shard) error {
	s := f.store
	if err := f.admit(shard); err != nil {
		return err
	}
	s.dropPins(f.key)
	previous, next := shard.header, shard.header
	next.AppliedLSN, next.MaxWrittenLSN, next.BlockCount, next.FoldedSerial = 0, max(next.MaxWrittenLSN, f.stamp), 0, next.Serial
	next.FileExtent, next.RunFiles, next.Image = f.captured.FileExtent, f.captured.RunFiles, f.captured.Image
	shard.stream = stream{}
	isLogged, err := s.commitImage(shard, next)
	if isLogged {
		f.captured = header{}
	}
	if err != nil {
		return err
	}
	for _, reference := range next.RunFiles {
		// A repeated fork has retained a file that the header already had.
		if reference.ID != 0 && slices.Contains(previous.RunFiles[:], reference) {
			s.references.releaseRunFile(reference.SharedName)
		}
	}
	shard.mutex.Lock()
	shard.extent = shard.countSlots(f.blockCount)
	shard.mutex.Unlock()
	if shard.stream = f.getStream(); f.isUnverified {
		s.markUnverified(shard, next.FileExtent, f.urgency)
	}
	s.mutex.Lock()
	if shard.damage = f.damage; len(f.damage) > 0 {
		s.noteSuspectShard()
	}
	s.mutex.Unlock()
	return s.removeOwnFile(f.key, &previous)
}

// getStream returns a stream that has the priority of an owner's over repair.
func (f *fork) getStream() stream {
	return stream{transfer: f.transfer, nextIndex: 1, lastPartTime: time.Now()}
}

// continueStream calls step under the shard's writeLock, unless another write has ended the fork.
func (f *fork) continueStream(step func(*shard) error) error {
	shard, err := f.store.lockShard(f.key)
	if err != nil {
		return err
	}
	defer shard.writeLock.release()
	if shard.stream.transfer != f.transfer {
		return fmt.Errorf("%w: %v changed during a fork of %v", wire.StatusOutOfSequence, f.key, f.source)
	}
	return step(shard)
}

// writeDeltas logs deltas if they are large or isLast, and returns those that remain.
func (f *fork) writeDeltas(deltas []byte, isLast bool) ([]byte, error) {
	if len(deltas) == 0 || len(deltas) < f.store.options.PageBlockCount*blockSize && !isLast {
		return deltas, nil
	}
	if err := f.store.waitForMemory(f.key, len(deltas)); err != nil {
		return nil, err
	}
	return deltas[:0], f.continueStream(func(shard *shard) error {
		added, err := shard.parseRun(deltas, f.stamp)
		if err != nil {
			return err
		}
		if err := f.store.applyRun(shard, shard.header, added, f.blockCount, false); err != nil {
			return err
		}
		shard.stream = f.getStream()
		return nil
	})
}

// copyRuns writes one delta for each slot below end that the source's unfolded runs change.
func (f *fork) copyRuns(end slot) (err error) {
	if len(f.runs) == 0 {
		return nil
	}
	merged := new(coalescer).coalesceRuns(f.runs)
	var deltas []byte
	for _, element := range merged.index[:len(merged.index)-len(merged.findElements(end))] {
		if deltas, err = f.writeDeltas(delta.AppendBlock(deltas, merged.getBlock(element)), false); err != nil {
			return err
		}
	}
	_, err = f.writeDeltas(deltas, true)
	return err
}

// restoreSavedBlocks undoes the changes of the source between version and copyShard.
func (f *fork) restoreSavedBlocks(version *pinnedVersion) (err error) {
	s := f.store
	s.pins.mutex.Lock()
	slots := version.listSavedSlots()
	s.pins.mutex.Unlock()
	geometry := shard{key: f.key, layout: s.options.Layout}
	var content [blockSize]byte
	var deltas []byte
	count, _ := slices.BinarySearch(slots, geometry.countSlots(f.blockCount))
	for _, index := range slots[:count] {
		block := geometry.getBlockIndex(index)
		checksum, _, err := s.readSavedBlock(version, index, block, content[:])
		if err != nil {
			return err
		} else if checksum == 0 {
			return fmt.Errorf("%w: the pinned copy of block %d of %v is lost", wire.StatusPinLost, block, f.source)
		}
		if deltas, err = f.writeDeltas(delta.AppendWholeBlock(deltas, block, checksum, content[:]), false); err != nil {
			return err
		}
	}
	if _, err := f.writeDeltas(deltas, true); err != nil {
		return err
	}
	return s.checkStillPinned(version)
}
