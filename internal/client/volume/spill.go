package volume

import (
	"cmp"
	"fmt"
	"io"
	"iter"
	"math/bits"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/client/blockset"
	"github.com/pumice-fleetworks/picket/internal/client/spillfile"
)

// spillRun is the buffer of one system call on a spill file. It is small, because every transaction may hold one.
type spillRun [32 * blockSize]byte

// spillFile holds blocks in an unlinked sparse file, each at its offset in the
// volume. Its index takes one bit per block of the volume. The zero value is empty.
type spillFile struct {
	file       *spillfile.File
	bitmap     []uint64
	blockCount int
}

func (s *spillFile) hasBlock(index uint64) bool {
	return index/64 < uint64(len(s.bitmap)) && s.bitmap[index/64]&(1<<(index%64)) != 0
}

func (s *spillFile) hasBlocks(blocks blockset.Range) bool {
	for index := blocks.First; index < blocks.End; index++ {
		if !s.hasBlock(index) {
			return false
		}
	}
	return true
}

func (s *spillFile) removeBlock(index uint64) {
	if s.hasBlock(index) {
		s.bitmap[index/64] &^= 1 << (index % 64)
		s.blockCount--
	}
}

// truncateBlocks removes the blocks from blockCount on.
func (s *spillFile) truncateBlocks(blockCount uint64) {
	for index := blockCount; index < uint64(len(s.bitmap))*64; index++ {
		s.removeBlock(index)
	}
	s.bitmap = s.bitmap[:min(uint64(len(s.bitmap)), blockCount/64+1)]
}

// listBlocks yields the indexes in ascending order.
func (s *spillFile) listBlocks() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for wordIndex, word := range s.bitmap {
			for ; word != 0; word &= word - 1 {
				if !yield(uint64(wordIndex*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// writeBlocks stores consecutive blocks that the file does not have. It creates the file in directory if necessary.
func (s *spillFile) writeBlocks(directory string, first uint64, content []byte) error {
	if s.file == nil {
		file, err := spillfile.Create(cmp.Or(directory, FindTemporaryDirectory()))
		if err != nil {
			return err
		}
		s.file = file
	}
	if _, err := s.file.WriteAt(content, int64(first*blockSize)); err != nil {
		return fmt.Errorf("spill %d bytes at block %d: %w", len(content), first, err)
	}
	for index := first; index < first+uint64(len(content)/blockSize); index++ {
		for index/64 >= uint64(len(s.bitmap)) {
			s.bitmap = append(s.bitmap, 0)
		}
		s.bitmap[index/64] |= 1 << (index % 64)
		s.blockCount++
	}
	return nil
}

// FindTemporaryDirectory prefers /var/tmp, as SQLite does, because /tmp is often in memory.
func FindTemporaryDirectory() string {
	const diskDirectory = "/var/tmp"
	if os.Getenv("TMPDIR") == "" && unix.Access(diskDirectory, unix.W_OK) == nil {
		return diskDirectory
	}
	return os.TempDir()
}

// readFileBytes fills p from offset bytes into the block at first.
func readFileBytes(file io.ReaderAt, p []byte, first uint64, offset int) error {
	if _, err := file.ReadAt(p, int64(first*blockSize)+int64(offset)); err != nil {
		return fmt.Errorf("read %d bytes at block %d: %w", len(p), first, err)
	}
	return nil
}

// visitFileBlocks reads blocks from a spill file, or from the source of a bulk load.
func (m *Manager) visitFileBlocks(file io.ReaderAt, blocks blockset.Range, visit blockVisitor) error {
	buffer := m.runPool.Get().(*spillRun)
	defer m.runPool.Put(buffer)
	for index := blocks.First; index < blocks.End; {
		run := buffer[:min((blocks.End-index)*blockSize, uint64(len(buffer)))]
		if err := readFileBytes(file, run, index, 0); err != nil {
			return err
		}
		for content := range slices.Chunk(run, blockSize) {
			visit(index, content)
			index++
		}
	}
	return nil
}

func (s *spillFile) reset() {
	if s.file != nil {
		s.file.Close()
		*s = spillFile{}
	}
}
