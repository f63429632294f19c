package shardstore

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/walwire"
	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Fence durably raises the epoch of a shard. It refuses a lower epoch.
func (s *Store) Fence(name string, index placement.ShardIndex, epoch uint64) error {
	shard, err := s.lockShard(Key{name, index})
	if err != nil {
		return err
	}
	defer shard.writeLock.release()
	return s.adoptEpoch(shard, epoch)
}

func (s *Store) adoptEpoch(shard *shard, epoch uint64) error {
	next := shard.header
	if epoch < next.Epoch {
		return fmt.Errorf("%w: %v has epoch %d, above %d", wire.StatusStaleEpoch, shard.key, next.Epoch, epoch)
	}
	if epoch == next.Epoch {
		return nil
	}
	if droppedEpoch := s.droppedFences.getEpoch(shard.key); epoch < droppedEpoch {
		return fmt.Errorf("%w: %v was dropped with epoch %d, above %d", wire.StatusStaleEpoch, shard.key, droppedEpoch, epoch)
	}
	next.Epoch, shard.fenceTime = epoch, time.Now()
	return s.commitChange(shard, next, nil)
}

// WritePart durably applies a part of an owner's batch. It does not retain part.
func (s *Store) WritePart(name string, index placement.ShardIndex, epoch uint64, part *wire.ShardPart) error {
	if part.Base > part.Target || part.Target > maxStamp || part.BlockCount > maxBlockCount || len(part.Deltas) > wire.MaxPayloadSize {
		return fmt.Errorf("%w: part of %d bytes from version %d to %d with %d blocks",
			wire.StatusInvalid, len(part.Deltas), part.Base, part.Target, part.BlockCount)
	}
	if part.Source.Name != "" && part.Index == 0 {
		return s.forkPart(Key{name, index}, epoch, part)
	}
	if err := s.waitForMemory(Key{name, index}, len(part.Deltas)); err != nil {
		return err
	}
	shard, err := s.lockShard(Key{name, index})
	if err != nil {
		return err
	}
	defer s.foldDenseRuns(shard, part)
	defer shard.writeLock.release()
	added, err := shard.parseRun(part.Deltas, part.Target)
	if err != nil {
		return err
	}
	if err := s.adoptEpoch(shard, epoch); err != nil {
		return err
	}
	if isApplied, err := s.checkPartOrder(shard, part); isApplied || err != nil {
		return err
	}
	var definedEnd slot
	if part.Index > 0 {
		definedEnd = shard.stream.definedEnd
	}
	if definedEnd, err = shard.extendDefinedSlots(definedEnd, added, part.IsLast, part.BlockCount); err != nil {
		return err
	}
	next, hadContent := shard.header, shard.countSlots(shard.header.BlockCount) > 0 || shard.replacedSerial.Load() > 0
	next.MaxWrittenLSN = part.Target
	if part.IsLast {
		next.AppliedLSN, next.BlockCount = part.Target, part.BlockCount
	}
	if part.IsLast && part.Base == 0 && hadContent {
		next.Replacement = replacementWritten
	}
	shard.delaysFlush = s.partFlushes.admitPart(shard.key.Name, part)
	defer func() { shard.delaysFlush = false }()
	if err := s.applyRun(shard, next, added, part.BlockCount, false); err != nil {
		return err
	}
	if !part.IsLast {
		shard.stream = stream{id: part.StreamID, target: part.Target, nextIndex: part.Index + 1, lastPartTime: time.Now(), definedEnd: definedEnd}
	}
	return nil
}

// checkPartOrder returns an error unless part is already applied or can be applied now.
func (s *Store) checkPartOrder(shard *shard, part *wire.ShardPart) (isApplied bool, err error) {
	state, current := &shard.header, &shard.stream
	isSameStream := current.id == part.StreamID && current.target == part.Target
	switch {
	case state.AppliedLSN >= part.Target:
		return true, nil
	case state.AppliedLSN < part.Base:
		return false, s.refuseBehind(shard, part.Base, part.Target)
	case state.MaxWrittenLSN > part.Target:
		return false, fmt.Errorf("%w: %v has begun version %d, above %d", wire.StatusShardAhead, shard.key, state.MaxWrittenLSN, part.Target)
	case isSameStream && part.Index < current.nextIndex:
		return true, nil
	case part.Index == 0 || isSameStream && part.Index == current.nextIndex:
		return false, nil
	}
	return false, fmt.Errorf("%w: %v received part %d of stream %x, expected part %d of stream %x",
		wire.StatusOutOfSequence, shard.key, part.Index, part.StreamID, current.nextIndex, current.id)
}

// refuseBehind requests repair up to target and returns the error for a request that needs minVersion.
func (s *Store) refuseBehind(shard *shard, minVersion, target uint64) error {
	if shard.refusedTarget.Swap(target) != target {
		channels.Notify(s.repairSignal)
	}
	return fmt.Errorf("%w: %v has version %d, below %d", wire.StatusShardBehind, shard.key, shard.header.AppliedLSN, minVersion)
}

