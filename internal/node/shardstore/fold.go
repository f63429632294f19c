package shardstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"

	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// errNotRetained reports a fold that must be repeated for the deltas that it meant to retain.
var errNotRetained = errors.New("cannot retain deltas")

// foldShard moves the shard's runs into its files, trims the files, and rewrites
// the header at the end of the log. Parts and reads continue meanwhile.
//
// A fold that only has to free memory or log space is incremental: it may retain small deltas in the log, and leave several runs and gaps in a run file.
func (s *Store) foldShard(ctx context.Context, shard *shard, isIncremental bool) (err error) {
	pace := &pacer{ctx: ctx, store: s, shard: shard}
	if err := pace.waitForPause(); err != nil {
		return err
	}
	shard.fileLock.acquire()
	defer shard.fileLock.release()
	defer func() { s.noteFoldResult(shard, err) }()
	if err = s.foldWithFallbacks(shard, pace, isIncremental); !errors.Is(err, errEqualChecksum) {
		return err
	}
	shard.writeLock.acquire()
	err = s.freezeFile(shard)
	if shard.writeLock.release(); err != nil {
		return err
	}
	return s.foldWithFallbacks(shard, pace, isIncremental)
}

// foldWithFallbacks repeats a failed fold in another mode if that can help. The caller holds fileLock.
func (s *Store) foldWithFallbacks(shard *shard, pace *pacer, isIncremental bool) error {
	mode, fullDiskMode := s.options.FoldMode, FoldInPlace
	if state := shard.getHeader(); state.Image != nil && state.FileExtent > windowSize && mode != FoldInPlace {
		// One small delta would otherwise copy a whole frozen window.
		mode, fullDiskMode = FoldToRunFiles, FoldToRunFiles
	}
	if shard.replacedSerial.Load() > 0 {
		mode = FoldInPlace
	}
	if s.checkSpace() != nil {
		mode = fullDiskMode
	}
	err := s.foldShardLocked(shard, pace, mode, isIncremental)
	if errors.Is(err, errGapTooSmall) {
		err = s.foldShardLocked(shard, pace, mode, isIncremental)
	}
	if errors.Is(err, errUnreadableBlock) && !isShortage(err) && (mode != FoldInPlace || isIncremental) {
		// A patch replaces a bad sector only if the fold writes it. This attempt omits no delta of a window that it writes.
		if mode != FoldInPlace {
			mode = foldAllRunFiles
		}
		err = s.foldShardLocked(shard, pace, mode, false)
	}
	if errors.Is(err, errNotRetained) || mode != fullDiskMode && errors.Is(err, wire.StatusDiskFull) {
		return s.foldShardLocked(shard, pace, fullDiskMode, false)
	}
	return err
}

func (s *Store) foldShardLocked(shard *shard, pace *pacer, mode FoldMode, isIncremental bool) error {
	shard.mutex.RLock()
	folded, runs, extent := shard.header, shard.runs, shard.extent
	shard.mutex.RUnlock()
	if folded.IsDropped {
		return nil
	}
	// This fold may overwrite the runs that the previous one has replaced.
	if err := s.log.WaitDurable(shard.foldSequence); err != nil {
		return err
	}
	plan := shard.selectPlan(mode, &folded, runs, extent, isIncremental)
	shard.reusableRunFile = nil
	shard.readCount.Store(0)
	var retained slotSet
	if isIncremental && plan.firstLevel == levelCount {
		retained = selectRetainedSlots(runs, min(extent, folded.FileExtent))
		runs = excludeSlots(runs, retained)
	}
	err := s.writeRuns(shard, &folded, runs, extent, plan, pace)
	// Truncating first lets the log use the space. A removal must wait, or a crash would leave a missing file.
	if err == nil && extent < folded.FileExtent {
		err = s.truncateFile(shard, &folded, extent)
	}
	err = s.finishImage(shard, &folded, extent, err)

	shard.writeLock.acquire()
	defer shard.writeLock.release()
	if err != nil {
		s.discardFold(shard, &folded)
		if errors.Is(err, errInvalidFile) {
			return s.resetShard(shard, err)
		}
		return err
	}
	next := shard.header
	next.RunFiles, next.FileID, next.Image = folded.RunFiles, folded.FileID, folded.Image
	next.FoldedSerial, next.FileGeneration, next.FileExtent = folded.Serial, folded.FileGeneration, min(folded.FileExtent, extent)
	if len(retained) > 0 {
		err = s.commitRetainedSlots(shard, next, retained)
	} else {
		next.FoldedVersion = folded.AppliedLSN
		err = s.commitFold(shard, next)
	}
	// After any other error the entry may be durable.
	if errors.Is(err, wal.ErrFull) {
		s.discardFold(shard, &folded)
	}
	if err != nil {
		return err
	}
	if newer := next.RunFiles[newerLevel]; plan.writesRunFile {
		shard.reusableRunFile = shard.findRunFileIndex(newerLevel, newer)
	}
	s.counters.folds.Add(1)
	if extent == 0 && folded.FileExtent > 0 {
		return s.removeOwnFile(shard.key, &folded)
	}
	return nil
}

