package diskcache

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
)

const (
	// The time between two searches for idle files and for deleted databases doubles between these.
	minSweepInterval = 4 * time.Second
	maxSweepInterval = time.Minute
	// For idleFileProtection after its last use, or after the start of the cache, an idle file yields only
	// to hot extents, because a restarted process may be about to open its database.
	idleFileProtection = 5 * time.Minute
)

// space counts in pages of blockSize bytes.
type space struct {
	capacity int64
	// usedCount is the sum over all Databases, and idleCount that over idleFiles.
	usedCount, idleCount atomic.Int64
	// excessCount is the part of the protected idle files that was beyond the capacity at the last scan. It is
	// not counted, because it may be that of other processes on the directory, which each have a capacity.
	excessCount atomic.Int64
	startTime   time.Time
	// suspensionCount is positive after a failed write.
	suspensionCount atomic.Int64
	// isScanned is closed when idleFiles is known.
	isScanned chan struct{}

	mutex sync.Mutex
	// idleFiles are the data files that no process has locked, oldest first.
	idleFiles []idleFile
}

type idleFile struct {
	stem      string
	pageCount int64
	saveTime  time.Time
}

func (s *space) initialize(capacity int64) {
	s.capacity, s.isScanned, s.startTime = capacity, make(chan struct{}), time.Now()
}

func (s *space) countFreePages() int64 {
	return s.capacity - s.usedCount.Load() - max(s.idleCount.Load()-s.excessCount.Load(), 0)
}

func (s *space) isProtected(file idleFile) bool {
	return min(time.Since(file.saveTime).Abs(), time.Since(s.startTime)) < idleFileProtection
}

func (s *space) updateExcess() {
	protectedCount := int64(0)
	for _, file := range s.listIdleFiles() {
		if s.isProtected(file) {
			protectedCount += file.pageCount
		}
	}
	s.excessCount.Store(min(max(s.usedCount.Load()+protectedCount-s.capacity, 0), protectedCount))
}

func (s *space) countAvailablePages() int64 {
	if s.suspensionCount.Load() > 0 {
		return 0
	}
	return s.countFreePages()
}

func (s *space) suspendGrowth(duration time.Duration) {
	if s.suspensionCount.CompareAndSwap(0, 1) {
		time.AfterFunc(duration, func() { s.suspensionCount.Store(0) })
	}
}

// setIdleFile forgets a file without pages.
func (s *space) setIdleFile(file idleFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.IndexFunc(s.idleFiles, func(other idleFile) bool { return other.stem == file.stem }); index >= 0 {
		s.idleCount.Add(-s.idleFiles[index].pageCount)
		s.idleFiles = slices.Delete(s.idleFiles, index, index+1)
	}
	if file.pageCount > 0 {
		index, _ := slices.BinarySearchFunc(s.idleFiles, file.saveTime, func(other idleFile, saveTime time.Time) int { return other.saveTime.Compare(saveTime) })
		s.idleFiles = slices.Insert(s.idleFiles, index, file)
		s.idleCount.Add(file.pageCount)
	}
}

func (s *space) removeIdleFile(stem string) { s.setIdleFile(idleFile{stem: stem}) }

func (s *space) listIdleFiles() []idleFile {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.idleFiles)
}

// keepAsIdleFile is closeFile for a file that no other process waits for.
func (d *Database) keepAsIdleFile() {
	d.mutex.Lock()
	file := idleFile{getFileStem(d.name), d.pageCount, time.Now()}
	isKept := d.isWritable && d.cache.options.IsPersistent
	d.mutex.Unlock()
	if isKept && file.pageCount == 0 && d.file != nil {
		d.cache.reportError(d.cache.removeFiles(file.stem))
	} else if isKept {
		d.cache.space.setIdleFile(file)
	}
	d.closeFile()
}

// visitIdleFile calls visit under the file's lock, and then counts its space. It forgets a file that is gone or in use.
func (c *Cache) visitIdleFile(stem string, visit func(file disk.CacheFile, idle *idleFile) error) {
	idle := idleFile{stem: stem}
	defer func() { c.space.setIdleFile(idle) }()
	file, err := c.directory.OpenFile(stem+dataSuffix, false)
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			c.reportError(err)
		}
		return
	}
	defer file.Close() //nolint:errcheck // Nothing has been written.
	if file.IsLockedByOther(writeLock) {
		return
	}
	if err = visit(file, &idle); err == nil && file.IsLinked() {
		var size int64
		size, err = file.GetAllocatedSize()
		idle.pageCount = size / blockSize
	}
	if !errors.Is(err, disk.ErrLocked) {
		c.reportError(err)
	}
}

