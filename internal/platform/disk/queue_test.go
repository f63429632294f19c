package disk_test

import (
	"bytes"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
)

// runOnEachQueue passes a function that finishes readCount reads, and waits only as a poller does.
func runOnEachQueue(t *testing.T, test func(t *testing.T, fileSystem disk.FileSystem, queue disk.ReadQueue, finishReads func(readCount int) []*disk.Read)) {
	runOnEachFileSystem(t, func(t *testing.T, fileSystem disk.FileSystem) {
		for name, openQueue := range map[string]func(func()) disk.ReadQueue{"default": fileSystem.OpenReadQueue, "portable": disk.NewPortableReadQueue} {
			t.Run(name, func(t *testing.T) {
				notified := make(chan struct{}, 1)
				queue := openQueue(func() { channels.Notify(notified) })
				defer queue.Close()
				t.Logf("descriptor %d, io_uring: %v", queue.GetDescriptor(), disk.CheckIOUring())
				test(t, fileSystem, queue, func(readCount int) []*disk.Read {
					finished := queue.Poll(nil)
					for ; len(finished) < readCount; finished = queue.Poll(finished) {
						if queue.GetDescriptor() < 0 {
							<-notified
						} else if _, err := unix.Poll([]unix.PollFd{{Fd: int32(queue.GetDescriptor()), Events: unix.POLLIN}}, -1); err != nil {
							require.ErrorIs(t, err, syscall.EINTR)
						}
					}
					return finished
				})
			})
		}
	})
}

// createPages returns a file of pageCount pages that are filled with their index, and one more byte.
func createPages(t *testing.T, fileSystem disk.FileSystem, pageCount int, flags disk.OpenFlags) disk.File {
	var content []byte
	for index := range pageCount {
		content = append(content, bytes.Repeat([]byte{byte(index)}, disk.Alignment)...)
	}
	written, err := fileSystem.OpenFile("pages", disk.OpenCreate)
	require.NoError(t, err)
	_, err = written.WriteAt(append(content, byte(pageCount)), 0)
	require.NoError(t, err)
	require.NoError(t, written.Close())
	file, err := fileSystem.OpenFile("pages", flags)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	return file
}

func TestQueueFinishesMoreReadsThanTheKernelTakesAtOnce(t *testing.T) {
	runOnEachQueue(t, func(t *testing.T, fileSystem disk.FileSystem, queue disk.ReadQueue, finishReads func(int) []*disk.Read) {
		const pageCount, readCount = 20, 600
		for _, flags := range []disk.OpenFlags{disk.OpenUnbuffered, 0} {
			file := createPages(t, fileSystem, pageCount, flags)
			for index := range readCount {
				page := index % (pageCount + 2)
				queue.AddRead(&disk.Read{File: file, Buffer: disk.AllocateAligned(disk.Alignment), Offset: int64(page) * disk.Alignment, Owner: index})
			}
			isFinished := make(map[any]bool)
			for _, read := range finishReads(readCount) {
				require.NoError(t, read.Err)
				expectedSize := min(max(pageCount*disk.Alignment+1-int(read.Offset), 0), disk.Alignment)
				require.Equal(t, bytes.Repeat([]byte{byte(read.Offset / disk.Alignment)}, expectedSize), read.Buffer[:read.Size])
				isFinished[read.Owner] = true
			}
			require.Len(t, isFinished, readCount)
			require.Empty(t, queue.Poll(nil))
		}
	})
}

// failingFile has a descriptor that the kernel refuses.
type failingFile struct{ disk.File }

func (failingFile) GetDescriptor() int                      { return -1 }
func (failingFile) ReadAt([]byte, int64) (int, error)       { return 0, syscall.EBADF }
func (failingFile) ReadCachedAt([]byte, int64) (int, error) { return 0, syscall.EBADF }

func TestFailedReadAffectsNoOtherOfItsBatch(t *testing.T) {
	runOnEachQueue(t, func(t *testing.T, fileSystem disk.FileSystem, queue disk.ReadQueue, finishReads func(int) []*disk.Read) {
		failing := &disk.Read{File: failingFile{}, Buffer: disk.AllocateAligned(disk.Alignment)}
		next := &disk.Read{File: createPages(t, fileSystem, 1, disk.OpenUnbuffered), Buffer: disk.AllocateAligned(disk.Alignment)}
		queue.AddRead(failing)
		queue.AddRead(next)
		finishReads(2)
		require.ErrorIs(t, failing.Err, syscall.EBADF)
		require.NoError(t, next.Err)
		require.Equal(t, []int{0, disk.Alignment}, []int{failing.Size, next.Size})
	})
}