// commitFold is commitHeader for the end of a fold. If that has changed only the runs of the newer file, it
// leaves the entry to the next flush of the log: a restart without the entry finds all previous runs and parts.
func (s *Store) commitFold(shard *shard, next header) error {
	expected := shard.header
	expected.FoldedSerial, expected.FoldedVersion = next.FoldedSerial, next.FoldedVersion
	previous, newer := expected.RunFiles[newerLevel], next.RunFiles[newerLevel]
	if expected.RunFiles[newerLevel] = newer; next != expected || newer == previous || !newer.isSameUse(previous) {
		return s.commitHeader(shard, next, nil, s.log.AppendCopy)
	}
	return s.commitHeader(shard, next, nil, func(encoding []byte) (location wal.Location, _ wal.Sequence, err error) {
		location, shard.foldSequence, err = s.log.AppendCopy(encoding)
		return location, 0, err
	})
}

// finishImage cuts folded.Image off at extent, and retains and writes it if it is new. It returns foldErr unless that is nil.
func (s *Store) finishImage(shard *shard, folded *header, extent slot, foldErr error) error {
	current := shard.getHeader()
	if current.Image == nil {
		return foldErr
	}
	if folded.Image = folded.Image.keepWindows(getWindowsBelow(extent)); folded.Image == current.Image {
		return foldErr
	}
	if s.references.retainImage(folded.Image); foldErr != nil {
		return foldErr
	}
	return s.writeImage(shard.key, folded.Image, s.createFileID(&current))
}

// discardFold removes the new files of a fold that the log does not have. The caller holds writeLock.
func (s *Store) discardFold(shard *shard, folded *header) {
	s.removeRunFiles(shard.key, folded.RunFiles, shard.header.RunFiles)
	if folded.Image != shard.header.Image {
		s.releaseImage(shard.key, folded.Image, "")
	}
}

// commitRetainedSlots ends a fold with one entry, which both drops the folded runs and adds the
// retained deltas. FoldedVersion stays, because the file alone lacks those.
func (s *Store) commitRetainedSlots(shard *shard, next header, retained slotSet) error {
	added, err := shard.mergeRetainedSlots(retained)
	if err == nil {
		err = s.commitHeader(shard, next, added, s.log.Append)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errNotRetained, err)
	}
	return nil
}