// shrinkFile frees at least pageCount pages at the end of an idle file, and removes the files if nothing remains.
func (c *Cache) shrinkFile(stem string, file disk.CacheFile, pageCount int64) error {
	if err := file.SetLock(writeLock, true); err != nil {
		return err
	}
	defer file.SetLock(writeLock, false) //nolint:errcheck // The close follows.
	size, sizeErr := file.GetSize()
	allocatedSize, err := file.GetAllocatedSize()
	err = cmp.Or(err, sizeErr)
	for targetSize := allocatedSize - pageCount*blockSize; err == nil && allocatedSize > targetSize; {
		if size = (size - (allocatedSize - targetSize)) / extentFileSize * extentFileSize; size <= 0 || targetSize <= 0 {
			break
		}
		if err = file.Truncate(size); err == nil {
			if allocatedSize, err = file.GetAllocatedSize(); allocatedSize <= targetSize {
				return err
			}
		}
	}
	return cmp.Or(err, c.removeFiles(stem))
}

// removeFiles requires the data file's writeLock.
func (c *Cache) removeFiles(stem string) error {
	return errors.Join(c.removeIndexFiles(stem), c.directory.RemoveFile(stem+dataSuffix))
}

// shrinkIdleFiles shrinks the oldest files until pageCount pages are free.
func (c *Cache) shrinkIdleFiles(pageCount int64, includesProtected bool) {
	if c.space.idleCount.Load() == 0 {
		return
	}
	for _, oldest := range c.space.listIdleFiles() {
		if c.space.countFreePages() >= pageCount || c.space.idleCount.Load() <= c.space.excessCount.Load() || !includesProtected && c.space.isProtected(oldest) {
			return
		}
		c.visitIdleFile(oldest.stem, func(file disk.CacheFile, idle *idleFile) error {
			idle.saveTime = oldest.saveTime
			return c.shrinkFile(oldest.stem, file, max(pageCount-c.space.countFreePages(), 1))
		})
	}
}

// runSweeps counts the idle files, and drops the blocks of deleted databases.
func (c *Cache) runSweeps() {
	var stored []*storedIndex
	if c.options.IsPersistent {
		stored = c.scanIdleFiles()
	}
	close(c.space.isScanned)
	for interval := minSweepInterval; ; interval = min(2*interval, maxSweepInterval) {
		nextTime := time.Now().Add(interval)
		if c.options.IsObsolete != nil {
			c.dropObsoleteBlocks(stored)
		}
		if c.filler.requestFill(); clock.Sleep(c.ctx, time.Until(nextTime)) != nil {
			return
		}
		if c.options.IsPersistent {
			stored = c.scanIdleFiles()
		}
	}
}

// scanIdleFiles returns the headers of their indexes. It removes the files that have none.
func (c *Cache) scanIdleFiles() (stored []*storedIndex) {
	fileNames, err := c.directory.ListFiles()
	if !errors.Is(err, fs.ErrNotExist) {
		c.reportError(err)
	}
	var stems []string
	for _, idle := range c.space.listIdleFiles() {
		stems = append(stems, idle.stem)
	}
	for _, fileName := range fileNames {
		if stem, isData := strings.CutSuffix(fileName, dataSuffix); isData {
			stems = append(stems, stem)
		}
	}
	slices.Sort(stems)
	for _, stem := range slices.Compact(stems) {
		c.visitIdleFile(stem, func(file disk.CacheFile, idle *idleFile) error {
			index := c.readNewestIndex(stem, true)
			if index == nil {
				return c.shrinkFile(stem, file, MaxSize/blockSize)
			}
			idle.saveTime, stored = time.Unix(index.SaveTime, 0), append(stored, index)
			return nil
		})
	}
	c.space.updateExcess()
	return stored
}

func (c *Cache) dropObsoleteBlocks(stored []*storedIndex) {
	for _, index := range stored {
		if stem := getFileStem(index.name); c.options.IsObsolete(c.ctx, index.name, index.Position) {
			c.visitIdleFile(stem, func(file disk.CacheFile, _ *idleFile) error {
				if current := c.readNewestIndex(stem, true); current != nil && current.Position != index.Position {
					return nil
				}
				return c.shrinkFile(stem, file, MaxSize/blockSize)
			})
		}
	}
	for _, d := range c.listDatabases() {
		if position, hasBlocks := d.GetPosition(); hasBlocks && !d.HasOwner() && c.options.IsObsolete(c.ctx, d.name, position) {
			d.Advance(position, Position{}, nil)
			if c.removeIfUnused(d) {
				_ = d.runIO(context.Background(), func() error { d.closeFile(); return nil }) // It cannot fail.
			}
		}
	}
}
