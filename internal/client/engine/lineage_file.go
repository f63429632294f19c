package engine

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"sync"

	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
)

// An agent writes each change of a lineage to a file at once, so that the next agent continues it after a crash too. A stale or missing record proves nothing.
// A record is a savedLineage in the machine's byte order, and then its CRC-32 with engineabi.AgentVersion as the initial value.

const maxSavedLineageCount = 1 << 16

type savedLineage struct {
	Key                ServerKey
	OwnID, InheritedID uint64
	LastMark           volume.LogMark
}

var lineageRecordSize = binary.Size(savedLineage{}) + crc32.Size

// lineageFile assigns the records of a file to keys.
type lineageFile struct {
	file *os.File

	mutex        sync.Mutex
	keys         []ServerKey
	indexesByKey map[ServerKey]int
}

var savedLineages = lineageFile{indexesByKey: map[ServerKey]int{}}

// restoreLineages precedes the first open. It ignores records that are damaged or of another version.
func (f *lineageFile) restoreLineages(file *os.File) error {
	content, err := io.ReadAll(io.LimitReader(file, int64(maxSavedLineageCount*lineageRecordSize)))
	f.file = file
	for record := range slices.Chunk(content, lineageRecordSize) {
		saved, isValid := decodeLineage(record)
		if isValid {
			f.indexesByKey[saved.Key] = len(f.keys)
			lineages.Store(saved.Key, &lineage{saved: saved})
		}
		f.keys = append(f.keys, saved.Key)
	}
	return err
}

// saveLineage replaces a random record if the file has maxSavedLineageCount others.
func (f *lineageFile) saveLineage(saved savedLineage) {
	f.mutex.Lock()
	index, exists := f.indexesByKey[saved.Key]
	if !exists {
		if index = len(f.keys); index < maxSavedLineageCount {
			f.keys = append(f.keys, saved.Key)
		} else {
			index = rand.IntN(maxSavedLineageCount)
			delete(f.indexesByKey, f.keys[index])
		}
		f.keys[index], f.indexesByKey[saved.Key] = saved.Key, index
	}
	f.mutex.Unlock()
	_, _ = f.file.WriteAt(encodeLineage(saved), int64(index*lineageRecordSize)) // A full file system must not fail a commit.
}

func encodeLineage(saved savedLineage) []byte {
	record, _ := binary.Append(make([]byte, 0, lineageRecordSize), binary.NativeEndian, saved) // All fields have a fixed size.
	return binary.NativeEndian.AppendUint32(record, crc32.Update(engineabi.AgentVersion, crc32.IEEETable, record))
}

func decodeLineage(record []byte) (saved savedLineage, isValid bool) {
	if _, err := binary.Decode(record, binary.NativeEndian, &saved); err != nil || !slices.Equal(record, encodeLineage(saved)) {
		return savedLineage{}, false
	}
	return saved, true
}
