package disk

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ringSize is the number of reads that a ring has in the kernel at once. Further ones wait in the process.
const ringSize = 256

// The following constants and structures are those of <linux/io_uring.h>.
const (
	operationRead = 22
	// featureNativeWorkers marks Linux 5.12, which has everything that a ring uses.
	featureNativeWorkers = 1 << 9
	enterGetEvents       = 1
	submissionsOffset    = 0x10000000
)

type ringParameters struct {
	submissionCount, completionCount uint32
	_                                [3]uint32
	features                         uint32
	_                                [4]uint32
	submissionOffsets                struct{ head, tail, _, _, _, _, array, _, _, _ uint32 }
	completionOffsets                struct{ head, tail, _, _, _, entries, _, _, _, _ uint32 }
}

type submissionEntry struct {
	operation       uint8
	_               [3]uint8
	descriptor      int32
	offset, address uint64
	size, _         uint32
	userData        uint64
	_               [3]uint64
}

type completionEntry struct {
	userData  uint64
	result, _ int32
}

// ring is the ReadQueue on io_uring. It starts any number of reads with one system call, and finishes them with none.
// journal/node-read-path.md says why it uses no library.
type ring struct {
	descriptor int
	mappings   [][]byte

	submissionHead, submissionTail *atomic.Uint32
	completionHead, completionTail *atomic.Uint32
	submissions                    *[ringSize]submissionEntry
	completions                    *[2 * ringSize]completionEntry

	added []*Read
	// running is indexed by userData. It keeps the buffers alive while the kernel writes them.
	running     [ringSize]*Read
	freeIndexes []uint64
}

func openRing() (*ring, error) {
	var parameters ringParameters
	descriptor, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, ringSize, uintptr(unsafe.Pointer(&parameters)), 0)
	if errno != 0 {
		return nil, os.NewSyscallError("io_uring_setup", errno)
	}
	r := &ring{descriptor: int(descriptor)}
	if err := r.mapQueues(&parameters); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

func (r *ring) mapQueues(parameters *ringParameters) error {
	if parameters.features&featureNativeWorkers == 0 {
		return fmt.Errorf("%w: io_uring has features %#x, expected those of Linux 5.12", errors.ErrUnsupported, parameters.features)
	}
	submission, completion := parameters.submissionOffsets, parameters.completionOffsets
	shared, err := r.mapMemory(0, max(uintptr(submission.array)+4*ringSize, uintptr(completion.entries)+unsafe.Sizeof(*r.completions)))
	if err != nil {
		return err
	}
	submissions, err := r.mapMemory(submissionsOffset, unsafe.Sizeof(*r.submissions))
	if err != nil {
		return err
	}
	getWord := func(offset uint32) *atomic.Uint32 { return (*atomic.Uint32)(unsafe.Add(shared, offset)) }
	r.submissionHead, r.submissionTail = getWord(submission.head), getWord(submission.tail)
	r.completionHead, r.completionTail = getWord(completion.head), getWord(completion.tail)
	r.submissions = (*[ringSize]submissionEntry)(submissions)
	r.completions = (*[2 * ringSize]completionEntry)(unsafe.Add(shared, completion.entries))
	for index := range uint32(ringSize) {
		getWord(submission.array + 4*index).Store(index)
		r.freeIndexes = append(r.freeIndexes, uint64(index))
	}
	return nil
}

func (r *ring) mapMemory(offset int64, size uintptr) (unsafe.Pointer, error) {
	mapping, err := unix.Mmap(r.descriptor, offset, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	r.mappings = append(r.mappings, mapping)
	return unsafe.Pointer(unsafe.SliceData(mapping)), nil
}

func (r *ring) AddRead(read *Read) { r.added = append(r.added, read) }

func (r *ring) Poll(finished []*Read) []*Read {
	finished = r.reapReads(finished)
	for len(r.added) > 0 && len(r.freeIndexes) > 0 {
		finished = r.reapReads(r.submitReads(finished))
	}
	return finished
}

// submitReads appends the reads that the kernel has refused to finished.
func (r *ring) submitReads(finished []*Read) []*Read {
	count, tail := min(len(r.added), len(r.freeIndexes)), r.submissionTail.Load()
	for _, read := range r.added[:count] {
		index := r.freeIndexes[len(r.freeIndexes)-1]
		r.running[index], r.freeIndexes = read, r.freeIndexes[:len(r.freeIndexes)-1]
		r.submissions[tail%ringSize] = submissionEntry{
			operation: operationRead, descriptor: int32(read.File.GetDescriptor()), offset: uint64(read.Offset),
			address: uint64(uintptr(unsafe.Pointer(unsafe.SliceData(read.Buffer)))), size: uint32(len(read.Buffer)), userData: index,
		}
		tail++
	}
	r.added = slices.Delete(r.added, 0, count)
	r.submissionTail.Store(tail)
	r.enterKernel(count, 0, 0)
	// The kernel stops early if it lacks memory. No event would cause another attempt, so those reads fail.
	for head := r.submissionHead.Load(); tail != head; r.submissionTail.Store(tail) {
		tail--
		finished = append(finished, r.finishRead(r.submissions[tail%ringSize].userData, -int32(unix.EAGAIN)))
	}
	return finished
}

// enterKernel has no result, because the shared memory shows what the kernel has done.
func (r *ring) enterKernel(submissionCount, minCompletionCount int, flags uintptr) {
	_, _, _ = unix.Syscall6(unix.SYS_IO_URING_ENTER, uintptr(r.descriptor), uintptr(submissionCount), uintptr(minCompletionCount), flags, 0, 0)
}

func (r *ring) reapReads(finished []*Read) []*Read {
	head := r.completionHead.Load()
	for ; head != r.completionTail.Load(); head++ {
		entry := &r.completions[head%(2*ringSize)]
		finished = append(finished, r.finishRead(entry.userData, entry.result))
	}
	r.completionHead.Store(head)
	return finished
}

func (r *ring) finishRead(index uint64, result int32) *Read {
	read := r.running[index]
	r.running[index], r.freeIndexes = nil, append(r.freeIndexes, index)
	if read.Size, read.Err = int(max(result, 0)), nil; result < 0 {
		read.Err = os.NewSyscallError("read", unix.Errno(-result))
	}
	return read
}

func (r *ring) Wait() { r.enterKernel(0, 1, enterGetEvents) }

func (r *ring) GetDescriptor() int { return r.descriptor }

// Close ignores errors, which only invalid arguments cause.
func (r *ring) Close() {
	for _, mapping := range r.mappings {
		_ = unix.Munmap(mapping)
	}
	_ = unix.Close(r.descriptor)
}
