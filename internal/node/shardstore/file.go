package shardstore

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// Layout of a shard file, little-endian, in pages of one block:
//
//	file:        header page | window...
//	header:      format version (8 bytes) | generation (8) | base generation (8) | checksum (8)
//	window:      table page | windowSize blocks, by slot
//	table entry: block checksum (8 bytes) | stamp (6) | entry checksum (2)
//
// The header's checksum is the XXH3 of the file's path and the preceding fields.
// An entry's is the low half of the CRC-32 of its preceding fields. The stamp is
// an upper bound of the LSN that last changed the block.
//
// Each write of the file draws a random generation, which the log then records. The base is the generation that the
// log had before, so the file of an interrupted write is valid too. Any other is stale, or from another history of the node.
// Version 1 has no base, and counts its generations, which are all below minRandomGeneration.
const (
	countedFileFormatVersion = 1
	fileFormatVersion        = 2
	minRandomGeneration      = 1 << 63
	blockSize                = placement.BlockSize
	fileHeaderSize           = 32
	tableEntrySize           = 16
	windowSize               = blockSize / tableEntrySize
	maxStamp                 = 1<<48 - 1
)

// errInvalidFile reports a shard file or run file that is missing, stale or not identifiable.
var errInvalidFile = errors.New("shard file is invalid")

func getTableOffset(index slot) int64 {
	return blockSize + int64(index/windowSize)*(1+windowSize)*blockSize + int64(index%windowSize)*tableEntrySize
}

func getBlockOffset(index slot) int64 {
	return (2 + int64(index/windowSize) + int64(index)) * blockSize
}

// tableEntry describes one block. Its checksum is 0 if nothing is known about the block.
type tableEntry struct {
	checksum uint64
	stamp    uint64
}

func (e tableEntry) encodeEntry(data []byte) {
	binary.LittleEndian.PutUint64(data, e.checksum)
	binary.LittleEndian.PutUint64(data[8:], e.stamp)
	binary.LittleEndian.PutUint16(data[14:], uint16(crc32.ChecksumIEEE(data[:14])))
}

func decodeTableEntry(data []byte) tableEntry {
	if binary.LittleEndian.Uint16(data[14:]) != uint16(crc32.ChecksumIEEE(data[:14])) {
		return tableEntry{}
	}
	return tableEntry{binary.LittleEndian.Uint64(data), binary.LittleEndian.Uint64(data[8:]) & maxStamp}
}

// getFileName uses a cryptographic hash, because clients choose database names.
func getFileName(key Key) string {
	hash := sha256.Sum256([]byte(key.Name))
	return hex.EncodeToString(hash[:16]) + "-" + strconv.Itoa(int(key.Shard))
}

func (s *Store) getPath(fileName string) string { return s.fileDirectory + "/" + fileName }

func (h *header) getOwnFileName(key Key) string {
	if h.FileID == 0 {
		return getFileName(key)
	}
	return fmt.Sprintf("%s.%x", getFileName(key), h.FileID)
}

// createGeneration returns a number that no other call returns, in any process.
func (s *Store) createGeneration() uint64 {
	return xxh3.HashSeed(binary.LittleEndian.AppendUint64(nil, s.generationCount.Add(1)), s.options.Seed) | minRandomGeneration
}

// encodeFileHeader takes the fields that precede the checksum.
func encodeFileHeader(path string, fields ...uint64) []byte {
	data := make([]byte, 0, fileHeaderSize)
	for _, field := range fields {
		data = binary.LittleEndian.AppendUint64(data, field)
	}
	return binary.LittleEndian.AppendUint64(data, xxh3.Hash(data)^xxh3.HashString(path))
}

// shardFile is an open shard file. Every operation but a point read opens it by
// path, which detects a file that was deleted or replaced meanwhile.
type shardFile struct {
	disk.File
	path string
	// generation is that of the log until a write replaces it. The file may have an unflushed successor.
	generation uint64
	// runFiles are opened and closed with the shard file.
	runFiles [levelCount]runFile
	// frozen is nil unless the shard has an image.
	frozen *imageReader
}

