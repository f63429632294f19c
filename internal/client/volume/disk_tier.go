package volume

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/blockset"
	"github.com/pumice-fleetworks/picket/internal/client/diskcache"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	// Misses wait for a volume's first sync for up to diskcache.DiskTimeout, and for a reader's later ones for resyncTimeout.
	resyncTimeout = 50 * time.Millisecond
	// maxDiskCachedCommitCount is the most blocks of a commit that go to the disk cache if the memory does not take them. Fills fetch those of a larger one.
	maxDiskCachedCommitCount = 16384
	// maxSyncDelay bounds the time between two syncs that fail.
	maxSyncDelay = 8 * time.Second
)

// diskTier connects a volume to its blocks in the disk cache. Its methods do nothing for nil.
//
// A sync loads the stored index and brings it to the volume's position. After that an owner reports each record. A reader does so at
// each BeginRead, and needs another sync if a checkpoint has trimmed the records. A sync starts at a miss.
type diskTier struct {
	volume   *Volume
	database *diskcache.Database
	isOwner  bool

	// committedState.mutex guards these. From isDetached on, the namespace can belong to the next owner.
	isDetached bool
	// view is that of a reader's transaction. It is zero until the disk cache has reached its position.
	view diskcache.View
	// earlierPosition is the one that the disk cache had before the transaction began.
	earlierPosition Position

	// mutex is a leaf.
	mutex sync.Mutex
	// running is nil except during a sync.
	running *diskSync
	// retryDelay is 0 unless the last sync has failed.
	retryDelay time.Duration
	retryTime  time.Time
	hasSynced  bool
	// needsSync is a reader's.
	needsSync bool
}

type diskSync struct {
	finished chan struct{}
	deadline time.Time
}

// attachDiskCache precedes every use of the volume's blocks.
func (v *Volume) attachDiskCache(isOwner bool) {
	if v.manager.diskCache == nil {
		return
	}
	t := &diskTier{volume: v, database: v.manager.diskCache.AcquireDatabase(v.name), isOwner: isOwner}
	if v.state.disk = t; isOwner {
		t.database.AttachOwner(v.state.namespace.Load(), t)
		t.startSync()
	}
}

// detach follows the last change of a closed volume. An owner first stores the changed blocks that only the memory has.
func (t *diskTier) detach() {
	if t == nil {
		return
	}
	cache, state := t.volume.manager.diskCache, &t.volume.state
	if t.isOwner {
		state.mutex.Lock()
		namespace := state.namespace.Load()
		t.isDetached = true
		state.mutex.Unlock()
		if cache.IsPersistent() {
			cache.AwaitDisk(func() { t.storeUnsavedBlocks(namespace) })
		}
		t.database.DetachOwner(namespace)
	}
	cache.AwaitDisk(t.database.Release)
}

// followRecordLocked follows the changes of the block cache and of the memtable.
func (t *diskTier) followRecordLocked() {
	if t != nil && t.isOwner && !t.isDetached {
		t.database.SetPosition(t.volume.state.namespace.Load(), t.volume.state.memtable.getPosition())
	}
}

func (t *diskTier) replaceNamespaceLocked(previous, namespace uint64) {
	if t != nil && t.isOwner && !t.isDetached {
		t.database.ReplaceNamespace(previous, namespace)
	}
}

// finishDropLocked ends DropCache.
func (t *diskTier) finishDropLocked() {
	if t.followRecordLocked(); t != nil && !t.isOwner {
		t.database.DropBlocks()
	}
}

func (t *diskTier) getViewLocked() diskcache.View {
	state := &t.volume.state
	switch {
	case t.isOwner:
		return diskcache.View{OwnerNamespace: state.namespace.Load()}
	case state.cachedVersion == nil:
		return diskcache.View{}
	}
	// The view of a transaction outlasts the recent positions of the disk cache.
	position := state.memtable.getPosition()
	if view, isFound := t.database.FindView(position); isFound || !t.view.IsAt(position) {
		t.view = view
	}
	return t.view
}

// storeLocked takes the content that block has at the memtable's head.
func (t *diskTier) storeLocked(block uint64, content []byte, isFlushedByCaller bool) {
	if t != nil {
		t.database.StoreBlock(t.getViewLocked(), block, content, isFlushedByCaller)
	}
}

func (t *diskTier) getPosition() (position Position) {
	if t != nil {
		position, _ = t.database.GetPosition()
	}
	return position
}

// beginRead takes the result of getPosition before BeginRead, which therefore is not ahead of log.
func (t *diskTier) beginRead(earlier Position, log *quorum.Recovery) {
	if t == nil {
		return
	}
	state := &t.volume.state
	state.mutex.Lock()
	defer state.mutex.Unlock()
	position, hasOwner := state.memtable.getPosition(), t.database.HasOwner()
	if !hasOwner && earlier != position {
		if changes := listLoggedChanges(earlier, log); changes != nil && state.memtable.ownerships.ProvesPosition(earlier) {
			t.database.Advance(earlier, position, changes)
		}
	}
	t.database.SetReaderSource(readerSource{t.volume.manager, t.volume.name})
	t.earlierPosition, t.view = earlier, diskcache.View{}
	isBehind := t.getViewLocked() == diskcache.View{}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.needsSync = !hasOwner && (isBehind || t.database.NeedsLoad())
}

