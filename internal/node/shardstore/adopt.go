package shardstore

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// comparedWindowCount is the number of windows whose digests one request carries. The peer reads them while it delays the shard's writer.
const comparedWindowCount = 4

func (h *shard) hasBlocks() bool { return h.countSlots(h.getHeader().BlockCount) > 0 }

// AllowReplacement lets AdoptRelative discard the replica's content if that precedes version, and the peer has version or a later one.
// The caller knows that nothing needs that content.
func (t *Transfer) AllowReplacement(version uint64) { t.replacingVersion = version }

func (t *Transfer) isReplaceable(shard *shard) bool {
	return !shard.hasBlocks() || shard.getHeader().MaxWrittenLSN < t.replacingVersion
}

// CanAdoptRelative reports whether the replica is empty or replaceable, and the store has a shard that it might share files with.
func (t *Transfer) CanAdoptRelative() bool {
	key := Key{t.request.Name, t.request.Shard}
	if own := t.store.findShard(key); own != nil && !t.isReplaceable(own) {
		return false
	}
	return slices.ContainsFunc(t.store.listFamily(key), func(other *shard) bool { return other.key != key && other.hasBlocks() })
}

// AdoptRelative may precede the first page. It forks the first of the peer's relatives that the store has intact,
// if there is one. The transfer then copies only the blocks that differ, and the others stay shared.
func (t *Transfer) AdoptRelative(peer *wire.RelativeList) error {
	s, key := t.store, Key{t.request.Name, t.request.Shard}
	index := slices.IndexFunc(peer.Names, func(name string) bool {
		relative := s.findShard(Key{name, key.Shard})
		_, isDamaged := s.FindDamage(Key{name, key.Shard}, 0)
		return relative != nil && relative.hasBlocks() && !isDamaged && relative.unreadableSince.Load() == nil
	})
	if index < 0 || peer.State.AppliedLSN < t.replacingVersion {
		return nil
	}
	if err := validatePeerState(key, &peer.State); err != nil {
		return err
	}
	f := &fork{store: s, source: Key{peer.Names[index], key.Shard}, key: key, stamp: peer.State.MaxWrittenLSN, blockCount: peer.State.BlockCount, transfer: t}
	f.omitsSmallDeltas = !placement.IsOfOrigin(f.source.Name) && placement.GetDatabaseName(f.source.Name) != placement.GetDatabaseName(key.Name)
	f.admit = func(shard *shard) error {
		if !t.isReplaceable(shard) {
			return fmt.Errorf("%w: %v is no longer empty", wire.StatusOutOfSequence, key)
		}
		return cmp.Or(shard.checkOwnerIsIdle(), t.checkPageOrder(shard, &wire.ChangePage{State: peer.State, IsLastPage: true}))
	}
	if err := f.copyShard(); err != nil {
		return err
	}
	t.source, t.baseVersion, t.request.Since, t.relative = new(peer.State), 0, 0, new(f.sourceState)
	return f.continueStream(func(shard *shard) error {
		shard.stream = stream{transfer: t}
		return nil
	})
}

// readStoredWindows calls read with a window on blocks, which may be beyond the replica's BlockCount.
func (s *Store) readStoredWindows(shard *shard, blocks span, read func(*window) error) (err error) {
	shard.mutex.RLock()
	defer shard.mutex.RUnlock()
	var file *shardFile
	if shard.header.FileExtent > 0 {
		if file, err = s.openFile(shard, &shard.header, disk.OpenRandom); err != nil {
			return err
		}
		defer file.closeFile()
	}
	w := s.borrowWindow(shard, file, shard.header.MaxWrittenLSN, newOverlay(shard.runs, blocks))
	defer s.returnWindow(w)
	w.reportsDamage = false
	return read(w)
}