// openFile opens and identifies the shard file and the run files that expected describes.
func (s *Store) openFile(shard *shard, expected *header, flags disk.OpenFlags) (*shardFile, error) {
	file, err := s.openExistingFile(s.getPath(expected.getOwnFileName(shard.key)), flags)
	if err != nil {
		return nil, s.reportOpenError(shard, err)
	}
	if expected.Image != nil {
		file.frozen = &imageReader{store: s, shard: shard, image: expected.Image, flags: flags}
	}
	file.generation, err = expected.FileGeneration, file.verifyHeader(expected.FileGeneration)
	for level, reference := range expected.RunFiles {
		if err == nil && reference.ID != 0 {
			file.runFiles[level], err = s.openRunFile(shard, level, reference, flags)
		}
	}
	if err != nil {
		file.closeFile()
		return nil, s.reportOpenError(shard, err)
	}
	return file, nil
}

func (s *Store) openExistingFile(path string, flags disk.OpenFlags) (*shardFile, error) {
	file, err := s.fileSystem.OpenFile(path, flags)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", errInvalidFile, err)
	} else if err != nil {
		return nil, err
	}
	return &shardFile{File: file, path: path}, nil
}

// verifyHeader fails unless the file has the generation that the log has recorded, or a successor.
func (f *shardFile) verifyHeader(expected uint64) error {
	data := make([]byte, fileHeaderSize)
	if err := f.readPadded(data, 0); err != nil {
		return err
	}
	return f.checkHeader(data, expected)
}

// checkHeader is verifyHeader for the header in data.
func (f *shardFile) checkHeader(data []byte, expected uint64) error {
	generation, base := binary.LittleEndian.Uint64(data[8:]), binary.LittleEndian.Uint64(data[16:])
	if (generation == expected || base == expected) && bytes.Equal(data, encodeFileHeader(f.path, fileFormatVersion, generation, base)) ||
		generation >= expected && bytes.HasPrefix(data, encodeFileHeader(f.path, countedFileFormatVersion, generation)) {
		return nil
	}
	return fmt.Errorf("%w: %s has header %x, expected generation %#x", errInvalidFile, f.path, data, expected)
}

// createFile replaces whatever an interrupted write or removal has left at path.
func (s *Store) createFile(path string, generation uint64) (*shardFile, error) {
	file, err := s.fileSystem.OpenFile(path, disk.OpenCreate)
	if err != nil {
		return nil, err
	}
	if err := file.Truncate(0); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &shardFile{File: file, path: path, generation: generation}, nil
}

func (s *Store) removeFile(name string) error {
	if err := s.fileSystem.RemoveFile(s.getPath(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// readPadded fills data from offset, with zeros where the file is short, which the
// checksums then reveal. After an error the zeros say nothing about the file. f may be nil.
func (f *shardFile) readPadded(data []byte, offset int64) (err error) {
	size := 0
	if f != nil {
		size, err = f.ReadAt(data, offset)
	}
	if clear(data[size:]); errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// writePieces splits data into aligned writes of at most maxWriteSize. Linux caches
// one large write as one large folio, and each later write of a block then costs
// CPU time in proportion to the folio; see journal/shard-storage.md.
func (f *shardFile) writePieces(data []byte, offset int64) error {
	const maxWriteSize = 16 << 10
	for len(data) > 0 {
		size, err := f.WriteAt(data[:min(int64(len(data)), maxWriteSize-offset%maxWriteSize)], offset)
		if err != nil {
			return err
		}
		data, offset = data[size:], offset+int64(size)
	}
	return nil
}

// trimSlots frees the slots from extent on.
func (f *shardFile) trimSlots(extent slot) error {
	if size, err := f.GetSize(); err != nil || size <= getFileSize(extent) {
		return err
	}
	return f.Truncate(getFileSize(extent))
}

// extendToSlots gives the file at least the size of extent slots.
func (f *shardFile) extendToSlots(extent slot) error {
	if size, err := f.GetSize(); err != nil || size >= getFileSize(extent) {
		return err
	}
	return f.Truncate(getFileSize(extent))
}

func getFileSize(extent slot) int64 {
	if extent == 0 {
		return fileHeaderSize
	}
	return getBlockOffset(extent-1) + blockSize
}

// closeFile ignores errors, since every write that matters is followed by a flush. f may be nil.
func (f *shardFile) closeFile() {
	if f != nil {
		_ = f.Close()
		f.frozen.closeFiles()
		for _, opened := range f.runFiles {
			opened.file.closeFile()
		}
	}
}
