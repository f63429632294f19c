package diskcache

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
)

// The locks of a data file. A process holds writeLock while it may write the files of a database. The owner holds
// ownerLock while it waits for that one, so that a process with only readers gives it up.
const (
	writeLock = iota
	ownerLock
)

const dataSuffix = ".data"

// getFileStem returns the name of a database's files without their suffix.
func getFileStem(name string) string {
	hash := sha256.Sum256([]byte(name))
	return hex.EncodeToString(hash[:16])
}

// dataFile stays open while a read uses its descriptor.
type dataFile struct {
	disk.CacheFile
	referenceCount atomic.Int64
}

func (f *dataFile) addReference() *dataFile {
	f.referenceCount.Add(1)
	return f
}

func (f *dataFile) removeReference() {
	if f.referenceCount.Add(-1) == 0 {
		go f.Close() //nolint:errcheck // It can block, and the checksums cover a lost write.
	}
}

// openFile requires ioLock, and sets d.file.
func (d *Database) openFile(fileName string, creates bool) error {
	c := d.cache
	file, err := c.directory.OpenFile(fileName, creates)
	if err != nil {
		return err
	}
	opened := (&dataFile{CacheFile: file}).addReference()
	if c.openFileCount.Add(1) > c.maxOpenFileCount && !c.closeUnusedDatabase() {
		c.openFileCount.Add(-1)
		opened.removeReference()
		return fmt.Errorf("%d databases have an open file, and RLIMIT_NOFILE (ulimit -n) allows no more", c.maxOpenFileCount)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.file = opened
	return nil
}

// closeUnusedDatabase starts to close the one that was released first.
func (c *Cache) closeUnusedDatabase() (isFound bool) {
	var oldest *Database
	c.mutex.Lock()
	for _, d := range c.databases {
		if d.userCount == 0 && (oldest == nil || d.releaseTime.Before(oldest.releaseTime)) {
			oldest = d
		}
	}
	c.mutex.Unlock()
	if oldest != nil && c.removeIfUnused(oldest) {
		c.startTask(func() { _ = oldest.runIO(context.Background(), func() error { oldest.closeFile(); return nil }) })
		return true
	}
	return false
}

// createFile requires ioLock. It leaves the database empty and without a file if it fails, or another process has been faster.
func (d *Database) createFile() (err error) {
	c, fileName := d.cache, "picket-"+rand.Text()
	if c.options.IsPersistent {
		fileName = getFileStem(d.name) + dataSuffix
	}
	if err = d.openFile(fileName, true); err == nil && c.options.IsPersistent {
		err = d.file.SetLock(writeLock, true)
	} else if err == nil {
		err = c.directory.RemoveFile(fileName)
	}
	if err != nil {
		d.closeFile()
	}
	if err == nil || errors.Is(err, disk.ErrLocked) {
		return nil
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.createRetryTime = time.Now().Add(writeBackoff)
	return err
}

func (d *Database) mayHaveFileLocked() bool {
	return d.file != nil || !time.Now().Before(d.createRetryTime)
}

// closeFile requires ioLock. It empties the index, and leaves a persistent file to others.
func (d *Database) closeFile() {
	d.mutex.Lock()
	file := d.file
	d.forgetBlocksLocked()
	d.file, d.isWritable, d.isFileObsolete, d.loadTime = nil, !d.cache.options.IsPersistent, false, time.Time{}
	d.mutex.Unlock()
	if file != nil {
		// A forked child shares the locks, so the close alone may not release them.
		_ = errors.Join(file.SetLock(writeLock, false), file.SetLock(ownerLock, false))
		d.cache.openFileCount.Add(-1)
		file.removeReference()
	}
}

// removeIfUnused makes the next AcquireDatabase of the name create another Database.
func (c *Cache) removeIfUnused(d *Database) (isRemoved bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isRemoved = d.userCount == 0 && c.databasesByName[d.name] == d; isRemoved {
		delete(c.databasesByName, d.name)
		c.databases = slices.DeleteFunc(c.databases, func(other *Database) bool { return other == d })
	}
	return isRemoved
}

// Release ends a use. A persistent cache stores the index unless an owner remains, and after the last use leaves the files to other processes.
// The caller can wait for that with AwaitDisk.
func (d *Database) Release() {
	c := d.cache
	c.mutex.Lock()
	d.userCount--
	if d.releaseTime = time.Now(); d.userCount == 0 {
		d.SetReaderSource(nil)
	}
	c.mutex.Unlock()
	if _, hasBlocks := d.GetPosition(); d.HasOwner() || hasBlocks && !c.options.IsPersistent {
		return
	}
	_ = d.runIO(c.ctx, func() (err error) { // It reports the error.
		if c.options.IsPersistent {
			err = d.saveIndex()
		}
		if c.removeIfUnused(d) {
			d.keepAsIdleFile()
		}
		return err
	})
}

// AwaitDisk runs operation in the background, and waits for it for DiskTimeout, unless the disk hangs already.
func (c *Cache) AwaitDisk(operation func()) {
	finished, isHung := make(chan struct{}), c.IsHung()
	c.startTask(func() {
		defer close(finished)
		defer c.watchDuration()()
		operation()
	})
	if !isHung {
		select {
		case <-finished:
		case <-time.After(DiskTimeout):
		}
	}
}

// watchDuration makes IsHung true from DiskTimeout on until the call of finish.
func (c *Cache) watchDuration() (finish func()) {
	timer := time.AfterFunc(DiskTimeout, func() { c.overdueCount.Add(1) })
	return func() {
		if !timer.Stop() {
			c.overdueCount.Add(-1)
		}
	}
}