// listLoggedChanges returns nil unless log has all records after since, and their blocks.
func listLoggedChanges(since Position, log *quorum.Recovery) diskcache.Changes {
	if _, isInLog := log.FindPosition(since.LSN); !isInLog {
		return nil
	}
	var blocks []uint64
	for _, record := range log.Records[since.LSN-log.Checkpoint.LSN:] {
		if wire.GetRecordKind(record.Payload) == wire.RecordEmpty {
			continue
		}
		changes, err := decodeDeltas(record.Payload, nil)
		if err != nil {
			return nil
		}
		for _, changed := range changes {
			blocks = append(blocks, changed.Index)
		}
	}
	return func(yield func(blockset.Range) bool) {
		for _, block := range blocks {
			if !yield(blockset.Range{First: block, End: block + 1}) {
				return
			}
		}
	}
}

// startSync starts a sync if one is needed and due. It returns a running one for which a miss should wait, or nil.
func (t *diskTier) startSync() *diskSync {
	if t == nil || t.isOwner && !t.database.NeedsResume() {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	if t.running == nil && (t.isOwner || t.needsSync) && !now.Before(t.retryTime) {
		t.running, t.needsSync = &diskSync{make(chan struct{}), now}, false
		if t.retryDelay == 0 && !t.volume.manager.diskCache.IsHung() {
			if t.running.deadline = now.Add(diskcache.DiskTimeout); t.hasSynced {
				t.running.deadline = now.Add(resyncTimeout)
			}
		}
		go t.runSync()
	}
	if t.running == nil || !now.Before(t.running.deadline) {
		return nil
	}
	return t.running
}

// awaitSync saves a miss from fetching what the disk is about to offer.
func (t *diskTier) awaitSync() {
	if running := t.startSync(); running != nil {
		select {
		case <-running.finished:
		case <-time.After(time.Until(running.deadline)):
		}
	}
}

func (t *diskTier) runSync() {
	err := errSyncFailed
	defer func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.hasSynced = true; err == nil {
			t.retryDelay = 0
		} else {
			t.retryDelay = min(max(2*t.retryDelay, diskcache.LockRetryInterval), maxSyncDelay)
		}
		if t.retryTime = time.Now().Add(t.retryDelay); t.isOwner { // It needs another sync only if it has failed to create its file.
			t.retryTime = time.Now().Add(max(t.retryDelay, diskcache.LockRetryInterval))
		}
		close(t.running.finished)
		t.running = nil
	}()
	defer panics.Recover(func(err error) {
		t.volume.manager.logger.Error("cannot use the disk cache", "database", t.volume.name, "error", err)
	})
	if t.isOwner {
		err = t.syncOwner(t.volume.ctx)
	} else {
		err = t.syncReader(t.volume.ctx)
	}
}

var errSyncFailed = errors.New("the disk cache has not reached the volume's position")

func (t *diskTier) syncOwner(ctx context.Context) error {
	state := &t.volume.state
	if !t.database.Load(ctx, state.namespace.Load()) {
		return diskcache.ErrUnavailable
	}
	// Each record from here on invalidates its blocks, and the search covers the earlier ones.
	since, changes, _, err := t.findChanges(ctx)
	if err != nil {
		return err
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if t.volume.isClosed.Load() || !t.database.ResumeOwner(state.namespace.Load(), since, state.memtable.getPosition(), changes) {
		return errSyncFailed
	}
	return nil
}

func (t *diskTier) syncReader(ctx context.Context) error {
	if t.database.NeedsLoad() {
		t.database.Load(ctx, 0)
	}
	state := &t.volume.state
	state.mutex.Lock()
	earlier, start := t.earlierPosition, state.memtable.getPosition()
	state.mutex.Unlock()
	since, changes, position, err := t.findChanges(ctx)
	// The missing proof drops the blocks only if the disk cache cannot just be ahead of the transaction.
	if err == nil && (changes != nil || t.volume.GetPosition() == start && (since == earlier || since.LSN < start.LSN)) {
		t.database.Advance(since, position, changes)
	}
	return err
}

// findChanges compares the position of the disk cache with that of the volume. changes is nil if all blocks must go.
func (t *diskTier) findChanges(ctx context.Context) (since Position, changes diskcache.Changes, position Position, err error) {
	since, hasBlocks := t.database.GetPosition()
	if position = t.volume.GetPosition(); since == position {
		return since, func(func(blockset.Range) bool) {}, position, nil
	} else if !hasBlocks {
		return since, nil, position, nil
	}
	changed, err := t.volume.FindChangedBlocks(ctx, since)
	if errors.Is(err, ErrUnproven) {
		return since, nil, position, nil
	} else if err != nil {
		return since, nil, position, err
	}
	return since, changed.ListRanges(), changed.Position, nil
}

// IsPositionObsolete reports whether the database called name is known to be deleted, or to have no proof of position any more.
func IsPositionObsolete(ctx context.Context, client *quorum.Client, name string, position Position) bool {
	state, err := client.DescribeDatabase(ctx, name)
	return errors.Is(err, quorum.ErrNotFound) || err == nil && state.Checkpoint.LSN >= position.LSN && !state.Checkpoint.ListOwnerships().ProvesPosition(position)
}
