package wal

import (
	"bytes"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
)

// badSectorDisk fails each read that includes pattern, so a write repairs the sector.
type badSectorDisk struct {
	disk.FileSystem
	pattern atomic.Pointer[[]byte]
}

type badSectorFile struct {
	disk.File
	disk *badSectorDisk
}

func (d *badSectorDisk) OpenFile(path string, flags disk.OpenFlags) (disk.File, error) {
	file, err := d.FileSystem.OpenFile(path, flags)
	if err != nil {
		return nil, err
	}
	return badSectorFile{file, d}, nil
}

func (f badSectorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	size, err := f.File.ReadAt(buffer, offset)
	if pattern := f.disk.pattern.Load(); pattern != nil && bytes.Contains(buffer[:size], *pattern) {
		return 0, syscall.EIO
	}
	return size, err
}

func TestBadSectorInFreedEntryBlocksNoErasure(t *testing.T) {
	const count = 2 // With more, ordinary compaction releases the segment.
	for mode, erase := range erasureModes {
		t.Run(mode, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fileSystem := memdisk.New(memdisk.Options{SectorSize: 512})
				faultyDisk := &badSectorDisk{FileSystem: fileSystem}
				b := openCompactingTable(t, faultyDisk, Options{})
				locations := b.commitSecrets(t, count)
				pattern := createEntry(firstSecretKey+1, 1, getSecretSize(1))[8:20]
				require.NotEmpty(t, fileSystem.FindFiles(pattern))
				faultyDisk.pattern.Store(&pattern)

				erase(b, locations)
				time.Sleep(erasureTimeout)
				require.Empty(t, findSecrets(fileSystem, count))
				openTable(t, fileSystem.Crash(), Options{}).checkLiveKeys(t, count)
			})
		})
	}
}
