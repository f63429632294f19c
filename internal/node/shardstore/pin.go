package shardstore

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/quota"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// maxPinCount limits the pins of a store to about 80 MiB of memory. One identity can have 131,072 of them.
const maxPinCount = 160 << 10

// pinTable holds the temporary pins. A pin refers to no file: before a part changes
// a block, the block's content goes to the undo file, where reads at the pin find it.
type pinTable struct {
	// mutex guards the table and its versions. It is not held during I/O, and follows every lock of a shard.
	mutex sync.Mutex
	pins  map[pinKey]*pin
	// versions has those of each shard with a pin, oldest first.
	versions map[Key][]*pinnedVersion
	undo     undoFile
	// quota counts the pins by identity. It is nil before the first pin.
	quota *quota.Pool[string]
	// reclaimLock serializes ReclaimPinnedSpace. It follows every lock of a shard, and precedes mutex.
	reclaimLock ioLock
}

type pinKey struct {
	Key
	id uint64
}

type pin struct {
	version  *pinnedVersion
	timer    *time.Timer
	identity string
}

// pinnedVersion is shared by the pins between which the shard has not changed.
type pinnedVersion struct {
	state  wire.ShardState
	pinIDs map[uint64]bool
	// slotCount is the size of the shard at state.
	slotCount slot
	// savedBlocks has the blocks below slotCount that have changed before next was pinned. Later changes are saved in next and its successors.
	savedBlocks map[slot]savedBlock
	next        *pinnedVersion
}

func (v *pinnedVersion) getBounds() wire.PinnedVersion {
	return wire.PinnedVersion{AppliedLSN: v.state.AppliedLSN, MaxWrittenLSN: v.state.MaxWrittenLSN}
}

// CreatePin keeps the current version of a shard readable until timeout has passed, without any I/O. If the pin exists, it is renewed.
// A new pin counts against the quota of identity, and is refused with wire.StatusOverloaded beyond it.
func (s *Store) CreatePin(key Key, id uint64, identity string, timeout time.Duration) (wire.PinnedVersion, error) {
	shard, err := s.getReadableShard(key)
	if err != nil {
		return wire.PinnedVersion{}, err
	}
	// A part that has already saved blocks for the other pins must be published first.
	shard.writeLock.acquire()
	defer shard.writeLock.release()
	t := &s.pins
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if existing := t.pins[pinKey{key, id}]; existing != nil {
		existing.timer.Reset(timeout)
		return existing.version.getBounds(), nil
	}
	if t.pins == nil {
		t.pins, t.versions, t.quota = make(map[pinKey]*pin), make(map[Key][]*pinnedVersion), quota.NewPool[string](maxPinCount)
	}
	if count, isAcquired := t.quota.TryAcquire(identity, 1); !isAcquired {
		return wire.PinnedVersion{}, fmt.Errorf("%w: %s has %d pins on the node, which is its limit; end some read transactions", wire.StatusOverloaded, identity, count)
	}
	version := t.addVersionLocked(key, shard.header.ShardState, shard.countSlots(shard.header.BlockCount))
	version.pinIDs[id] = true
	t.pins[pinKey{key, id}] = &pin{version, time.AfterFunc(timeout, func() { s.ReleasePin(key, id) }), identity}
	return version.getBounds(), nil
}

// addVersionLocked returns the version for another pin of a shard that has state.
func (t *pinTable) addVersionLocked(key Key, state wire.ShardState, slotCount slot) *pinnedVersion {
	versions := t.versions[key]
	if count := len(versions); count > 0 && versions[count-1].state == state && len(versions[count-1].savedBlocks) == 0 {
		return versions[count-1]
	}
	version := &pinnedVersion{state: state, slotCount: slotCount, pinIDs: make(map[uint64]bool), savedBlocks: make(map[slot]savedBlock)}
	if len(versions) > 0 {
		versions[len(versions)-1].next = version
	}
	t.versions[key] = append(versions, version)
	return version
}

// RenewPin restarts the timeout of a pin. It wraps wire.StatusPinLost if there is no such pin.
func (s *Store) RenewPin(key Key, id uint64, timeout time.Duration) error {
	s.pins.mutex.Lock()
	defer s.pins.mutex.Unlock()
	renewed, err := s.pins.findPinLocked(key, id)
	if err == nil {
		renewed.timer.Reset(timeout)
	}
	return err
}

func (t *pinTable) findPinLocked(key Key, id uint64) (*pin, error) {
	if found := t.pins[pinKey{key, id}]; found != nil {
		return found, nil
	}
	return nil, fmt.Errorf("%w: %v has no pin %x", wire.StatusPinLost, key, id)
}

// ReleasePin ends a pin, if it exists.
func (s *Store) ReleasePin(key Key, id uint64) {
	s.pins.mutex.Lock()
	s.pins.removePinLocked(key, id)
	s.pins.mutex.Unlock()
	s.closeUnusedUndoFile()
}