// writeRuns durably writes the blocks of runs below end into the shard's files,
// and records their new state in state. The caller holds fileLock. Repeating
// an interrupted call is safe, because deltas hold final bytes. pace may be nil unless plan writes a run file.
func (s *Store) writeRuns(shard *shard, state *header, runs []*run, end slot, plan foldPlan, pace *pacer) error {
	deltas := newOverlay(runs, span{0, end})
	if end == 0 {
		state.RunFiles = manifest{}
	}
	if len(deltas) == 0 && (plan.firstLevel == levelCount || state.RunFiles.isEmpty()) {
		return nil
	}
	isNew := state.FileExtent == 0
	var file *shardFile
	var err error
	if isNew {
		file, err = s.createOwnFile(shard.key, state)
	} else {
		file, err = s.openFoldedFiles(shard, *state, plan)
	}
	if err != nil {
		return fmt.Errorf("open the file of %v: %w", shard.key, wrapDiskError(err))
	}
	defer file.closeFile()
	if err := s.noteTruncation(shard, file, min(state.getOwnExtent(), end)); err != nil {
		return err
	}
	s.saveSuspectShards() // The write can extend a truncated file.
	buffer := s.borrowWindow(shard, file, state.MaxWrittenLSN, deltas)
	defer s.returnWindow(buffer)
	if err := s.executePlan(buffer, state, end, plan, pace); err != nil {
		// The header does not account for the blocks beyond FileExtent, so nothing else would free them.
		if err = errors.Join(wrapDiskError(err), file.trimSlots(state.FileExtent)); isNew {
			err = errors.Join(err, s.removeOwnFile(shard.key, state))
		}
		return fmt.Errorf("write the file of %v: %w", shard.key, err)
	}
	if isNew {
		if err := s.checkFlush(s.fileSystem.SyncDirectory(s.fileDirectory)); err != nil {
			return err
		}
	}
	state.FileGeneration = file.generation
	if state.Image != nil {
		state.Image = state.Image.keepWindows(new(big.Int).Not(&buffer.copiedWindows))
	}
	state.FileExtent = max(state.FileExtent, min(getRunsEnd(runs), end))
	return nil
}

// openFoldedFiles is openFile with run files whose reads bypass the page cache, since a merge reads them once.
func (s *Store) openFoldedFiles(shard *shard, state header, plan foldPlan) (*shardFile, error) {
	references := state.RunFiles
	state.RunFiles = manifest{}
	file, err := s.openFile(shard, &state, disk.OpenRandom)
	if err != nil {
		return nil, err
	}
	for level, reference := range references {
		// A fold needs only the index of a file whose runs all stay.
		index := shard.findRunFileIndex(level, reference)
		isKept := level < plan.firstLevel || level == newerLevel && plan.keptRunCount == len(index.listRuns())
		if reference.ID == 0 || plan.isAppend || isKept && index != nil {
			file.runFiles[level].index = index
			continue
		}
		if file.runFiles[level], err = s.openRunFile(shard, level, reference, disk.OpenUnbuffered); err != nil {
			file.closeFile()
			return nil, s.reportOpenError(shard, err)
		}
	}
	return file, nil
}

// createOwnFile creates the shard file of state, and may change its FileID.
func (s *Store) createOwnFile(key Key, state *header) (*shardFile, error) {
	// The choice is repeatable, so that the next attempt replaces what a failed one has left.
	for s.references.isFrozen(state.getOwnFileName(key)) {
		state.FileID++
	}
	file, err := s.createFile(s.getPath(state.getOwnFileName(key)), state.FileGeneration)
	if err == nil || isShortage(err) || wire.IsDiskFullError(err) {
		return file, err
	}
	// The name may belong to a damaged inode that has refused its removal.
	state.FileID = s.createFileID(state)
	return s.createFile(s.getPath(state.getOwnFileName(key)), state.FileGeneration)
}

// executePlan writes the deltas of w below end, and replaces the files of plan in state.RunFiles.
func (s *Store) executePlan(w *window, state *header, end slot, plan foldPlan, pace *pacer) error {
	keptRuns := plan.listKeptRuns(w.file)
	w.excludeOldestRuns(len(keptRuns))
	// An owner's appended blocks stay in the page cache, because an import is often read at once.
	w.writesWholeTables, w.bypassesPageCache = !plan.isAppend, !plan.isAppend
	if plan.isCopy {
		w.useBackgroundIO()
	}
	for position := range w.runReaders {
		w.runReaders[position].minReadSize = sequentialIOSize
	}
	if !plan.writesRunFile {
		clear(state.RunFiles[plan.firstLevel:])
		return s.writeWindows(w, end, nil, pace)
	}
	m := s.mergers.Get().(*merger)
	defer s.returnMerger(m)
	m.output.startRun(state, plan, pace)
	for position := range w.runReaders {
		w.runReaders[position].cache = m.output.cache
	}
	m.fileExtent, m.keptRuns, m.writesWholeWindows = state.FileExtent, keptRuns, plan.writesWholeWindows
	// The incomplete reference lets the caller remove a new file after a failure.
	state.RunFiles[plan.getOutputLevel()] = m.output.result.reference
	if err := s.writeWindows(w, end, m, pace); err != nil {
		return err
	}
	index, err := m.output.finishRun()
	if err != nil {
		return err
	}
	if clear(state.RunFiles[plan.firstLevel:]); index != nil {
		state.RunFiles[plan.getOutputLevel()] = index.reference
		w.shard.unpublishedRunIndex.Store(index)
	}
	return nil
}

