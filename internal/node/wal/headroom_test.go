package wal

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
)

// sharingFileSystem is a disk on which, after fillBesideCopy, each write takes as much new space as it overwrites.
type sharingFileSystem struct {
	*memdisk.FileSystem
	isShared *atomic.Bool
}

func (sharingFileSystem) CanShareBlocks() bool { return true }

func (f sharingFileSystem) OpenFile(path string, flags disk.OpenFlags) (disk.File, error) {
	file, err := f.FileSystem.OpenFile(path, flags)
	if err != nil {
		return nil, err
	}
	return sharedFile{file, f}, nil
}

func (f sharingFileSystem) fillBesideCopy() {
	f.SetCapacity(f.GetUsedBytes())
	f.isShared.Store(true)
}

type sharedFile struct {
	disk.File
	owner sharingFileSystem
}

func (f sharedFile) WriteAt(p []byte, offset int64) (int, error) {
	if capacity, available, _ := f.owner.GetSpace(); f.owner.isShared.Load() {
		if available < uint64(len(p)) {
			return 0, syscall.ENOSPC
		}
		f.owner.SetCapacity(capacity - uint64(len(p)))
	}
	return f.File.WriteAt(p, offset)
}

func openSharingLog(t *testing.T, fileSystem sharingFileSystem) (log *Log, replayed []string) {
	log, err := Open(fileSystem, "log", Options{SegmentSize: testSegmentSize}, func(_ Location, entry []byte) error {
		replayed = append(replayed, string(entry))
		return nil
	})
	require.NoError(t, err)
	t.Cleanup(func() { _ = log.Close() })
	return log, replayed
}

func appendDurably(log *Log, appendEntry func([]byte) (Location, Sequence, error), entry string) error {
	_, sequence, err := appendEntry([]byte(entry))
	return errors.Join(err, log.WaitDurable(sequence))
}

func TestSharedBlocksOnFullDiskAllowDeletesAndRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := sharingFileSystem{memdisk.New(memdisk.Options{}), &atomic.Bool{}}
		log, _ := openSharingLog(t, fileSystem)
		fileSystem.fillBesideCopy()
		require.NoError(t, appendDurably(log, log.Append, "commit"))
		require.ErrorIs(t, appendDurably(log, log.Append, "refused"), ErrFull)
		require.NoError(t, appendDurably(log, log.AppendReserved, "delete"))
		synctest.Wait()
		require.True(t, log.IsDiskFull())
		require.NoError(t, log.Close())

		fileSystem.fillBesideCopy()
		log, replayed := openSharingLog(t, fileSystem)
		require.Equal(t, []string{"commit", "delete"}, replayed)
		require.NoError(t, appendDurably(log, log.AppendReserved, "delete"))

		fileSystem.SetCapacity(0)
		time.Sleep(2 * retryInterval)
		require.NoError(t, appendDurably(log, log.Append, "commit"))
		require.False(t, log.IsDiskFull())
		fileSystem.fillBesideCopy()
		require.NoError(t, appendDurably(log, log.AppendReserved, strings.Repeat("x", 2*testSegmentSize)), "the headroom is restored")
	})
}

func TestFlushWithoutHeadroomWaitsForSpace(t *testing.T) {
	for _, isClosed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			fileSystem := sharingFileSystem{memdisk.New(memdisk.Options{}), &atomic.Bool{}}
			log, _ := openSharingLog(t, fileSystem)
			fileSystem.fillBesideCopy()
			result := make(chan error, 1)
			go func() {
				result <- appendDurably(log, log.AppendReserved, strings.Repeat("x", (headroomSegmentCount+1)*testSegmentSize))
			}()
			time.Sleep(time.Hour + time.Millisecond)
			require.Empty(t, result)
			require.ErrorIs(t, appendDurably(log, log.AppendReserved, "delete"), ErrFull)
			if isClosed {
				require.ErrorIs(t, log.Close(), syscall.ENOSPC)
				require.ErrorIs(t, <-result, syscall.ENOSPC)
				return
			}
			fileSystem.SetCapacity(0)
			require.NoError(t, errors.Join(<-result, log.Close()))
			_, replayed := openSharingLog(t, fileSystem)
			require.Len(t, replayed, 1)
		})
	}
}
