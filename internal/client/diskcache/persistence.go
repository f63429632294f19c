package diskcache

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
)

const (
	// saveInterval bounds the writes that a kill wastes. growthSaveInterval replaces it while a file grows quickly.
	saveInterval       = 30 * time.Second
	growthSaveInterval = 3 * time.Second
	// LockRetryInterval is the time between two checks of a file's locks.
	LockRetryInterval = 250 * time.Millisecond
)

// storedState describes the stored index of a Database.
type storedState struct {
	generation uint64
	// Database.mutex guards the other fields too. loadTime is zero while the process has not looked at the files.
	savedPageCount     int64
	saveTime, loadTime time.Time
}

// NeedsLoad reports whether a reader should call Load, which it does again from time to time while another process writes the files.
func (d *Database) NeedsLoad() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return !d.isWritable && time.Since(d.loadTime) >= saveInterval/2
}

// Load takes the lock of the files, unless this process has it, and replaces the index and the position by the stored ones.
// Without the lock, a reader gets them all the same, but stores nothing. An owner with that namespace then tries again later.
func (d *Database) Load(ctx context.Context, ownerNamespace uint64) (isWritable bool) {
	defer d.cache.watchDuration()()
	_ = d.runIO(ctx, func() (err error) { // It reports the error.
		d.mutex.Lock()
		isWritable = d.isWritable
		isAllowed := d.ownerNamespace == ownerNamespace && d.cache.isOpen.Load()
		d.mutex.Unlock()
		if !isWritable && isAllowed {
			isWritable, err = d.loadFiles(ownerNamespace)
		}
		return err
	})
	return isWritable
}

// IsWritable reports whether this process may store blocks.
func (d *Database) IsWritable() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.isWritable
}

func (d *Database) loadFiles(ownerNamespace uint64) (isWritable bool, err error) {
	c, stem := d.cache, getFileStem(d.name)
	if d.file != nil && !d.file.IsLinked() {
		d.closeFile()
	}
	if d.file == nil {
		if err := d.openFile(stem+dataSuffix, false); errors.Is(err, fs.ErrNotExist) {
			return d.installIndex(ownerNamespace, nil, true), nil
		} else if err != nil {
			d.installIndex(ownerNamespace, nil, false)
			return false, err
		}
	}
	if ownerNamespace != 0 {
		_ = d.file.SetLock(ownerLock, true) // A former owner may still hold it.
	}
	isWritable = (ownerNamespace != 0 || !d.file.IsLockedByOther(ownerLock)) && d.file.SetLock(writeLock, true) == nil
	if !isWritable && ownerNamespace != 0 {
		return false, nil
	}
	err = d.file.SetLock(ownerLock, false)
	index := c.readNewestIndex(stem, false)
	if index != nil {
		// Another process may have shortened the file.
		size, sizeErr := d.file.GetSize()
		for len(index.extents) > 0 && getTableOffset(uint64(index.extents[len(index.extents)-1].index), 0) >= size {
			index.extents = index.extents[:len(index.extents)-1]
		}
		d.generation, err = index.Generation, errors.Join(err, sizeErr)
	}
	if !d.installIndex(ownerNamespace, index, isWritable) {
		d.closeFile()
		return false, err
	}
	if c.space.removeIdleFile(stem); isWritable && index != nil {
		err = errors.Join(err, d.freeUnlistedExtents(index))
	}
	c.filler.requestFill()
	return isWritable, err
}

// installIndex fails if the owner has changed. index may be nil.
func (d *Database) installIndex(ownerNamespace uint64, index *storedIndex, isWritable bool) (isInstalled bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.ownerNamespace != ownerNamespace {
		return false
	}
	d.isOwnerCurrent = false
	d.forgetBlocksLocked()
	d.isWritable, d.isFileObsolete, d.loadTime, d.saveTime = isWritable, index == nil, time.Now(), time.Now()
	if index == nil {
		return true
	}
	d.setPositionLocked(index.Position)
	clear(d.extents)
	d.startLineageLocked()
	d.hasher = newHasher(index.Key)
	for _, stored := range index.extents {
		*d.addResidentLocked(uint64(stored.index)), d.extents[stored.index].heat = stored.residentExtent, stored.heat
		d.addPagesLocked(stored.countPages())
	}
	d.savedPageCount, d.isModified, d.saveTime = d.pageCount, false, time.Unix(index.SaveTime, 0)
	return true
}

// freeUnlistedExtents frees the space of those that a killed process has written after its last save.
func (d *Database) freeUnlistedExtents(index *storedIndex) error {
	d.mutex.Lock()
	listedSize := d.pageCount * blockSize
	d.mutex.Unlock()
	if size, err := d.file.GetAllocatedSize(); err != nil || size <= listedSize+listedSize/256 {
		return err
	}
	end := int64(0)
	for _, stored := range index.extents {
		start := getTableOffset(uint64(stored.index), 0)
		if start > end {
			if err := d.file.PunchHole(end, start-end); err != nil {
				return err
			}
		}
		end = start + extentFileSize
	}
	if size, err := d.file.GetSize(); err != nil || size <= end {
		return err
	}
	return d.file.Truncate(end)
}

