// Package spillfile provides temporary files whose reads are verified. A write that has succeeded can
// still be lost, because the kernel reports a failed write-back only to fsync. See journal/spill-files.md.
package spillfile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// ErrCorrupt reports that a block differs from what was written.
var ErrCorrupt = errors.New("a temporary file is corrupt")

// File is an unlinked sparse file with a checksum in memory for each 4 KiB. It is safe
// for concurrent use. A write to a part of a block reads and verifies that block first.
type File struct {
	file      *os.File
	mutex     sync.RWMutex
	size      int64
	checksums checksumTable
}

// Create returns an empty file in directory.
func Create(directory string) (*File, error) {
	file, err := os.CreateTemp(directory, "picket-spill-")
	if err != nil {
		return nil, fmt.Errorf("create a temporary file (set TMPDIR to change the directory): %w", err)
	}
	defer func() { _ = file.Close() }() // Nothing has been written.
	if err := os.Remove(file.Name()); err != nil {
		return nil, err
	}
	// An application that has closed stdout or stderr would otherwise print into the file.
	descriptor, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, unix.Stderr+1)
	if err != nil {
		return nil, os.NewSyscallError("fcntl", err)
	}
	return &File{file: os.NewFile(uintptr(descriptor), file.Name()), checksums: checksumTable{}}, nil
}

// Close discards the content. It does not wait for other calls, which then fail.
func (f *File) Close() {
	_ = f.file.Close() // A write error no longer matters.
}

// GetSize returns the size in bytes.
func (f *File) GetSize() int64 {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return f.size
}

// ReadAt implements io.ReaderAt. Bytes below the size that were never written are zeros.
func (f *File) ReadAt(data []byte, offset int64) (int, error) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	count, err := splitAccess(data[:min(int64(len(data)), max(f.size-offset, 0))], offset, f.readBlocks, f.readPartialBlock)
	if err == nil && count < len(data) {
		err = io.EOF
	}
	return count, err
}

// WriteAt implements io.WriterAt. After an error each block is old, new or unreadable.
func (f *File) WriteAt(data []byte, offset int64) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	count, err := splitAccess(data, offset, f.writeBlocks, f.writePartialBlock)
	if count > 0 {
		f.size = max(f.size, offset+int64(count))
	}
	return count, err
}

// Truncate sets the size in bytes.
func (f *File) Truncate(size int64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if size < f.size {
		blockCount := (size + blockSize - 1) / blockSize
		if tailSize := blockCount*blockSize - size; tailSize > 0 {
			if err := f.writePartialBlock(make([]byte, tailSize), size); err != nil {
				return err
			}
		}
		if err := f.file.Truncate(blockCount * blockSize); err != nil {
			return err
		}
		f.checksums.truncateBlocks(blockCount)
	}
	f.size = size
	return nil
}

type accessFunc func(data []byte, offset int64) error

// splitAccess passes the whole blocks of data to accessBlocks, and its unaligned ends to accessPartialBlock.
func splitAccess(data []byte, offset int64, accessBlocks, accessPartialBlock accessFunc) (count int, err error) {
	if offset < 0 {
		return 0, fmt.Errorf("the offset is %d, expected at least 0", offset)
	}
	for count < len(data) {
		position, remainingSize := offset+int64(count), len(data)-count
		access, size := accessBlocks, remainingSize/blockSize*blockSize
		if position%blockSize != 0 || size == 0 {
			access, size = accessPartialBlock, min(remainingSize, int(blockSize-position%blockSize))
		}
		if err := access(data[count:count+size], position); err != nil {
			return count, err
		}
		count += size
	}
	return count, nil
}

func (f *File) readBlocks(data []byte, offset int64) error {
	count, err := f.file.ReadAt(data, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	clear(data[count:])
	for start := int64(0); start < int64(len(data)); start += blockSize {
		if !f.checksums.verifyBlock((offset+start)/blockSize, data[start:][:blockSize]) {
			return fmt.Errorf("%w: the block at offset %d of %s has the wrong checksum; check that file system", ErrCorrupt, offset+start, f.file.Name())
		}
	}
	return nil
}

func (f *File) writeBlocks(data []byte, offset int64) error {
	count, err := f.file.WriteAt(data, offset)
	for start := int64(0); start+blockSize <= int64(count); start += blockSize {
		f.checksums.recordBlock((offset+start)/blockSize, data[start:][:blockSize])
	}
	return err
}

var blockPool = sync.Pool{New: func() any { return new([blockSize]byte) }}

func (f *File) readPartialBlock(data []byte, offset int64) error {
	block := blockPool.Get().(*[blockSize]byte)
	defer blockPool.Put(block)
	if err := f.readBlocks(block[:], offset-offset%blockSize); err != nil {
		return err
	}
	copy(data, block[offset%blockSize:])
	return nil
}

func (f *File) writePartialBlock(data []byte, offset int64) error {
	block := blockPool.Get().(*[blockSize]byte)
	defer blockPool.Put(block)
	blockOffset := offset - offset%blockSize
	if err := f.readBlocks(block[:], blockOffset); err != nil {
		return err
	}
	copy(block[offset-blockOffset:], data)
	return f.writeBlocks(block[:], blockOffset)
}