// applyRun durably applies added, which may be nil, as a step toward a version
// with targetBlockCount blocks. The caller holds writeLock. It ends the current
// stream, whose blocks added may overwrite. isCopy is that of foldPlan.
func (s *Store) applyRun(shard *shard, next header, added *run, targetBlockCount uint64, isCopy bool) error {
	if added != nil {
		if err := s.checkReadable(shard); err != nil {
			return fmt.Errorf("%w: %v: %w", wire.StatusShardBehind, shard.key, err)
		}
		if shard.countSlots(targetBlockCount) > shard.countSlots(shard.header.BlockCount) || shard.header.Image != nil {
			if err := s.checkSpaceForBatch(); err != nil {
				return err
			}
		}
		shard.mutex.Lock()
		shard.extent = max(shard.extent, added.getEnd())
		shard.mutex.Unlock()
	}
	shard.stream = stream{}
	s.preservePinnedBlocks(shard, &next, added)
	// A fold holds fileLock while it waits for writeLock. The log is always a valid alternative.
	if logged, bulk := s.splitBulk(shard, added); bulk != nil && shard.fileLock.tryAcquire() {
		defer shard.fileLock.release()
		err := s.writeRuns(shard, &next, []*run{bulk}, bulk.getEnd(), foldPlan{firstLevel: levelCount, isAppend: true, isCopy: isCopy}, nil)
		switch {
		case err == nil:
			added = logged
		case errors.Is(err, errInvalidFile):
			return errors.Join(fmt.Errorf("%w: %w", wire.StatusShardBehind, err), s.resetShard(shard, err))
		case errors.Is(err, syscall.EIO) && (errors.Is(err, errTableWrite) || errors.Is(err, errUnreadableBlock)):
			// Only a fold can replace a bad table page, so all blocks go to the log.
		default:
			return err
		}
	}
	return s.commitChange(shard, next, added)
}

// splitBulk separates the blocks that can be written in place at once: those
// beyond the current version, which a torn write cannot damage, and beyond all
// deltas in memory or in run files, which would hide them, and beyond all frozen windows. bulk is nil if there are too few.
func (s *Store) splitBulk(shard *shard, added *run) (logged, bulk *run) {
	minBlockCount := s.getBulkBlockCount()
	if added == nil || len(added.index) < minBlockCount {
		return added, nil
	}
	state := &shard.header
	tail := added.findElements(max(shard.countSlots(state.BlockCount), getRunsEnd(shard.runs), state.RunFiles.getEnd(), state.Image.getEnd()))
	if len(tail) < minBlockCount {
		return added, nil
	}
	head, rest := *added, *added
	head.deltas, head.index, rest.index = added.deltas[:tail[0].offset], added.index[:len(added.index)-len(tail)], tail
	if len(head.index) == 0 {
		return nil, &rest
	}
	return &head, &rest
}

// getBulkBlockCount returns the number of appended blocks that skip the log. In a nearly full write buffer, blocks
// beyond a shard's share would soon cause a fold, which costs several times as much as their own flush.
func (s *Store) getBulkBlockCount() int {
	const minBulkBlockCount = 4
	budget := s.memoryBudget.Load()
	if s.pendingSize.Load() < budget*3/4 {
		return s.options.BulkBlockCount
	}
	return min(s.options.BulkBlockCount, max(minBulkBlockCount, int(budget/max(s.bufferedShardCount.Load(), 1)/blockSize)))
}

// commitChange is commitHeader for a change that may make a fold due.
func (s *Store) commitChange(shard *shard, next header, added *run) error {
	s.saveSuspectShards()
	hadRuns := s.pendingSize.Load() > 0
	appendEntry := s.log.Append
	if added == nil {
		appendEntry = s.log.AppendReserved
	}
	err := s.commitHeader(shard, next, added, appendEntry)
	if err == nil && added != nil {
		s.coalesceNewestRuns(shard)
	}
	if len(shard.runs) >= maxRunCount {
		s.hasManyRuns.Store(true)
	}
	// The first run starts the idle timer of runFolds.
	if s.isOverBudget() || len(shard.runs) >= maxRunCount || !hadRuns && added != nil {
		channels.Notify(s.foldSignal)
	}
	if s.getUrgentSize() > 0 {
		channels.Notify(s.urgentSignal)
	}
	if shard.needsTrim() {
		channels.Notify(s.trimSignal)
	}
	return err
}

// checkSpace returns an error if the disk is too full for a shard to grow. It ends no pin.
func (s *Store) checkSpace() error { return walwire.CheckUnreservedSpace(s.fileSystem, 0) }

// checkSpaceForBatch is checkSpace, except that commits count as a part of the space that is reserved for logs.
// Only a checkpoint frees them, so they must not keep it from completing.
func (s *Store) checkSpaceForBatch() error {
	err := s.checkSpace()
	if !wire.IsDiskFullError(err) {
		return err
	}
	s.log.ReclaimIfSpaceIsLow()
	capacity, available, spaceErr := s.fileSystem.GetSpace()
	if spaceErr == nil && s.options.GetCommitLogSize != nil && available+s.options.GetCommitLogSize() >= disk.GetReservedSpace(capacity) {
		return nil
	}
	return s.checkUnreservedSpace(0)
}
