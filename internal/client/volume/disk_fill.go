package volume

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/blockcache"
	"github.com/pumice-fleetworks/picket/internal/client/blockset"
	"github.com/pumice-fleetworks/picket/internal/client/diskcache"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	// maxFillAttemptCount bounds the fetches of a block that commits or checkpoints keep overtaking.
	maxFillAttemptCount = 3
	// The delay after a refusal doubles between these.
	minOverloadDelay = 10 * time.Millisecond
	maxOverloadDelay = 2 * time.Second
	// unsavedBatchCount is the number of blocks between two flushes of a close.
	unsavedBatchCount = 256
	// warmSyncTimeout bounds the wait of WarmDiskCache for a sync, or for the files that another process still has.
	warmSyncTimeout = 30 * time.Second
)

var errNoDiskCache = errors.New("the process has no disk cache: set cache_directory and cache_size_mib in the client configuration")

type fillFunction = func(context.Context, []uint64) error

// StartFill implements diskcache.Source for an owner.
func (t *diskTier) StartFill(context.Context) (fillFunction, func(), error) {
	return t.fillBlocks, func() {}, t.volume.CheckLease()
}

// HasLease implements diskcache.Source.
func (t *diskTier) HasLease() bool { return t.volume.CheckLease() == nil }

// fillBlocks stores the blocks from the memory, or else from the nodes.
func (t *diskTier) fillBlocks(ctx context.Context, blocks []uint64) error {
	v := t.volume
	for range maxFillAttemptCount {
		blocks = slices.DeleteFunc(blocks, func(block uint64) bool { return t.isOwner && t.storeFromMemory(v.state.getKey(block)) })
		requested, isStored := blockset.Set{List: blocks}, make([]bool, len(blocks))
		for _, request := range (BlockScanner{Volume: v}).planRequests(blocks) {
			err := v.fetchWithinBudget(ctx, request, func(block uint64, content []byte) {
				t.storeLocked(block, content, true)
				isStored[requested.CountBelow(block)] = true
			})
			if err != nil {
				return fmt.Errorf("read database %q at block %d: %w", v.name, request.First, err)
			}
		}
		blocks = slices.DeleteFunc(slices.Clone(blocks), func(block uint64) bool { return isStored[requested.CountBelow(block)] })
	}
	return nil
}

// fetchWithinBudget repeats a request while the nodes refuse it for their budget of speculative reads.
func (v *Volume) fetchWithinBudget(ctx context.Context, blocks blockset.Set, receive blockVisitor) error {
	for delay := minOverloadDelay; ; delay *= 2 {
		if err := errors.Join(ctx.Err(), v.checkOpen()); err != nil {
			return err
		}
		err := v.reader.fetchBlocks(blocks, blocks.Range, fetchToDisk, receive)
		if !errors.Is(err, wire.StatusOverloaded) || delay > maxOverloadDelay || clock.Sleep(ctx, delay) != nil {
			return err
		}
	}
}

// storeFromMemory is an eviction that keeps the block, so it is right for any owner of the namespace.
func (t *diskTier) storeFromMemory(key blockcache.Key) (isFound bool) {
	return t.volume.state.cache.Inspect(key, func(content []byte) {
		t.database.StoreBlock(diskcache.View{OwnerNamespace: key.Namespace}, key.Block, content, true)
	})
}

// storeUnsavedBlocks takes at most half of the time for which a close waits.
func (t *diskTier) storeUnsavedBlocks(namespace uint64) {
	ctx, cancel := context.WithTimeout(context.Background(), diskcache.DiskTimeout/2)
	defer cancel()
	count := 0
	for block := range t.database.ListUnsavedBlocks() {
		if ctx.Err() != nil {
			return
		}
		if t.storeFromMemory(blockcache.Key{Namespace: namespace, Block: block}) {
			if count++; count%unsavedBatchCount == 0 && t.database.Flush(ctx) != nil {
				return
			}
		}
	}
}

// readerSource fills a database that the process only reads. It has a volume of its own, because the others' transactions are too short.
type readerSource struct {
	manager *Manager
	name    string
}

// HasLease implements diskcache.Source.
func (readerSource) HasLease() bool { return false }

// StartFill implements diskcache.Source.
func (s readerSource) StartFill(ctx context.Context) (fillFunction, func(), error) {
	v, err := s.manager.OpenReader(ctx, s.name)
	if err != nil {
		return nil, nil, err
	}
	closeVolume := func() { _ = v.Close(ctx) } // That of a reader cannot fail.
	if _, err = v.BeginRead(ctx); err != nil {
		return nil, closeVolume, err
	}
	finish := func() {
		v.EndRead()
		closeVolume()
	}
	return v.state.disk.fillBlocks, finish, v.state.disk.syncReader(ctx)
}

// WarmDiskCache returns when the volume is in the disk cache, as far as it fits. The result is the number of cached bytes.
func (v *Volume) WarmDiskCache(ctx context.Context) (size uint64, err error) {
	t := v.state.disk
	if t == nil {
		return 0, errNoDiskCache
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(v.ctx, cancel)()
	var blockCount uint64
	if err = t.prepareWarming(ctx); err == nil {
		blockCount, err = t.database.Warm(ctx)
	}
	if err != nil {
		return 0, fmt.Errorf("fill the disk cache with database %q: %w", v.name, err)
	}
	return min(blockCount*blockSize, t.getPosition().Size), nil
}

// prepareWarming brings the disk cache to the latest position.
func (t *diskTier) prepareWarming(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, warmSyncTimeout, diskcache.ErrUnavailable)
	defer cancel()
	if !t.isOwner && !t.database.HasOwner() {
		// The second call drops the blocks at an unproven later position, which the first has loaded.
		result := make(chan error, 1)
		go func() { result <- errors.Join(t.syncOwnReader(ctx), t.syncOwnReader(ctx)) }()
		select {
		case err := <-result:
			return err
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	for t.database.NeedsResume() && t.database.HasOwner() {
		if t.awaitSync(); t.database.NeedsResume() && clock.Sleep(ctx, resyncTimeout) != nil {
			return context.Cause(ctx)
		}
	}
	return nil
}

func (t *diskTier) syncOwnReader(ctx context.Context) (err error) {
	defer panics.Capture(&err)
	_, finish, err := readerSource{t.volume.manager, t.volume.name}.StartFill(ctx)
	if finish != nil {
		finish()
	}
	return err
}