// dropPins ends all pins of a shard, whose blocks the store can no longer preserve.
func (s *Store) dropPins(key Key) {
	t := &s.pins
	t.mutex.Lock()
	for len(t.versions[key]) > 0 {
		t.removeOldestVersionLocked(key)
	}
	t.mutex.Unlock()
	s.closeUnusedUndoFile()
}

func (t *pinTable) removeOldestVersionLocked(key Key) {
	for id := range t.versions[key][0].pinIDs {
		t.removePinLocked(key, id)
	}
}

func (s *Store) dropAllPins() {
	s.pins.mutex.Lock()
	for key := range s.pins.pins {
		s.pins.removePinLocked(key.Key, key.id)
	}
	s.pins.mutex.Unlock()
	s.closeUnusedUndoFile()
}

func (t *pinTable) removePinLocked(key Key, id uint64) {
	removed := t.pins[pinKey{key, id}]
	if removed == nil {
		return
	}
	removed.timer.Stop()
	t.quota.Release(removed.identity, 1)
	delete(t.pins, pinKey{key, id})
	if delete(removed.version.pinIDs, id); len(removed.version.pinIDs) > 0 {
		return
	}
	versions, previous := t.versions[key], &pinnedVersion{}
	position := slices.Index(versions, removed.version)
	if position > 0 {
		previous = versions[position-1]
	}
	for index, saved := range removed.version.savedBlocks {
		if previous.needsSlot(index) {
			previous.savedBlocks[index] = saved
		} else {
			t.undo.releaseBlock(saved)
		}
	}
	previous.next, removed.version.savedBlocks, removed.version.next = removed.version.next, nil, nil
	if t.versions[key] = slices.Delete(versions, position, position+1); len(t.versions[key]) == 0 {
		delete(t.versions, key)
	}
}

// IsPinned implements Interface.
func (s *Store) IsPinned(key Key) bool {
	s.pins.mutex.Lock()
	defer s.pins.mutex.Unlock()
	return len(s.pins.versions[key]) > 0
}

// ReadPinnedBlocks is ReadBlocks at a pin. It wraps wire.StatusPinLost if there is no such pin within the request's versions.
func (s *Store) ReadPinnedBlocks(request *wire.ReadPinnedBlocks) (*wire.BlockRange, error) {
	key := Key{request.Name, s.options.Layout.GetShard(request.FirstBlock)}
	version, err := s.findPinnedVersion(key, request.PinID, request.MinVersion, request.MaxVersion)
	if err != nil {
		return nil, err
	}
	// The current blocks are read first: one that has changed by then is already saved.
	result, err := s.readCurrentBlocks(key.Name, request.FirstBlock, request.BlockCount)
	if err != nil {
		return nil, err
	}
	result.AppliedLSN, result.MaxWrittenLSN = version.state.AppliedLSN, version.state.MaxWrittenLSN
	geometry := shard{key: key, layout: s.options.Layout}
	for offset := range result.Checksums {
		block, content := request.FirstBlock+uint64(offset), getBlockContent(result.Data, offset)
		if block >= version.state.BlockCount {
			result.Checksums[offset] = 0
		} else if checksum, isSaved, err := s.readSavedBlock(version, geometry.countSlots(block), block, content); err != nil {
			return nil, err
		} else if isSaved {
			result.Checksums[offset] = checksum
		}
	}
	return result, s.checkStillPinned(version)
}

func (s *Store) findPinnedVersion(key Key, id, minVersion, maxVersion uint64) (*pinnedVersion, error) {
	s.pins.mutex.Lock()
	defer s.pins.mutex.Unlock()
	found, err := s.pins.findPinLocked(key, id)
	if err != nil {
		return nil, err
	}
	if bounds := found.version.getBounds(); !bounds.IsWithin(minVersion, maxVersion) {
		return nil, fmt.Errorf("%w: pin %x of %v has versions %+v, expected %d to %d", wire.StatusPinLost, id, key, bounds, minVersion, maxVersion)
	}
	return found.version, nil
}

// checkStillPinned validates all that was read at version so far.
func (s *Store) checkStillPinned(version *pinnedVersion) error {
	s.pins.mutex.Lock()
	defer s.pins.mutex.Unlock()
	if len(version.pinIDs) == 0 {
		return fmt.Errorf("%w: version %d of %v is no longer pinned", wire.StatusPinLost, version.state.AppliedLSN, GetKey(&version.state))
	}
	return nil
}

func (s *Store) getPinCounters() []wire.Counter {
	s.pins.mutex.Lock()
	defer s.pins.mutex.Unlock()
	return []wire.Counter{
		{Name: "shard_pins", Value: uint64(len(s.pins.pins))},
		{Name: "shard_pinned_bytes", Value: uint64(s.pins.undo.countUsedPages()) * blockSize},
	}
}
