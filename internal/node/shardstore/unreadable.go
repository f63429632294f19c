package shardstore

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// A failed system call says nothing about a file's content. It fails the operation, and never changes a file, a version or
// a checksum. Unless it reports a shortage, repair replaces the block or the replica, from a peer that has supplied it.

// errUnreadableFile reports a file that cannot be opened or identified, for another reason than a shortage.
var errUnreadableFile = errors.New("shard file is unreadable")

// errUnreadableBlock reports a block whose content or table entry a failed read has left unknown.
var errUnreadableBlock = errors.New("cannot read block")

// unreadableBlockError wraps errUnreadableBlock.
type unreadableBlockError struct {
	error
	slot slot
}

func (e unreadableBlockError) Unwrap() error { return e.error }

// errTableWrite reports a failed write of table entries, which may share a bad sector with others.
var errTableWrite = errors.New("cannot write the table")

// isShortage reports whether err concerns the resources of the process, and not a file.
func isShortage(err error) bool {
	return slices.ContainsFunc([]error{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOBUFS, syscall.EAGAIN},
		func(shortage error) bool { return errors.Is(err, shortage) })
}

// reportOpenError returns err, the failure to open or identify a file of shard. It marks the shard if the file is unreadable.
func (s *Store) reportOpenError(shard *shard, err error) error {
	if errors.Is(err, errInvalidFile) || isShortage(err) {
		return err
	}
	if shard.unreadableSince.CompareAndSwap(nil, new(time.Now())) {
		s.options.Logger.Error("shard replica has an unreadable file", "database", shard.key.Name, "shard", shard.key.Shard, "error", err)
		channels.Notify(s.repairSignal)
		s.noteSuspectShard()
	}
	return fmt.Errorf("%w: %w", errUnreadableFile, err)
}

// identifyFiles opens every file of the shard, notes a short one, and on success clears unreadableSince. The caller holds mutex.
// Without readsIndexes it checks only the size of a run file, whose indexes grow with the shard.
func (s *Store) identifyFiles(shard *shard, readsIndexes bool) error {
	if expected := shard.header; expected.FileExtent > 0 {
		if !readsIndexes && shard.unreadableSince.Load() == nil {
			if err := s.checkRunFileSizes(shard); err != nil {
				return s.reportOpenError(shard, err)
			}
			expected.RunFiles = manifest{}
		}
		file, err := s.openFile(shard, &expected, disk.OpenRandom)
		if err != nil {
			return err
		}
		defer file.closeFile()
		if err := s.noteTruncation(shard, file, min(shard.header.getOwnExtent(), shard.extent)); err != nil {
			return err
		}
		if err := s.inspectFrozenFiles(shard); err != nil {
			return err
		}
	}
	shard.unreadableSince.Store(nil)
	return nil
}

// checkReadable fails for a shard that still has an unreadable file. No fold could free the memory of its deltas.
func (s *Store) checkReadable(shard *shard) error {
	if shard.unreadableSince.Load() == nil {
		return nil
	}
	shard.mutex.RLock()
	defer shard.mutex.RUnlock()
	return s.identifyFiles(shard, true)
}

// GetUnreadableTime returns since when a file of the shard has been unreadable, or the zero time. A successful InspectFile ends that state.
func (s *Store) GetUnreadableTime(key Key) time.Time {
	if shard := s.findShard(key); shard != nil {
		if since := shard.unreadableSince.Load(); since != nil {
			return *since
		}
	}
	return time.Time{}
}

// DiscardUnreadableReplica empties a replica that has been unreadable from since until now, unless its
// version is above peerVersion. The caller has read every block of that version from a peer.
func (s *Store) DiscardUnreadableReplica(key Key, peerVersion uint64, since time.Time) error {
	return s.modifyShard(key, func(shard *shard) error {
		err := s.checkReadable(shard)
		if !errors.Is(err, errUnreadableFile) || !s.GetUnreadableTime(key).Equal(since) || shard.header.AppliedLSN > peerVersion {
			return err
		}
		return s.resetShard(shard, err)
	})
}

// markUnreadable records the result of a read that the block at index in w.blocks needs.
func (w *window) markUnreadable(index int, err error) {
	if err != nil {
		w.blocks[index].isUnreadable, w.readErr = true, err
	}
}

// reportsUnreadableBlocks reports whether repair must patch the blocks that w.readErr concerns.
func (w *window) reportsUnreadableBlocks() bool {
	return w.reportsDamage && !isShortage(w.readErr) && !errors.Is(w.readErr, errUnreadableFile)
}

// findUnreadableBlock returns the first slot whose state is unknown after loadContent, and the cause. It returns w.end and nil if there is none.
func (w *window) findUnreadableBlock() (slot, error) {
	if w.readErr != nil {
		if index := slices.IndexFunc(w.blocks[:w.getSize()], func(block windowBlock) bool { return block.isUnreadable }); index >= 0 {
			return w.first + slot(index), w.wrapReadError(w.first + slot(index))
		}
	}
	return w.end, nil
}

func (w *window) wrapReadError(index slot) error {
	return unreadableBlockError{fmt.Errorf("%w %d of %v: %w", errUnreadableBlock, w.shard.getBlockIndex(index), w.shard.key, w.readErr), index}
}

// noteFoldResult sets blockingWindow and isStalled. A full disk concerns all shards, so it stalls none.
func (s *Store) noteFoldResult(shard *shard, err error) {
	var first *slot
	if unreadable, isUnreadable := errors.AsType[unreadableBlockError](err); isUnreadable {
		first = new(unreadable.slot - unreadable.slot%windowSize)
	}
	shard.blockingWindow.Store(first)
	if isStalled := err != nil && !wire.IsDiskFullError(err); isStalled != shard.isStalled.Load() {
		shard.mutex.Lock()
		defer shard.mutex.Unlock()
		s.setStalledLocked(shard, isStalled)
	}
}

// FindBlockingDamage is FindDamage for the range without whose patch the shard cannot fold. Once
// its deltas fill the memory, every other write to the shard waits for that patch.
func (s *Store) FindBlockingDamage(key Key) (block uint64, isFound bool) {
	shard := s.findShard(key)
	if shard == nil {
		return 0, false
	}
	first := shard.blockingWindow.Load()
	if first == nil {
		return 0, false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if damageIndex, isFound := findDamage(shard, *first); isFound {
		return shard.getBlockIndex(shard.damage[damageIndex].first), true
	}
	return 0, false
}
