package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
)

const (
	testDirectory   = "log"
	testSegmentSize = minSegmentSize
)

// table is a minimal owner of a log: a map from keys to their latest versions.
type table struct {
	*Log
	mutex     sync.Mutex
	versions  map[uint32]uint32
	locations map[uint32]Location
}

// createEntry returns key, version and pseudorandom bytes that depend on both.
func createEntry(key, version uint32, size int) []byte {
	entry := make([]byte, 8+size)
	var seed [32]byte
	binary.LittleEndian.PutUint32(seed[0:], key)
	binary.LittleEndian.PutUint32(seed[4:], version)
	_, _ = rand.NewChaCha8(seed).Read(entry[copy(entry, seed[:8]):])
	return entry
}

// tryOpenTable does not start compaction.
func tryOpenTable(t testing.TB, fileSystem disk.FileSystem, options Options) (*table, error) {
	t.Helper()
	result := &table{versions: make(map[uint32]uint32), locations: make(map[uint32]Location)}
	var deadLocations []Location
	if options.SegmentSize == 0 {
		options.SegmentSize = testSegmentSize
	}
	var err error
	result.Log, err = Open(fileSystem, testDirectory, options, func(location Location, entry []byte) error {
		key, version := binary.LittleEndian.Uint32(entry), binary.LittleEndian.Uint32(entry[4:])
		if !bytes.Equal(entry, createEntry(key, version, len(entry)-8)) || version < result.versions[key] {
			t.Errorf("entry %+v (key %d, version %d) was never appended or is out of order", location, key, version)
		}
		if previous, isPresent := result.locations[key]; isPresent {
			deadLocations = append(deadLocations, previous)
		}
		result.versions[key], result.locations[key] = version, location
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, location := range deadLocations {
		result.Free(location)
	}
	// Close fails after a simulated crash. Tests that depend on its result call it themselves.
	t.Cleanup(func() { _ = result.Close() })
	return result, nil
}

func openTable(t testing.TB, fileSystem disk.FileSystem, options Options) *table {
	t.Helper()
	result, err := tryOpenTable(t, fileSystem, options)
	require.NoError(t, err)
	return result
}

func openCompactingTable(t testing.TB, fileSystem disk.FileSystem, options Options) *table {
	t.Helper()
	result := openTable(t, fileSystem, options)
	result.StartCompaction(result.compactSegment)
	return result
}

func (b *table) appendVersion(key uint32, size int, appendBytes func([]byte) (Location, Sequence, error)) (Sequence, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	location, sequence, err := appendBytes(createEntry(key, b.versions[key]+1, size))
	if err != nil {
		return 0, err
	}
	if previous, isPresent := b.locations[key]; isPresent {
		b.Free(previous)
	}
	b.versions[key]++
	b.locations[key] = location
	return sequence, nil
}

func (b *table) tryCommitVersion(key uint32, size int) error {
	if err := b.WaitForSpace(8 + size); err != nil {
		return err
	}
	sequence, err := b.appendVersion(key, size, b.Append)
	if errors.Is(err, ErrOverloaded) {
		return b.tryCommitVersion(key, size)
	} else if err != nil {
		return err
	}
	return b.WaitDurable(sequence)
}

// commitKeys commits a new version of each key in [0, keyCount), in a batch of its own.
func (b *table) commitKeys(t testing.TB, keyCount uint32, size int) {
	t.Helper()
	for key := range keyCount {
		require.NoError(t, b.tryCommitVersion(key, size))
	}
}

func (b *table) freeKey(key uint32) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.Free(b.locations[key])
	delete(b.locations, key)
}

func (b *table) compactSegment(segment uint64) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, key := range slices.Sorted(maps.Keys(b.locations)) {
		oldLocation := b.locations[key]
		if oldLocation.Segment > segment {
			continue
		}
		entry, err := b.Read(oldLocation)
		if err != nil {
			return err
		}
		location, _, err := b.AppendCopy(entry)
		if err != nil {
			return err
		}
		b.locations[key] = location
		b.Free(oldLocation)
	}
	return nil
}

// getFileOffset returns the file and the offset in it of the entry of key.
func (b *table) getFileOffset(key uint32) (string, int64) {
	b.Log.mutex.Lock()
	defer b.Log.mutex.Unlock()
	location := b.locations[key]
	return b.pool.getPath(b.segments[location.Segment-b.firstSegment].file.number), int64(location.Offset)
}

func (b *table) checkVersions(t testing.TB, expected map[uint32]uint32, expectsDamage bool) {
	t.Helper()
	if !maps.Equal(b.versions, expected) || b.IsDamaged() != expectsDamage {
		t.Fatalf("versions %v and IsDamaged %t, expected %v and %t", b.versions, b.IsDamaged(), expected, expectsDamage)
	}
}

// waitUntilIdle advances the simulated clock until compaction and shrinking have ended.
func waitUntilIdle() {
	time.Sleep(10 * shrinkInterval)
	synctest.Wait()
}

// countOperations returns a counter of the later operations of fileSystem.
func countOperations(fileSystem *memdisk.FileSystem) func(memdisk.OperationKind) int {
	var mutex sync.Mutex
	counts := make(map[memdisk.OperationKind]int)
	fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
		mutex.Lock()
		defer mutex.Unlock()
		counts[operation.Kind]++
		return nil
	})
	return func(kind memdisk.OperationKind) int {
		mutex.Lock()
		defer mutex.Unlock()
		return counts[kind]
	}
}