// visitStoredBlocks calls visit with the current content of each of the ascending slots.
func (s *Store) visitStoredBlocks(shard *shard, slots []slot, visit func(index slot, block windowBlock, content []byte) error) error {
	if len(slots) == 0 {
		return nil
	}
	return s.readStoredWindows(shard, span{slots[0], slots[len(slots)-1] + 1}, func(w *window) error {
		for count := 0; len(slots) > 0; slots = slots[count:] {
			count, _ = slices.BinarySearch(slots, getWindowSpan(slots[0], maxBlockCount).end)
			w.deltas = w.overlay.consumeDeltas(w.deltas, slots[0])
			w.loadSlots(slots[:count])
			for _, index := range slots[:count] {
				if err := visit(index, w.blocks[index-w.first], getBlockContent(w.buffer, int(index-w.first))); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// listKnownDigests returns wire.ReadChanges.KnownDigests. After an error they are unknown, and the peer sends those blocks.
// A page changes only blocks before the next request's first, so each block is read once.
func (t *Transfer) listKnownDigests() []wire.BlockDigest {
	shard := t.store.findShard(Key{t.request.Name, t.request.Shard})
	if shard == nil {
		return nil
	}
	first := shard.countSlots(t.request.FirstBlock)
	blocks := span{first, max(min(first+comparedWindowCount*windowSize, shard.countSlots(t.source.BlockCount)), first)}
	digests := make([]wire.BlockDigest, blocks.getSize())
	blocks.first += slot(copy(digests, t.knownDigests[min(int(first-t.firstKnownSlot), len(t.knownDigests)):]))
	blocks.end = max(min(blocks.end, shard.countSlots(t.relative.BlockCount)), blocks.first)
	t.knownDigests, t.firstKnownSlot = digests, first
	_ = t.store.readStoredWindows(shard, blocks, func(w *window) error {
		for next := blocks.first; next < blocks.end; next = w.end {
			w.loadTable(getWindowSpan(next, blocks.end), selectAll)
			t.store.loadContent(w, w.getBuffer())
			for index := range w.getSize() {
				digests[int(next-first)+index] = w.computeDigest(index)
			}
		}
		return nil
	})
	return digests
}

// readDifferences is ReadChanges for a request with KnownDigests.
func (s *Store) readDifferences(shard *shard, request *wire.ReadChanges) (*wire.ChangePage, error) {
	page, first := &wire.ChangePage{}, shard.countSlots(request.FirstBlock)
	compared := span{first, first + slot(min(len(request.KnownDigests), comparedWindowCount*windowSize))}
	err := s.readSnapshot(shard, compared, readByPath, func(w *window, blocks span) error {
		w.useBackgroundIO()
		next, limit := first, s.options.PageBlockCount
		for blockCount := 0; next < blocks.end && blockCount < limit; next = w.end {
			w.loadTable(getWindowSpan(next, min(blocks.end, next+slot(limit))), selectAll)
			s.loadContent(w, w.getBuffer())
			for index, known := range request.KnownDigests[next-first:][:w.getSize()] {
				w.blocks[index].isSelected = !known.IsKnown() || known != w.computeDigest(index)
			}
			addedCount, err := w.appendSelectedBlocks(page)
			if blockCount += addedCount; err != nil {
				return shard.finishShortPage(page, first, w.end, err)
			}
		}
		shard.finishPage(page, next)
		return nil
	})
	return page, err
}

// finishPage completes a page that ends before the slot next. The caller holds mutex.
func (h *shard) finishPage(page *wire.ChangePage, next slot) {
	page.State, page.NextBlock = h.header.ShardState, h.getBlockIndex(next)
	page.IsLastPage = next >= h.countSlots(page.State.BlockCount)
}

// reduceToDifferences replaces whole blocks below end by their differences from the replica's. As whole
// blocks, small changes would make a fold copy the shared windows. The caller holds writeLock.
func (s *Store) reduceToDifferences(shard *shard, added *run, end slot) (*run, error) {
	slots := make([]slot, len(added.index))
	for index, element := range added.index {
		slots[index] = element.slot
	}
	var deltas []byte
	var received [blockSize]byte
	err := s.visitStoredBlocks(shard, slots, func(index slot, stored windowBlock, content []byte) error {
		if change := added.getBlock(added.findElements(index)[0]); index >= end || stored.isLost || change.Checksum == 0 || !change.IsWhole() {
			deltas = delta.AppendBlock(deltas, change)
		} else if change.Apply(received[:]); !bytes.Equal(content, received[:]) {
			deltas = delta.AppendDifference(deltas, change.Index, change.Checksum, content, received[:])
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return shard.parseRun(deltas, added.stamp)
}
