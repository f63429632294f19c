package diskcache

import (
	"bytes"
	"crypto/aes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// An index file has an indexHeader, the database's name, a storedExtent for each resident extent in ascending order, and the SHA-256 of
// all that. Integers are little-endian. A database has two such files, which are written alternately; the higher Generation counts.
const (
	indexMagic       = 0x3178_6469_6364_6b70 // "pkdcidx1"
	indexFileCount   = 2
	storedExtentSize = 4 + 2 + 1 + 8 + 2*extentBlockCount/8
	maxNameSize      = 4096
	maxIndexSize     = placement.MaxDatabaseSize/(extentBlockCount*blockSize)*storedExtentSize + 2*maxNameSize
)

type indexHeader struct {
	Magic, Generation uint64
	// SaveTime is in seconds since 1970.
	SaveTime int64
	Position Position
	Key      [aes.BlockSize]byte
	NameSize uint32
}

type storedIndex struct {
	indexHeader
	name    string
	extents []storedExtent
}

type storedExtent struct {
	index uint32
	heat  uint16
	residentExtent
}

var errInvalidIndex = errors.New("invalid index file")

func getIndexFileName(stem string, generation uint64) string {
	return fmt.Sprintf("%s.index%d", stem, generation%indexFileCount)
}

func encodeIndex(index *storedIndex) []byte {
	index.Magic, index.NameSize = indexMagic, uint32(len(index.name))
	order := binary.LittleEndian
	data, _ := binary.Append(make([]byte, 0, len(index.extents)*storedExtentSize+maxNameSize), order, &index.indexHeader) // Its size is fixed.
	data = append(data, index.name...)
	for _, stored := range index.extents {
		data = order.AppendUint64(append(order.AppendUint16(order.AppendUint32(data, stored.index), stored.heat), stored.currentTable), stored.tableChecksum)
		for word := range stored.valid {
			data = order.AppendUint64(order.AppendUint64(data, stored.allocated[word]), stored.valid[word])
		}
	}
	digest := sha256.Sum256(data)
	return append(data, digest[:]...)
}

// decodeHeader needs only the start of a file, and does not verify it.
func decodeHeader(data []byte) (index *storedIndex, rest []byte, err error) {
	index = &storedIndex{}
	size, err := binary.Decode(data, binary.LittleEndian, &index.indexHeader)
	if err != nil || index.Magic != indexMagic || int64(index.NameSize) > int64(len(data)-size) || index.Position.Size > placement.MaxDatabaseSize {
		return nil, nil, errInvalidIndex
	}
	index.name = string(data[size:][:index.NameSize])
	return index, data[size+len(index.name):], nil
}

func decodeIndex(data []byte) (*storedIndex, error) {
	size, order := max(len(data)-sha256.Size, 0), binary.LittleEndian
	if digest := sha256.Sum256(data[:size]); !bytes.Equal(digest[:], data[size:]) {
		return nil, errInvalidIndex
	}
	index, data, err := decodeHeader(data[:size])
	if err != nil || len(data)%storedExtentSize != 0 {
		return nil, errInvalidIndex
	}
	for minIndex := uint32(0); len(data) > 0; data = data[storedExtentSize:] {
		stored := storedExtent{order.Uint32(data), order.Uint16(data[4:]), residentExtent{currentTable: data[6], tableChecksum: order.Uint64(data[7:]), isTableSaved: true}}
		for word := range stored.valid {
			stored.allocated[word], stored.valid[word] = order.Uint64(data[15+16*word:]), order.Uint64(data[23+16*word:])
		}
		if stored.index < minIndex || uint64(stored.index)*extentBlockCount >= placement.CountBlocks(index.Position.Size) || stored.currentTable > 1 {
			return nil, errInvalidIndex
		}
		index.extents, minIndex = append(index.extents, stored), stored.index+1
	}
	return index, nil
}

// readNewestIndex returns nil if there is no valid index file. With isHeaderOnly, the result is unverified and has no extents.
func (c *Cache) readNewestIndex(stem string, isHeaderOnly bool) (newest *storedIndex) {
	for generation := range uint64(indexFileCount) {
		index, err := c.readIndex(getIndexFileName(stem, generation), isHeaderOnly)
		if err == nil && getFileStem(index.name) == stem && (newest == nil || index.Generation > newest.Generation) {
			newest = index
		} else if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errInvalidIndex) { // A save may be running, or have been interrupted.
			c.reportError(err)
		}
	}
	return newest
}

func (c *Cache) readIndex(fileName string, isHeaderOnly bool) (index *storedIndex, err error) {
	file, err := c.directory.OpenFile(fileName, false)
	if err != nil {
		return nil, err
	}
	defer file.Close() //nolint:errcheck // It is only read.
	size, err := file.GetSize()
	if err != nil {
		return nil, err
	}
	if isHeaderOnly {
		size = min(size, maxNameSize)
	}
	data := make([]byte, min(size, maxIndexSize))
	if _, err := file.ReadAt(data, 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if isHeaderOnly {
		index, _, err = decodeHeader(data)
		return index, err
	}
	return decodeIndex(data)
}

func (c *Cache) writeIndex(fileName string, data []byte) error {
	file, err := c.directory.OpenFile(fileName, true)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	return errors.Join(err, file.Truncate(int64(len(data))), file.Close())
}

func (c *Cache) removeIndexFiles(stem string) (err error) {
	for generation := range uint64(indexFileCount) {
		if removeErr := c.directory.RemoveFile(getIndexFileName(stem, generation)); !errors.Is(removeErr, fs.ErrNotExist) {
			err = errors.Join(err, removeErr)
		}
	}
	return err
}