// emptyFiles requires ioLock.
func (d *Database) emptyFiles() (err error) {
	if d.cache.options.IsPersistent {
		err = d.cache.removeIndexFiles(getFileStem(d.name))
	}
	return errors.Join(err, d.file.Truncate(0))
}

// saveIndex requires ioLock. It flushes nothing, so it survives a kill, but perhaps not a power loss.
func (d *Database) saveIndex() error {
	if d.file != nil && !d.file.IsLinked() {
		return nil
	}
	writeErr := d.writePending()
	index := d.buildStoredIndex()
	if index == nil {
		return writeErr
	}
	if err := d.cache.writeIndex(getIndexFileName(getFileStem(d.name), index.Generation), encodeIndex(index)); err != nil {
		return err
	}
	d.generation = index.Generation
	return writeErr
}

// buildStoredIndex returns nil if there is nothing to store.
func (d *Database) buildStoredIndex() *storedIndex {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isWritable || d.file == nil || !d.isModified && time.Since(d.saveTime) < saveInterval {
		return nil
	}
	d.saveTime = time.Now()
	index := &storedIndex{indexHeader: indexHeader{Generation: d.generation + 1, SaveTime: d.saveTime.Unix(), Position: d.position, Key: d.hasher.key}, name: d.name}
	index.extents = make([]storedExtent, 0, len(d.residents))
	for extentIndex, current := range d.extents {
		if resident := d.findResidentLocked(uint64(extentIndex)); resident != nil {
			resident.isTableSaved = true
			stored := storedExtent{uint32(extentIndex), current.heat, *resident}
			if current.changeLSN == changingLSN || d.minLSN == changingLSN { // Its slots may be of the next position.
				stored.valid = bitmap{}
			}
			index.extents = append(index.extents, stored)
		}
	}
	d.savedPageCount, d.isModified = d.pageCount, false
	return index
}

// Save stores the index of a persistent cache so that it survives a power loss.
func (d *Database) Save(ctx context.Context) error {
	d.mutex.Lock()
	file := d.file
	if file == nil || !d.isWritable || !d.cache.options.IsPersistent {
		d.mutex.Unlock()
		return nil
	}
	file.addReference()
	d.mutex.Unlock()
	defer file.removeReference()
	// Writes continue during the flushes. The first takes most of the time, in which the previous index must stay usable.
	syncErr := file.Sync()
	var fileName string
	err := d.runIO(ctx, func() error {
		defer func() { fileName = getIndexFileName(getFileStem(d.name), d.generation) }()
		return d.saveIndex()
	})
	if err != nil {
		return err
	}
	var index disk.CacheFile
	if index, err = d.cache.directory.OpenFile(fileName, false); err == nil {
		err = errors.Join(syncErr, file.Sync(), index.Sync(), index.Close())
	} else if errors.Is(err, fs.ErrNotExist) { // The blocks have been dropped meanwhile.
		err = nil
	}
	d.cache.reportError(err)
	return err
}

// runSaves saves each modified database in turn.
func (c *Cache) runSaves() {
	c.startTask(c.runYields)
	for clock.Sleep(c.ctx, growthSaveInterval/3) == nil {
		for _, d := range c.listDatabases() {
			if d.isSaveDue() {
				_ = d.Save(c.ctx) // It reports the error.
			}
		}
	}
}

func (d *Database) isSaveDue() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	age := time.Since(d.saveTime)
	return d.isModified && d.file != nil && (age >= saveInterval || age >= growthSaveInterval && d.pageCount > d.savedPageCount+d.savedPageCount/8)
}

// runYields gives up the files that an owner in another process waits for, and removed ones. An owner here is rarely the replaced one, so it is checked less often.
func (c *Cache) runYields() {
	const ownerCheckPeriod = 8
	for round := 1; clock.Sleep(c.ctx, LockRetryInterval) == nil; round++ {
		for _, d := range c.listDatabases() {
			if (round%ownerCheckPeriod == 0 || !d.HasOwner()) && d.mustYield() {
				_ = d.runIO(c.ctx, func() error { // It reports the error.
					defer d.closeFile()
					return d.saveIndex()
				})
			}
		}
	}
}

func (d *Database) mustYield() bool {
	d.mutex.Lock()
	file, source, isWritable := d.file, d.source, d.isWritable
	d.mutex.Unlock()
	return file != nil && (!file.IsLinked() || isWritable && file.IsLockedByOther(ownerLock) && (source == nil || !source.HasLease()))
}
