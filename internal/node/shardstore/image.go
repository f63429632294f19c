package shardstore

import (
	"errors"
	"fmt"
	"math/big"

	"github.com/zeebo/xxh3"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

const imageFormatVersion = 1

// image says which windows of a shard are in frozen files instead of its own shard file. It is
// immutable, and is stored in a file of its own. A shard without such windows has a nil image.
type image struct {
	// id names the image's file, whose XXH3 is checksum. The shard's header holds both.
	id, checksum uint64
	files        []*frozenFile
}

// frozenFile is one image's reference to a former shard file, which any number of images can share. No window that
// an image refers to ever changes. A fold writes such a window whole to the shard's own file, and then drops the reference.
type frozenFile struct {
	name string
	// generation, maxStamp and extent are from the last header under which it was a shard file.
	generation, maxStamp uint64
	extent               slot
	// stamp, unless it is 0, replaces the stamps in the file, which are LSNs of another database.
	stamp uint64
	// windows has a bit for each window that the image takes from the file.
	windows *big.Int
}

// CodeFields implements codec.Value for the content of the image's file.
func (i *image) CodeFields(c *codec.Codec) {
	formatVersion := uint8(imageFormatVersion)
	if codec.CodeInteger(c, &formatVersion); formatVersion != imageFormatVersion {
		c.Reject("image has format version %d, expected %d", formatVersion, imageFormatVersion)
	}
	codec.CodeSlice(c, &i.files, func(c *codec.Codec, element **frozenFile) {
		if c.IsDecoding() {
			*element = &frozenFile{windows: new(big.Int)}
		}
		file := *element
		codec.CodeString(c, &file.name)
		codec.CodeInteger(c, &file.generation)
		codec.CodeInteger(c, &file.maxStamp)
		codec.CodeInteger(c, &file.extent)
		codec.CodeInteger(c, &file.stamp)
		bitmap := file.windows.Bytes()
		if codec.CodeBytes(c, &bitmap); c.IsDecoding() {
			file.windows.SetBytes(bitmap)
		}
	})
}

// codeImageReference codes the part of an image that a header holds. loadImage completes the result.
func codeImageReference(c *codec.Codec, field **image) {
	var reference image
	if *field != nil {
		reference = **field
	}
	if codec.CodeInteger(c, &reference.id); reference.id != 0 {
		if codec.CodeFixed64(c, &reference.checksum); c.IsDecoding() {
			*field = &image{id: reference.id, checksum: reference.checksum}
		}
	}
}

func getImageName(key Key, id uint64) string { return fmt.Sprintf("%s.%x.image", getFileName(key), id) }

// getWindowsBelow returns the set of the windows with a slot below end.
func getWindowsBelow(end slot) *big.Int {
	one := big.NewInt(1)
	windows := new(big.Int).Lsh(one, (uint(end)+windowSize-1)/windowSize)
	return windows.Sub(windows, one)
}

func (i *image) listFiles() []*frozenFile {
	if i == nil {
		return nil
	}
	return i.files
}

// findFile returns nil if the slot is in the shard's own file.
func (i *image) findFile(index slot) *frozenFile {
	for _, file := range i.listFiles() {
		if file.windows.Bit(int(index/windowSize)) != 0 {
			return file
		}
	}
	return nil
}

// getEnd returns the end of the last frozen window.
func (i *image) getEnd() (end slot) {
	for _, file := range i.listFiles() {
		end = max(end, slot(file.windows.BitLen())*windowSize)
	}
	return end
}

// getOwnWindows returns the windows that are in the shard's own file.
func (h *header) getOwnWindows() *big.Int {
	windows := getWindowsBelow(h.FileExtent)
	for _, file := range h.Image.listFiles() {
		windows.AndNot(windows, file.windows)
	}
	return windows
}

// getOwnExtent returns the end of the slots in the shard's own file.
func (h *header) getOwnExtent() slot {
	if h.Image == nil {
		return h.FileExtent
	}
	return min(h.FileExtent, slot(h.getOwnWindows().BitLen())*windowSize)
}

// keepWindows returns i if it has no other windows than kept, and else a new image or nil.
func (i *image) keepWindows(kept *big.Int) *image {
	result, isChanged := &image{}, false
	for _, file := range i.listFiles() {
		remaining := *file
		remaining.windows = new(big.Int).And(file.windows, kept)
		isChanged = isChanged || remaining.windows.Cmp(file.windows) != 0
		if remaining.windows.Sign() != 0 {
			result.files = append(result.files, &remaining)
		}
	}
	switch {
	case !isChanged:
		return i
	case len(result.files) == 0:
		return nil
	}
	return result
}

// createFileID returns a number that no file of a durable header of the shard has had.
func (s *Store) createFileID(state *header) uint64 {
	id := max(uint64(s.log.GetEnd()), state.FileID)
	if state.Image != nil {
		id = max(id, state.Image.id)
	}
	return id + 1
}

// writeImage makes created durable under id, with the names of all other new files. created may be nil.
func (s *Store) writeImage(key Key, created *image, id uint64) error {
	if created == nil {
		return nil
	}
	data := codec.AppendValue(nil, created)
	created.id, created.checksum = id, xxh3.Hash(data)
	if err := s.writeSmallFile(getImageName(key, id), data); err != nil {
		return err
	}
	return s.checkFlush(s.fileSystem.SyncDirectory(s.fileDirectory))
}

// writeSmallFile flushes the content, but not the name.
func (s *Store) writeSmallFile(name string, data []byte) error {
	file, err := s.createFile(s.getPath(name), 0)
	if err != nil {
		return wrapDiskError(err)
	}
	defer file.closeFile()
	if _, err := file.WriteAt(data, 0); err != nil {
		return errors.Join(wrapDiskError(err), s.removeFile(name))
	}
	return s.checkFlush(file.Sync())
}

// loadImage reads the files of an image from codeImageReference.
func (s *Store) loadImage(key Key, loaded *image) error {
	file, err := s.openExistingFile(s.getPath(getImageName(key, loaded.id)), 0)
	if err != nil {
		return err
	}
	defer file.closeFile()
	size, err := file.GetSize()
	if err != nil {
		return err
	}
	data := make([]byte, size)
	if err := file.readPadded(data, 0); err != nil {
		return err
	}
	if xxh3.Hash(data) != loaded.checksum {
		return fmt.Errorf("%w: %s has checksum %x, expected %x", errInvalidFile, file.path, xxh3.Hash(data), loaded.checksum)
	}
	return codec.DecodeValue(data, loaded)
}
