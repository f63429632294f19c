package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"path"

	"github.com/zeebo/xxh3"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

// Manifest layout, little-endian:
//
//	checksum (8 bytes) | formatVersion (4 bytes) | size (4 bytes) | fields (size bytes)
//
// checksum is the XXH3 of the rest. formatVersion also covers the entry layout.
// Version 1 differs only in that it lacks the position.
const (
	manifestHeaderSize = 16
	formatVersion      = 2
)

var errInvalidManifest = errors.New("manifest is truncated or has a wrong checksum")

// run is the range of positions that one Open wrote.
type run struct {
	number uint64
	start  uint64
	// durableEnd is a position up to which the entries are known to be complete.
	// Only the last run can have entries beyond it.
	durableEnd uint64
}

func (r *run) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &r.number)
	codec.CodeInteger(c, &r.start)
	codec.CodeInteger(c, &r.durableEnd)
}

// manifest says which files hold the log.
type manifest struct {
	revision     uint64
	segmentSize  uint64
	firstSegment uint64
	// fileNumbers has one element for each segment from firstSegment on, including those not written yet.
	fileNumbers []uint64
	// start is the position from which entries are replayed.
	start     uint64
	runs      []run
	isDamaged bool
	// position has an End of 0 until an Open has found where its incarnation ended.
	position Position
	// isVersion1 is set while a manifest of that format version is decoded.
	isVersion1 bool
}

func (m *manifest) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &m.revision)
	codec.CodeInteger(c, &m.segmentSize)
	codec.CodeInteger(c, &m.firstSegment)
	codec.CodeSlice(c, &m.fileNumbers, codec.CodeInteger)
	codec.CodeInteger(c, &m.start)
	codec.CodeValues(c, &m.runs)
	codec.CodeBool(c, &m.isDamaged)
	if !m.isVersion1 {
		codec.CodeInteger(c, &m.position.Incarnation)
		codec.CodeInteger(c, &m.position.End)
	}
}

// encodeManifest returns m padded and aligned for a direct write.
func encodeManifest(m *manifest) []byte {
	data := codec.AppendValue(make([]byte, manifestHeaderSize), m)
	binary.LittleEndian.PutUint32(data[8:], formatVersion)
	binary.LittleEndian.PutUint32(data[12:], uint32(len(data)-manifestHeaderSize))
	binary.LittleEndian.PutUint64(data, xxh3.Hash(data[8:]))
	padded := disk.AllocateAligned(int(alignUp(uint64(len(data)), disk.Alignment)))
	copy(padded, data)
	return padded
}

func decodeManifest(data []byte) (*manifest, error) {
	if len(data) < manifestHeaderSize {
		return nil, errInvalidManifest
	}
	end := manifestHeaderSize + int(binary.LittleEndian.Uint32(data[12:]))
	if end > len(data) || xxh3.Hash(data[8:end]) != binary.LittleEndian.Uint64(data) {
		return nil, errInvalidManifest
	}
	version := binary.LittleEndian.Uint32(data[8:])
	if version == 0 || version > formatVersion {
		return nil, fmt.Errorf("format version is %d, expected 1 to %d", version, formatVersion)
	}
	m := &manifest{isVersion1: version == 1}
	return m, codec.DecodeValue(data[manifestHeaderSize:end], m)
}

// manifestFiles holds two copies of the manifest. They are overwritten one
// after the other, and a revision takes effect when both have it, so either
// copy is sufficient after a crash or corruption.
type manifestFiles struct {
	// files are in write order: the last one is valid whenever a write begins.
	files         []disk.File
	revision      uint64
	allocatedSize uint64
}

// loadLatest opens the copies and returns the latest valid manifest, or nil if there is none.
// An unreadable copy may be valid, so the other one then has to be.
func (f *manifestFiles) loadLatest(fileSystem disk.FileSystem, directory string, logger *slog.Logger) (*manifest, error) {
	var latest *manifest
	var readErr error
	var latestIndex int
	for index, name := range []string{"manifest-a", "manifest-b"} {
		file, err := fileSystem.OpenFile(path.Join(directory, name), disk.OpenCreate|disk.OpenDirect)
		if err != nil {
			return nil, err
		}
		f.files = append(f.files, file)
		data, err := readManifest(file)
		if err != nil {
			readErr = fmt.Errorf("read %s: %w", name, err)
			continue
		}
		m, err := decodeManifest(data)
		switch {
		case errors.Is(err, errInvalidManifest):
		case err != nil:
			return nil, fmt.Errorf("read %s: %w", name, err)
		case m.revision > f.revision:
			latest, latestIndex, f.revision = m, index, m.revision
		}
	}
	if readErr != nil {
		if latest == nil {
			return nil, readErr
		}
		logger.Warn("replacing an unreadable copy of the manifest", "error", readErr)
	}
	f.files[1], f.files[latestIndex] = f.files[latestIndex], f.files[1]
	// A process that was killed while it wrote the latest copy may not have made it durable.
	return latest, errors.Join(f.files[1].Sync(), fileSystem.SyncDirectory(directory))
}

// readManifest reads only the pages that the header claims: no write would replace a bad sector in a later one.
func readManifest(file disk.File) ([]byte, error) {
	fileSize, err := file.GetSize()
	if err != nil || fileSize < disk.Alignment {
		return nil, err
	}
	data := disk.AllocateAligned(disk.Alignment)
	if err := readExtents([]extent{{file, 0, data}}); err != nil {
		return nil, err
	}
	size := alignUp(manifestHeaderSize+uint64(binary.LittleEndian.Uint32(data[12:])), disk.Alignment)
	if size == disk.Alignment || size > uint64(fileSize) {
		return data, nil
	}
	data = disk.AllocateAligned(int(size))
	return data, readExtents([]extent{{file, 0, data}})
}

// reserveSpace ensures that a manifest of fileCount files can be saved on a full disk.
func (f *manifestFiles) reserveSpace(fileCount int) error {
	const fixedSize, sizePerFile = disk.Alignment / 2, 5
	size := alignUp(uint64(fixedSize+fileCount*sizePerFile), disk.Alignment)
	if size <= f.allocatedSize {
		return nil
	}
	for _, file := range f.files {
		if err := file.Allocate(int64(size)); err != nil {
			return err
		}
	}
	f.allocatedSize = size
	return nil
}

func (f *manifestFiles) writeCopies(m *manifest, write func(extent) error) (writtenSize uint64, err error) {
	f.revision++
	m.revision = f.revision
	data := encodeManifest(m)
	for _, file := range f.files {
		if err := write(extent{file, 0, data}); err != nil {
			return 0, fmt.Errorf("write manifest revision %d: %w", m.revision, err)
		}
	}
	return uint64(len(f.files) * len(data)), nil
}

func (f *manifestFiles) close() (err error) {
	for _, file := range f.files {
		err = errors.Join(err, file.Close())
	}
	return err
}
