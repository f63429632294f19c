package diskcache

import (
	"iter"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/blockcache"
	"github.com/pumice-fleetworks/picket/internal/client/blockset"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Position names the content of a database.
type Position = wire.ContentPosition

// View is the content that a caller reads or stores: the latest one of the owner with that namespace of the block cache, or a result of FindView.
type View struct {
	OwnerNamespace uint64
	lineage        uint64
	position       Position
}

// IsAt reports whether v is a reader's view at position.
func (v View) IsAt(position Position) bool { return v.position == position }

// recentPositionCount is the number of commits by which a reader's first lookup can follow its start.
const recentPositionCount = 32

// Changes lists at least the blocks that differ between two positions. nil means all.
type Changes = iter.Seq[blockset.Range]

// Database is the index of one database's cached blocks. Its owner in this process moves the position, and without one its readers do.
// Only the methods with a context access the disk.
type Database struct {
	cache *Cache
	name  string
	// Cache.mutex guards userCount, and releaseTime, which is that of the last Release.
	userCount   int
	releaseTime time.Time
	// ioLock is held for each change of the files, and guards storedState.
	ioLock chan struct{}
	storedState

	// mutex follows the locks of a volume and of the block cache.
	mutex    sync.Mutex
	position Position
	// recentPositions is a ring of the latest ones in the current lineage, which is a series of positions with known changes between them.
	recentPositions      [recentPositionCount]Position
	lineage, changeCount uint64
	// minLSN is the first LSN of the lineage.
	minLSN uint64
	// ownerNamespace is 0 without an owner. Until isOwnerCurrent, the position is not the owner's, and nobody reads or stores.
	ownerNamespace uint64
	isOwnerCurrent bool
	// changingExtents lists those with changingLSN.
	changingExtents []uint64

	hasher *hasher
	// extents covers position.Size.
	extents       []extent
	residents     []residentExtent
	freeResidents []uint32
	pageCount     int64
	// obsoleteExtents have left the index, but not yet the file. isFileObsolete says that of all of its content.
	obsoleteExtents []uint64
	isFileObsolete  bool

	// file is nil until the first write or a load. isWritable says that this process holds its lock, or may create it.
	file            *dataFile
	isWritable      bool
	createRetryTime time.Time
	// pendingBlocks are valid too. writeQueue has those that no flush has taken, and also invalidated ones.
	pendingBlocks map[uint64]*pendingBlock
	writeQueue    []*pendingBlock
	// writtenExtentNumber is 0, or 1 more than the index of the extent whose table a flush may be changing.
	writtenExtentNumber  uint64
	isQueued, isModified bool

	source    Source
	missCount int
	// warmCount counts the calls of Warm, which replace the background fill.
	warmCount atomic.Int64
}

func newDatabase(c *Cache, name string) *Database {
	return &Database{cache: c, name: name, ioLock: make(chan struct{}, 1), hasher: generateHasher(), lineage: 1, isWritable: !c.options.IsPersistent, pendingBlocks: map[uint64]*pendingBlock{}}
}

// GetPosition returns the position of the cached blocks, and whether there are any.
func (d *Database) GetPosition() (position Position, hasBlocks bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.position, d.pageCount > 0
}

// HasOwner reports whether an owner moves the position.
func (d *Database) HasOwner() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.ownerNamespace != 0
}

// AttachOwner makes the database follow each change in a namespace of the block cache. ResumeOwner comes next.
func (d *Database) AttachOwner(namespace uint64, source Source) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.detachOwnerLocked()
	d.setNamespaceLocked(namespace)
	d.source = source
}

// ResumeOwner moves the position from since to the owner's current one. changes need not have those that the owner has made after Load.
// It returns false if the position is no longer since.
func (d *Database) ResumeOwner(namespace uint64, since, current Position, changes Changes) (isResumed bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.ownerNamespace != namespace || d.position != since || !d.isWritable {
		return false
	}
	d.applyChangesLocked(current, changes)
	d.startLineageLocked() // The changes after Load have no LSNs.
	d.isOwnerCurrent = true
	return true
}

// DetachOwner leaves the blocks at the owner's last position.
func (d *Database) DetachOwner(namespace uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.ownerNamespace == namespace {
		d.detachOwnerLocked()
		d.source = nil
	}
}

func (d *Database) detachOwnerLocked() {
	if d.isOwnerCurrent = false; len(d.changingExtents) > 0 || d.minLSN == changingLSN {
		d.resetLocked()
	}
	d.setNamespaceLocked(0)
}