// writeWindows writes every block below end with a delta that m does not take, and then a new generation. m may be nil.
func (s *Store) writeWindows(w *window, end slot, m *merger, pace *pacer) error {
	isModified, progress := false, s.trackFold(w.overlay)
	defer progress.setProgress(0, end)
	for next := w.findNextSlot(0); next < end; next = w.findNextSlot(w.end) {
		if progress.setProgress(next, end); w.file.findFrozenFile(next) != nil {
			next -= next % windowSize
		}
		w.loadOverlay(getWindowSpan(next, end))
		w.loadRunFiles()
		if m != nil {
			if err := m.divertDeltas(w); err != nil {
				return err
			}
		}
		if len(w.deltas) == 0 {
			continue
		}
		isModified = true
		err := s.writeWindow(w, pace)
		if errors.Is(err, errUnreadableBlock) && m != nil && s.isOverBudget() {
			err = m.divertBlockedWindow(w, err)
		}
		if err != nil {
			return err
		}
	}
	if !isModified {
		return nil
	}
	base := w.file.generation
	w.file.generation = s.createGeneration()
	w.shard.mutex.Lock() // A reader must not see half of the header.
	_, err := w.file.WriteAt(encodeFileHeader(w.file.path, fileFormatVersion, w.file.generation, base), 0)
	w.shard.mutex.Unlock()
	if err != nil {
		return err
	}
	s.counters.fileWrittenBytes.Add(blockSize)
	if pace != nil {
		return pace.flushBurst(w.file)
	}
	return s.checkFlush(w.file.Sync())
}

// writeWindow writes the blocks with a delta in w.deltas.
func (s *Store) writeWindow(w *window, pace *pacer) error {
	if w.writesWholeTables {
		w.first -= w.first % windowSize
	}
	w.selectBlocks(func(block *windowBlock) bool { return block.isOverlaid })
	if w.frozen == nil {
		w.addPadding()
	} else if err := w.prepareCopy(pace); err != nil {
		return err
	}
	s.loadContent(w, w.getBuffer())
	if _, err := w.findUnreadableBlock(); err != nil {
		return err
	}
	if w.frozen == nil && w.writesWholeTables && w.hasCollision() && s.checkSpace() == nil {
		return errEqualChecksum
	}
	w.shard.tableStamps.raiseBound(w.first, cmp.Or(w.findMaxStamp(), w.begun))
	return w.storeContent(func(data []byte, offset int64) error {
		if err := pace.admitWrite(w.file, len(data)); err != nil {
			return err
		}
		s.counters.fileWrittenBytes.Add(uint64(max(len(data), blockSize)))
		return w.writeRange(data, offset)
	})
}

// checkFlush reports a failed flush as fatal: the kernel may have dropped the dirty pages.
func (s *Store) checkFlush(err error) error {
	if s.noteFileWrite(); err != nil {
		err = fmt.Errorf("flush in %q: %w", s.fileDirectory, err)
		s.options.OnFatalError(err)
	}
	return err
}

// truncateFile is durable, because nothing trims the file again once the header has the new extent.
func (s *Store) truncateFile(shard *shard, state *header, extent slot) error {
	file, err := s.openFile(shard, state, 0)
	if err != nil {
		return err
	}
	defer file.closeFile()
	if err := file.trimSlots(extent); err != nil {
		return err
	}
	return s.checkFlush(file.Sync())
}
