package shardstore

import (
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// ownerStreamTimeout is how long after its last part an owner's unfinished batch has priority over repair.
const ownerStreamTimeout = 2 * time.Second

// GetRepairSignal returns a channel that becomes ready when a replica turns out to be behind or damaged.
func (s *Store) GetRepairSignal() <-chan struct{} { return s.repairSignal }

// GetState returns the durable state of a shard, which is zero for an absent one,
// and the last version that a request refused with wire.StatusShardBehind revealed.
func (s *Store) GetState(key Key) (state wire.ShardState, refusedTarget uint64) {
	if shard := s.findShard(key); shard != nil {
		return shard.getHeader().ShardState, shard.refusedTarget.Load()
	}
	return wire.ShardState{Name: key.Name, Shard: key.Shard}, 0
}

// Transfer takes a replica to a peer's version, one ChangePage after another. Any
// other write to the replica aborts it. It is not safe for concurrent use.
type Transfer struct {
	store   *Store
	request wire.ReadChanges
	// baseVersion is the replica's version at the start.
	baseVersion uint64
	// startsPass says that the next page is the first of a further pass.
	startsPass, isComplete bool
	// source is the peer's state in the first page of the pass. Blocks that the peer changes
	// later are either copied or not, so they only raise MaxWrittenLSN.
	source *wire.ShardState
	// relative, unless it is nil, is the state of the shard with whose blocks AdoptRelative has filled the replica.
	relative *wire.ShardState
	// knownDigests is the last result of listKnownDigests, which starts at firstKnownSlot.
	knownDigests   []wire.BlockDigest
	firstKnownSlot slot
	// replacingVersion is the argument of AllowReplacement, or 0.
	replacingVersion uint64
	// definedEnd is the result of extendDefinedSlots, if requiresWholeAddedBlocks.
	definedEnd               slot
	requiresWholeAddedBlocks bool
	// blockCount is the number of blocks in the pages so far.
	blockCount int
}

// StartTransfer begins a transfer at the replica's current version.
func (s *Store) StartTransfer(key Key) Receiver {
	state, _ := s.GetState(key)
	return &Transfer{store: s, baseVersion: state.AppliedLSN, request: wire.ReadChanges{Name: key.Name, Shard: key.Shard, Since: state.AppliedLSN}}
}

// RequireWholeAddedBlocks precedes the first page if the pages are a client's batch, which ApplyPage then checks as WritePart does.
func (t *Transfer) RequireWholeAddedBlocks() { t.requiresWholeAddedBlocks = true }

// GetRequest returns the request for the next page.
func (t *Transfer) GetRequest() *wire.ReadChanges {
	request := t.request
	if t.relative != nil {
		request.KnownDigests = t.listKnownDigests()
	}
	return &request
}

// IsComplete reports whether the replica has the peer's version.
func (t *Transfer) IsComplete() bool { return t.isComplete }

// ApplyPage durably applies the answer to GetRequest. It wraps wire.StatusShardAhead if the peer has nothing newer.
// The last page sets the replica's version, unless the peer's shard has shrunk since the first. The pages then lack
// the end of the first page's version, so a further pass copies the changes since that version.
func (t *Transfer) ApplyPage(page *wire.ChangePage) error {
	s := t.store
	shard, err := s.lockForPeer(Key{t.request.Name, t.request.Shard}, page, len(page.Deltas))
	if err != nil {
		return err
	}
	defer shard.writeLock.release()
	if err := t.checkPageOrder(shard, page); err != nil {
		return err
	}
	added, err := shard.parseRun(page.Deltas, page.State.MaxWrittenLSN)
	received := added
	// The marks of lost blocks precede the version, so that no one sees the version without the damage.
	if err == nil && !t.requiresWholeAddedBlocks {
		added, err = s.acceptLostBlocks(shard, added)
	}
	if added != nil && t.relative != nil {
		added, err = s.reduceToDifferences(shard, added, shard.countSlots(min(t.relative.BlockCount, t.source.BlockCount)))
	}
	if err != nil {
		return err
	}
	if err := added.adoptAges(received, page.Ages); err != nil {
		return err
	}
	if t.source == nil || t.startsPass {
		t.source, t.startsPass = new(page.State), false
	}
	isLast := page.IsLastPage && shard.countSlots(page.State.BlockCount) >= shard.countSlots(t.source.BlockCount)
	if t.requiresWholeAddedBlocks {
		if t.definedEnd, err = shard.extendDefinedSlots(t.definedEnd, added, isLast, t.source.BlockCount); err != nil {
			return err
		}
	}
	next := shard.header
	next.Epoch, next.MaxWrittenLSN = max(next.Epoch, page.State.Epoch), max(next.MaxWrittenLSN, page.State.MaxWrittenLSN)
	if isLast {
		next.AppliedLSN, next.BlockCount = t.source.AppliedLSN, t.source.BlockCount
	}
	if added != nil {
		t.blockCount += len(added.index)
	}
	if isLast && t.baseVersion > 0 && t.blockCount >= int(shard.countSlots(next.BlockCount)) {
		next.Replacement = replacementWritten
	}
	if added != nil || next != shard.header {
		if err := s.applyRun(shard, next, added, t.source.BlockCount, true); err != nil {
			return err
		}
	}
	// The relative may have been deleted before the differences shadowed its rows.
	if page.IsLastPage && t.relative != nil {
		s.requestShadowErasure(shard.key)
	}
	shard.stream, t.request.FirstBlock = stream{transfer: t}, page.NextBlock
	if t.isComplete = isLast; page.IsLastPage && !isLast {
		t.request.Since, t.request.FirstBlock, t.relative, t.startsPass = t.source.AppliedLSN, 0, nil, true
	}
	return nil
}

func (t *Transfer) checkPageOrder(shard *shard, page *wire.ChangePage) error {
	version := shard.header.AppliedLSN
	switch {
	case page.State.AppliedLSN <= version:
		return fmt.Errorf("%w: %v has version %d, and the peer %d", wire.StatusShardAhead, shard.key, version, page.State.AppliedLSN)
	case version < t.baseVersion || t.source != nil && shard.stream.transfer != t:
		return fmt.Errorf("%w: %v changed during a transfer since version %d", wire.StatusOutOfSequence, shard.key, t.baseVersion)
	case t.source != nil && page.State.AppliedLSN < t.source.AppliedLSN:
		return fmt.Errorf("%w: the peer's version of %v fell from %d to %d", wire.StatusOutOfSequence, shard.key, t.source.AppliedLSN, page.State.AppliedLSN)
	case !page.IsLastPage && page.NextBlock <= t.request.FirstBlock:
		return fmt.Errorf("%w: page from block %d continues at block %d", wire.StatusInvalid, t.request.FirstBlock, page.NextBlock)
	}
	return nil
}

// lockForPeer is lockShard for a write of blocks from page. It waits for memory unless deltaSize is 0.
func (s *Store) lockForPeer(key Key, page *wire.ChangePage, deltaSize int) (*shard, error) {
	if err := validatePeerState(key, &page.State); err != nil {
		return nil, err
	}
	if err := s.waitForMemory(key, deltaSize); err != nil {
		return nil, err
	}
	shard, err := s.lockShard(key)
	if err != nil {
		return nil, err
	}
	if err := shard.checkOwnerIsIdle(); err != nil {
		shard.writeLock.release()
		return nil, err
	}
	return shard, nil
}

func validatePeerState(key Key, state *wire.ShardState) error {
	if GetKey(state) != key || state.AppliedLSN > state.MaxWrittenLSN || state.MaxWrittenLSN > maxStamp || state.BlockCount > maxBlockCount {
		return fmt.Errorf("%w: page for %v has state %+v", wire.StatusInvalid, key, *state)
	}
	return nil
}

// checkOwnerIsIdle refuses repair during an owner's batch. The caller holds writeLock.
func (h *shard) checkOwnerIsIdle() error {
	if h.stream.nextIndex > 0 && time.Since(h.stream.lastPartTime) < ownerStreamTimeout {
		return fmt.Errorf("%w: %v is receiving version %d from its owner", wire.StatusOutOfSequence, h.key, h.header.MaxWrittenLSN)
	}
	return nil
}

// DropShard deletes a replica with its epoch, unless its version is above maxVersion.
func (s *Store) DropShard(key Key, maxVersion uint64) error {
	return s.modifyShard(key, func(shard *shard) error {
		if version := shard.header.AppliedLSN; version > maxVersion {
			return fmt.Errorf("%w: %v has version %d, above %d", wire.StatusShardAhead, key, version, maxVersion)
		}
		return s.dropShardLocked(shard)
	})
}

// DropObsoleteShard implements Interface.
func (s *Store) DropObsoleteShard(obsolete wire.ShardState, fenceDuration time.Duration) error {
	return s.modifyShard(GetKey(&obsolete), func(shard *shard) error {
		if shard.header.Epoch > obsolete.Epoch || shard.header.MaxWrittenLSN > obsolete.MaxWrittenLSN {
			return nil
		}
		s.droppedFences.addFence(shard.key, droppedFence{shard.header.Epoch, shard.fenceTime.Add(fenceDuration)})
		return s.dropShardLocked(shard)
	})
}

func (s *Store) dropShardLocked(shard *shard) error {
	key := shard.key
	s.dropPins(key)
	// The file goes first: once the drop is published, a new replica can create the same path.
	if err := s.removeOwnFile(key, &shard.header); shard.unreadableSince.Load() != nil {
		s.reportUnremovedFile(err)
	} else if err != nil {
		return fmt.Errorf("remove the file of %v: %w", key, err)
	}
	tombstone := header{ShardState: wire.ShardState{Name: key.Name, Shard: key.Shard}, IsDropped: true}
	return s.commitHeader(shard, tombstone, nil, s.log.AppendReserved)
}