func (d *Database) setNamespaceLocked(namespace uint64) {
	d.cache.databasesByNamespace.Delete(d.ownerNamespace)
	if d.ownerNamespace = namespace; namespace != 0 {
		d.cache.databasesByNamespace.Store(namespace, d)
	}
}

// ReplaceNamespace drops all blocks, because the owner has dropped its namespace. SetPosition must follow.
func (d *Database) ReplaceNamespace(previous, namespace uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.ownerNamespace == previous {
		d.setNamespaceLocked(namespace)
		d.resetLocked()
		d.minLSN = changingLSN
	}
}

// changeBlock is the owner's change of a block. The content that it stores from now on belongs to the next position.
func (d *Database) changeBlock(key blockcache.Key) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if changed := d.findExtentLocked(key.Block); changed != nil && d.ownerNamespace == key.Namespace {
		d.invalidateLocked(key.Block)
		if d.isOwnerCurrent && changed.changeLSN != changingLSN {
			changed.changeLSN, d.changingExtents = changingLSN, append(d.changingExtents, key.Block/extentBlockCount)
		}
	}
}

// SetPosition follows the owner's changes of the blocks of one record.
func (d *Database) SetPosition(namespace uint64, position Position) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.ownerNamespace != namespace || !d.isOwnerCurrent {
		return
	}
	for _, index := range d.changingExtents {
		d.extents[index].changeLSN = position.LSN
	}
	d.changingExtents = d.changingExtents[:0]
	if d.setPositionLocked(position); d.minLSN == changingLSN {
		d.startLineageLocked()
	}
}

// startLineageLocked ends all views of readers.
func (d *Database) startLineageLocked() {
	d.lineage++
	d.minLSN, d.recentPositions = d.position.LSN, [recentPositionCount]Position{}
}

// NeedsResume reports whether the owner has to call Load and ResumeOwner.
func (d *Database) NeedsResume() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return !d.isOwnerCurrent || !d.isWritable
}

// Advance moves the position of a database without an owner, if that is still since.
func (d *Database) Advance(since, position Position, changes Changes) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.ownerNamespace == 0 && d.position == since {
		d.applyChangesLocked(position, changes)
	}
}

// DropBlocks is for a reader. It does nothing while there is an owner.
func (d *Database) DropBlocks() {
	position, _ := d.GetPosition()
	d.Advance(position, position, nil)
}

func (d *Database) applyChangesLocked(position Position, changes Changes) {
	if changes == nil {
		d.resetLocked()
		defer d.startLineageLocked()
	} else {
		endBlock, staleCount := d.countBlocksLocked(), uint64(0)
		for changed := range changes {
			for block := changed.First; block < min(changed.End, endBlock); block++ {
				if d.invalidateLocked(block) {
					staleCount++
					d.findExtentLocked(block).isFilled = false
				}
				d.findExtentLocked(block).changeLSN = position.LSN
			}
		}
		d.cache.counters.stale.Add(staleCount)
	}
	d.setPositionLocked(position)
}

// setPositionLocked treats the blocks between the two sizes as changed.
func (d *Database) setPositionLocked(position Position) {
	previousEnd, end := d.countBlocksLocked(), placement.CountBlocks(position.Size)
	if position != d.position {
		d.changeCount++
		d.position, d.recentPositions[d.changeCount%recentPositionCount], d.isModified = position, d.position, true
	}
	if end == previousEnd {
		return
	}
	extentCount := (end + extentBlockCount - 1) / extentBlockCount
	for index := extentCount; index < uint64(len(d.extents)); index++ {
		d.evictLocked(index)
	}
	d.extents = d.extents[:min(extentCount, uint64(len(d.extents)))]
	d.extents = append(d.extents, make([]extent, extentCount-uint64(len(d.extents)))...)
	for block := end; block < min(previousEnd, extentCount*extentBlockCount); block++ {
		d.invalidateLocked(block)
	}
	for index := min(end, previousEnd) / extentBlockCount; index < extentCount; index++ {
		d.extents[index].changeLSN = position.LSN
	}
}

func (d *Database) countBlocksLocked() uint64 { return placement.CountBlocks(d.position.Size) }

// findExtentLocked returns nil for a block beyond the last extent.
func (d *Database) findExtentLocked(block uint64) *extent {
	if index := block / extentBlockCount; index < uint64(len(d.extents)) {
		return &d.extents[index]
	}
	return nil
}

// findResidentLocked returns nil unless the extent with that index has space in the file.
func (d *Database) findResidentLocked(index uint64) *residentExtent {
	if index >= uint64(len(d.extents)) || d.extents[index].residentNumber == 0 {
		return nil
	}
	return &d.residents[d.extents[index].residentNumber-1]
}

