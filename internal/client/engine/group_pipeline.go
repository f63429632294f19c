package engine

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/pumice-fleetworks/picket/internal/client/blockcache"
	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/client/pagestore"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
)

// With group_commit=1 a commit becomes the head before it is durable, and is pending until then. See journal/group-commit.md.
//
//  1. The volume has the content of the commit with DurableNumber. Database.pending has the blocks of all later ones.
//  2. Only the holder of the write lock adds a pending commit. It uses a transaction of the volume only while none is pending.
//  3. A pending commit neither shrinks the database nor changes more of page 1 than its counters.
//  4. A failure discards all pending commits and starts a new generation, which ends every transaction that may have read them.

// commitGroup is a series of pending commits that one record will store. The call of its first commit sends that record.
type commitGroup struct {
	// lastNumber rises until isSealed is set. The mutex of the connectionSet guards both.
	lastNumber uint64
	isSealed   bool
	// finished is closed once the commits are durable, or err is set.
	finished chan struct{}
	err      error
}

// waitForEnd accepts a nil group. It fails only if ctx ends first.
func (g *commitGroup) waitForEnd(ctx context.Context) error {
	if g == nil {
		return nil
	}
	return waitForClose(ctx, g.finished)
}

func (d *Database) hasPendingCommits() bool {
	return d.state.DurableNumber.Load() != d.state.CommitNumber.Load()
}

// findGroup returns the group of the last pending commit up to maxNumber, or nil.
func (d *Database) findGroup(maxNumber uint64) (group *commitGroup) {
	d.connections.mutex.Lock()
	defer d.connections.mutex.Unlock()
	previousNumber := d.state.DurableNumber.Load()
	for _, candidate := range d.groups {
		if previousNumber < maxNumber {
			group, previousNumber = candidate, candidate.lastNumber
		}
	}
	return group
}

func (d *Database) getPendingKey(blockIndex uint32) blockcache.Key {
	return blockcache.Key{Namespace: d.state.PendingNamespace.Load(), Block: uint64(blockIndex)}
}

func (d *Database) getCache() *blockcache.Cache {
	cache, _ := d.key.manager.GetCache() // A volume has been opened.
	return cache
}

// addPendingCommit publishes head, which blocks turn the previous one into. If isFirst, the caller must call sendGroup.
func (f *file) addPendingCommit(head engineabi.Snapshot, blocks []pagestore.Block) (group *commitGroup, isFirst bool, err error) {
	d := f.database
	d.connections.mutex.Lock()
	defer d.connections.mutex.Unlock()
	if f.isInterrupted() {
		return nil, false, errInterrupted
	}
	if err := d.pending.AddCommit(d.state.CommitNumber.Load()+1, blocks); err != nil {
		return nil, false, err
	}
	if d.state.PendingNamespace.Load() == 0 {
		d.state.PendingNamespace.Store(d.key.manager.CreateNamespace())
	}
	cache := d.getCache()
	for _, block := range blocks {
		cache.Put(d.getPendingKey(block.Index), block.Content, blockcache.UsedOnce)
	}
	if isFirst = len(d.groups) == 0 || d.groups[len(d.groups)-1].isSealed; isFirst {
		d.groups = append(d.groups, &commitGroup{finished: make(chan struct{})})
	}
	group = d.groups[len(d.groups)-1]
	group.lastNumber = d.publishHeadLocked(head).CommitNumber
	return group, isFirst, nil
}

// sendGroup stores group, whose first commit has firstNumber, once the previous group has finished.
func (d *Database) sendGroup(group *commitGroup, firstNumber uint64) {
	_ = d.findGroup(firstNumber - 1).waitForEnd(context.Background()) // A failure has finished this group too.
	d.commitMutex.Lock()
	defer d.commitMutex.Unlock()
	if d.sealGroup(group) {
		d.finishFirstGroup(d.storePendingCommitsLocked(group.lastNumber))
	}
}

func (d *Database) sealGroup(group *commitGroup) (isPending bool) {
	d.connections.mutex.Lock()
	defer d.connections.mutex.Unlock()
	group.isSealed = true
	return group.err == nil
}

// storePendingCommitsLocked requires commitMutex.
func (d *Database) storePendingCommitsLocked(lastNumber uint64) (err error) {
	defer panics.Recover(func(cause error) {
		err = fmt.Errorf("%w: %w", quorum.ErrFailed, cause)
		d.setFailure(err)
	})
	transaction, size := d.volume.Begin(), d.state.Heads[lastNumber%engineabi.HeadCount].Size
	defer transaction.Rollback()
	scratch := pagePool.Get().(*[engineabi.MaxPageSize]byte)
	defer pagePool.Put(scratch)
	for _, blockIndex := range d.pending.ListBlocks(lastNumber) {
		offset := int64(blockIndex) * engineabi.BlockSize
		content := scratch[:min(engineabi.BlockSize, size-offset)]
		if _, err := d.pending.ReadBytes(lastNumber, content, offset); err != nil {
			return err
		}
		if _, err := transaction.WriteAt(content, offset); err != nil {
			return err
		}
	}
	return d.commitLocked(transaction)
}

// finishFirstGroup publishes the outcome of the sealed group. An error finishes the other one too. The caller holds commitMutex.
func (d *Database) finishFirstGroup(err error) {
	d.connections.mutex.Lock()
	defer d.connections.mutex.Unlock()
	finishedGroups := d.groups[:1]
	if err != nil {
		finishedGroups = d.groups
		if !errors.Is(err, quorum.ErrUnknownOutcome) { // That error has started a generation already.
			d.state.Status.Add(engineabi.StatusGenerationUnit)
		}
	}
	lastNumber, cache := finishedGroups[len(finishedGroups)-1].lastNumber, d.getCache()
	for _, blockIndex := range d.pending.ListBlocks(lastNumber) {
		if d.pending.FindCommit(math.MaxUint64, blockIndex) <= lastNumber {
			cache.Remove(d.getPendingKey(blockIndex))
		}
	}
	d.pending.DropCommits(lastNumber)
	if d.groups = d.groups[len(finishedGroups):]; err == nil {
		d.state.DurableNumber.Store(lastNumber)
	} else {
		d.publishEmptyWALLocked() // No number is reused, so every connection in WAL mode discards its page cache.
	}
	for _, group := range finishedGroups {
		group.err = err
		close(group.finished)
	}
	d.dropUnusedVersionsLocked()
	if len(d.groups) == 0 {
		d.grantLocksLocked(nil)
	}
}
