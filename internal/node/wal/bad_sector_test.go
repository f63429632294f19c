package wal

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
)

// badPageDisk fails the reads of one page until a single write covers it.
type badPageDisk struct {
	disk.FileSystem
	path       string
	offset     int64
	isRemapped atomic.Bool
}

type badPageFile struct {
	disk.File
	disk *badPageDisk
}

func (d *badPageDisk) OpenFile(path string, flags disk.OpenFlags) (disk.File, error) {
	file, err := d.FileSystem.OpenFile(path, flags)
	if err == nil && path == d.path {
		file = badPageFile{file, d}
	}
	return file, err
}

func (f badPageFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if d := f.disk; !d.isRemapped.Load() && offset < d.offset+disk.Alignment && d.offset < offset+int64(len(buffer)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func (f badPageFile) WriteAt(data []byte, offset int64) (int, error) {
	if offset <= f.disk.offset && f.disk.offset+disk.Alignment <= offset+int64(len(data)) {
		f.disk.isRemapped.Store(true)
	}
	return f.File.WriteAt(data, offset)
}

// createBadPageDisk returns a copy of fileSystem, which has b, with a bad page at position.
func (b *table) createBadPageDisk(fileSystem *memdisk.FileSystem, position uint64) *badPageDisk {
	b.Log.mutex.Lock()
	defer b.Log.mutex.Unlock()
	number := b.segments[position/b.segmentSize-b.firstSegment].file.number
	return &badPageDisk{FileSystem: fileSystem.Clone(), path: b.pool.getPath(number), offset: int64(position % b.segmentSize)}
}

// Each page is bad in turn. The manifest does not have the end of the log, and the last entry spans several pages.
func TestOpenPassesOnlyBadPagesBeyondTheEnd(t *testing.T) {
	for _, sectorSize := range []int{disk.MinSectorSize, disk.Alignment} {
		for _, lastSize := range []int{100, 3 * disk.Alignment, 3*disk.Alignment + 1500} {
			t.Run(fmt.Sprintf("sectors of %d, last entry of %d", sectorSize, lastSize), func(t *testing.T) {
				options := Options{SegmentSize: 64 << 10}
				fileSystem := memdisk.New(memdisk.Options{SectorSize: sectorSize})
				b := openTable(t, fileSystem, options)
				b.commitKeys(t, 5, 900)
				require.NoError(t, b.tryCommitVersion(5, lastSize))
				for position := b.start; position < b.start+2*b.segmentSize; position += disk.Alignment {
					badDisk := b.createBadPageDisk(fileSystem, position)
					reopened, err := tryOpenTable(t, badDisk, options)
					if position <= alignUp(uint64(b.GetEnd()), disk.Alignment) && err != nil {
						require.ErrorIs(t, err, syscall.EIO)
						require.False(t, badDisk.isRemapped.Load())
						reopened = openTable(t, badDisk.FileSystem, options)
					} else {
						require.NoError(t, err, "position %d", position)
						require.True(t, badDisk.isRemapped.Load(), "position %d", position)
					}
					reopened.checkVersions(t, b.versions, false)
					require.NoError(t, reopened.Close())
				}
			})
		}
	}
}

// The entries in the bad page may be intact, and the corruption before it only looks like the end of the log.
func TestOpenKeepsBadPageAfterCorruptEntry(t *testing.T) {
	fileSystem := memdisk.New(memdisk.Options{SectorSize: disk.Alignment})
	options := Options{SegmentSize: 64 << 10}
	b := openTable(t, fileSystem, options)
	b.commitKeys(t, 5, 100)
	path, offset := b.getFileOffset(1)
	require.NoError(t, fileSystem.FlipBit(path, offset+headerSize))
	_, err := tryOpenTable(t, b.createBadPageDisk(fileSystem, b.getPosition(b.locations[3])), options)
	require.ErrorIs(t, err, syscall.EIO)
}

// Reads fail from each one on, for a while or for good.
func TestFailedReadsOfOpenLoseNothing(t *testing.T) {
	original := memdisk.New(memdisk.Options{})
	b := openTable(t, original, Options{})
	b.commitKeys(t, 20, 3000)
	for _, failureCount := range []int64{1, 2, 3, 5, 1 << 30} {
		for first, isInjected := int64(0), true; isInjected; first++ {
			fileSystem := original.Clone()
			var readCount atomic.Int64
			fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
				if operation.Kind == memdisk.OperationRead {
					if number := readCount.Add(1) - 1; number >= first && number < first+failureCount {
						return syscall.EIO
					}
				}
				return nil
			})
			if reopened, err := tryOpenTable(t, fileSystem, Options{}); err == nil {
				reopened.checkVersions(t, b.versions, false)
			}
			isInjected = readCount.Load() > first
			openTable(t, fileSystem.Kill(), Options{}).checkVersions(t, b.versions, false)
		}
	}
}

func TestOpenReplacesOneUnreadableManifest(t *testing.T) {
	pathA, pathB := testDirectory+"/manifest-a", testDirectory+"/manifest-b"
	for path, otherPath := range map[string]string{pathA: pathB, pathB: pathA} {
		fileSystem := memdisk.New(memdisk.Options{})
		b := openTable(t, fileSystem, Options{})
		b.commitKeys(t, 5, 100)
		badDisk := &badPageDisk{FileSystem: fileSystem.Clone(), path: path}
		openTable(t, badDisk, Options{}).checkVersions(t, b.versions, false)
		require.True(t, badDisk.isRemapped.Load())

		// The unreadable copy is the only valid one.
		require.NoError(t, fileSystem.FlipBit(otherPath, 0))
		_, err := tryOpenTable(t, &badPageDisk{FileSystem: fileSystem, path: path}, Options{})
		require.ErrorIs(t, err, syscall.EIO)
		openTable(t, fileSystem.Clone(), Options{}).checkVersions(t, b.versions, false)

		// No write reaches the pages that a larger manifest has left.
		file, err := fileSystem.OpenFile(path, 0)
		require.NoError(t, err)
		require.NoError(t, errors.Join(file.Allocate(2*disk.Alignment), file.Close()))
		openTable(t, &badPageDisk{FileSystem: fileSystem.Clone(), path: path, offset: disk.Alignment}, Options{}).checkVersions(t, b.versions, false)
	}
}

// Each page up to the one after the log's end is bad in turn.
func TestOpenDiscardsBadPageOnlyOnRequest(t *testing.T) {
	fileSystem := memdisk.New(memdisk.Options{})
	b := openTable(t, fileSystem, Options{})
	b.commitKeys(t, 5, 3000)
	for position := b.start; position <= alignUp(uint64(b.GetEnd()), disk.Alignment); position += disk.Alignment {
		badDisk := b.createBadPageDisk(fileSystem, position)
		_, err := tryOpenTable(t, badDisk, Options{})
		require.ErrorIs(t, err, ErrBadSector)
		require.ErrorIs(t, err, syscall.EIO)
		// The read error passes.
		openTable(t, badDisk.FileSystem.(*memdisk.FileSystem).Clone(), Options{}).checkVersions(t, b.versions, false)

		discarded := openTable(t, badDisk, Options{DiscardsBadSectors: true})
		require.True(t, discarded.IsDamaged())
		require.GreaterOrEqual(t, len(discarded.versions), len(b.versions)-3, "a page touches at most three entries")
		require.NoError(t, discarded.Close())
		require.Len(t, openTable(t, badDisk, Options{}).versions, len(discarded.versions))
	}
}