func (d *Database) addResidentLocked(index uint64) *residentExtent {
	if count := len(d.freeResidents); count > 0 {
		d.extents[index].residentNumber, d.freeResidents = d.freeResidents[count-1], d.freeResidents[:count-1]
	} else {
		d.residents = append(d.residents, residentExtent{})
		d.extents[index].residentNumber = uint32(len(d.residents))
	}
	return d.findResidentLocked(index)
}

// isVisibleLocked reports whether block has the same content in view as at the position.
func (d *Database) isVisibleLocked(view View, block uint64) bool {
	switch {
	case block >= d.countBlocksLocked() || d.ownerNamespace != 0 && !d.isOwnerCurrent:
		return false
	case view.OwnerNamespace != 0:
		return view.OwnerNamespace == d.ownerNamespace
	}
	return view.lineage == d.lineage && view.position.LSN >= max(d.minLSN, d.findExtentLocked(block).changeLSN)
}

// FindView returns the view of a reader at position, if the database is there or has recently been. It has the extents that have not changed since.
// A lower LSN of the same ownership would not prove that, because a restore of disks can replace its record.
func (d *Database) FindView(position Position) (view View, isFound bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if position != d.position && !slices.Contains(d.recentPositions[:], position) {
		return View{}, false
	}
	return View{lineage: d.lineage, position: position}, true
}

func (d *Database) hasBlockLocked(block uint64) bool {
	resident := d.findResidentLocked(block / extentBlockCount)
	return resident != nil && (resident.valid.hasBlock(block) || d.pendingBlocks[block] != nil)
}

func (d *Database) invalidateLocked(block uint64) (wasValid bool) {
	if wasValid = d.hasBlockLocked(block); wasValid {
		d.findResidentLocked(block / extentBlockCount).valid.removeBlock(block)
		delete(d.pendingBlocks, block)
	}
	return wasValid
}

// evictLocked removes an extent from the index. The next flush frees its space in the file.
func (d *Database) evictLocked(index uint64) (pageCount int64) {
	resident := d.findResidentLocked(index)
	if resident == nil {
		return 0
	}
	for block := range listExtentBlocks(index, math.MaxUint64) {
		delete(d.pendingBlocks, block)
	}
	pageCount, *resident = resident.countPages(), residentExtent{}
	evicted := &d.extents[index]
	d.freeResidents, d.obsoleteExtents = append(d.freeResidents, evicted.residentNumber), append(d.obsoleteExtents, index)
	evicted.residentNumber, evicted.isFilled, d.isModified = 0, false, true
	d.addPagesLocked(-pageCount)
	d.requestFlushLocked()
	return pageCount
}

// resetLocked drops all blocks. The next flush empties the files.
func (d *Database) resetLocked() {
	d.forgetBlocksLocked()
	if d.isFileObsolete = true; d.file != nil {
		d.requestFlushLocked()
	}
}

// forgetBlocksLocked empties the index, and keeps the position.
func (d *Database) forgetBlocksLocked() {
	clear(d.extents)
	clear(d.pendingBlocks)
	d.residents, d.freeResidents, d.obsoleteExtents, d.changingExtents, d.missCount = nil, nil, nil, nil, 0
	d.addPagesLocked(-d.pageCount)
	// The changeLSNs are gone, and a record may be half installed.
	if d.startLineageLocked(); d.isOwnerCurrent {
		d.minLSN = changingLSN
	}
}

func (d *Database) addPagesLocked(count int64) {
	d.pageCount += count
	d.cache.space.usedCount.Add(count)
}

// ListUnsavedBlocks returns the missing blocks of the extents that have changed since ResumeOwner, as far as they could be stored.
func (d *Database) ListUnsavedBlocks() iter.Seq[uint64] {
	var indexes []uint64
	d.mutex.Lock()
	defer d.mutex.Unlock()
	freeCount := d.cache.space.countFreePages()
	for index, changed := range slices.Backward(d.extents) {
		if changed.changeLSN > d.minLSN && (changed.residentNumber != 0 || freeCount > 0) {
			indexes = append(indexes, uint64(index))
		}
	}
	return func(yield func(uint64) bool) {
		for _, index := range indexes {
			for _, block := range d.listMissingBlocks(index) {
				if !yield(block) {
					return
				}
			}
		}
	}
}

func (d *Database) listMissingBlocks(index uint64) (blocks []uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for block := range listExtentBlocks(index, d.countBlocksLocked()) {
		if !d.hasBlockLocked(block) {
			blocks = append(blocks, block)
		}
	}
	return blocks
}
