package wal

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
)

// runWorkload opens the log, checks it against acknowledged, and commits batches until an error. It updates acknowledged.
func runWorkload(t *testing.T, fileSystem disk.FileSystem, options Options, batchCount int, acknowledged map[uint32]uint32) {
	t.Helper()
	log, err := tryOpenTable(t, fileSystem, options)
	if err != nil {
		if batchCount == 0 {
			t.Fatal(err)
		}
		return
	}
	for key, version := range acknowledged {
		if log.versions[key] < version {
			t.Fatalf("key %d has version %d, expected at least %d", key, log.versions[key], version)
		}
	}
	if log.IsDamaged() {
		t.Fatal("a crash was reported as damage")
	}
	// What one Open has replayed, every later one must replay.
	maps.Copy(acknowledged, log.versions)
	log.StartCompaction(log.compactSegment)
	random := rand.New(rand.NewPCG(1, 2))
	for index := range batchCount {
		// The keys of the first batch stay live, so that compaction has to copy them.
		firstKey := uint32(2 * min(index, 1))
		_, _ = log.appendVersion(firstKey, random.IntN(1000), log.Append)
		if log.tryCommitVersion(firstKey+1, random.IntN(6000)) != nil {
			break
		}
		maps.Copy(acknowledged, log.versions)
		synctest.Wait()
	}
	_ = log.Close()
}

func TestFaultAtEveryOperationLosesNothingAcknowledged(t *testing.T) {
	crash, kill := (*memdisk.FileSystem).Crash, (*memdisk.FileSystem).Kill
	for name, test := range map[string]struct {
		options    Options
		sectorSize int
		injector   memdisk.Injector
	}{
		"power loss":      {injector: memdisk.Injector{Stop: crash}},
		"power loss bulk": {options: Options{IsBulk: true, IsLazy: true}, sectorSize: 4096, injector: memdisk.Injector{Stop: crash}},
		"kill":            {injector: memdisk.Injector{Stop: kill}},
		"EIO":             {injector: memdisk.Injector{Err: syscall.EIO}},
		"ENOSPC":          {injector: memdisk.Injector{Err: syscall.ENOSPC}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for faultIndex, isInjected := 0, true; isInjected && !t.Failed(); faultIndex++ {
				synctest.Test(t, func(t *testing.T) {
					t.Logf("fault at operation %d", faultIndex)
					acknowledged := make(map[uint32]uint32)
					fileSystem := memdisk.New(memdisk.Options{Seed: uint64(faultIndex), SectorSize: test.sectorSize})
					fileSystem, isInjected = test.injector.RunWithFault(fileSystem, faultIndex, func() {
						runWorkload(t, fileSystem, test.options, 40, acknowledged)
					})
					// The second fault hits the recovery from the first, or the writes over its torn tail.
					fileSystem, _ = memdisk.Injector{Stop: crash}.RunWithFault(fileSystem, faultIndex%61, func() {
						runWorkload(t, fileSystem, test.options, 5, acknowledged)
					})
					runWorkload(t, fileSystem, test.options, 0, acknowledged)
				})
			}
		})
	}
}

func TestTornTailNeverResurfaces(t *testing.T) {
	const alignedSize = disk.Alignment - headerSize - 8
	fileSystem := memdisk.New(memdisk.Options{})
	log := openTable(t, fileSystem, Options{})
	_, err := log.appendVersion(0, alignedSize, log.Append)
	require.NoError(t, errors.Join(err, log.tryCommitVersion(1, alignedSize)))
	tornPath, tornOffset := log.getFileOffset(0)
	fileSystem = fileSystem.Crash()
	require.NoError(t, fileSystem.FlipBit(tornPath, tornOffset+100))

	// The replacement of the torn entry ends exactly where the intact second entry starts.
	log = openTable(t, fileSystem, Options{})
	log.checkVersions(t, nil, false)
	require.NoError(t, log.tryCommitVersion(2, alignedSize))
	openTable(t, fileSystem.Crash(), Options{}).checkVersions(t, map[uint32]uint32{2: 1}, false)
}

func TestBitFlipIsDetectedAndCostsOneBatch(t *testing.T) {
	const keyCount = 30
	original := memdisk.New(memdisk.Options{})
	log := openTable(t, original, Options{})
	log.commitKeys(t, keyCount, 1200)
	killed := original.Clone()
	require.NoError(t, log.Close())
	for key := range uint32(keyCount) {
		path, offset := log.getFileOffset(key)
		// The size, link, tag, checksum and payload.
		for _, fieldOffset := range []int64{0, 3, 4, 6, 8, headerSize + 50} {
			for _, source := range []*memdisk.FileSystem{original, killed} {
				fileSystem := source.Clone()
				require.NoError(t, fileSystem.FlipBit(path, offset+fieldOffset))
				expected := maps.Clone(log.versions)
				delete(expected, key)
				// Without a Close, the last batch may have been torn.
				openTable(t, fileSystem, Options{}).checkVersions(t, expected, source == original || key < keyCount-1)
			}
		}
	}
}

func TestCorruptByteIsNoErasureMark(t *testing.T) {
	original := memdisk.New(memdisk.Options{})
	log := openTable(t, original, Options{})
	log.commitKeys(t, 3, 1200)
	require.NoError(t, log.Close())
	path, offset := log.getFileOffset(1)
	for _, isPayloadCorrupt := range []bool{false, true} {
		fileSystem, expected := original.Clone(), maps.Clone(log.versions)
		file, err := fileSystem.OpenFile(path, 0)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte{erasedMark}, offset+erasedMarkOffset)
		require.NoError(t, errors.Join(err, file.Close()))
		if isPayloadCorrupt {
			require.NoError(t, fileSystem.FlipBit(path, offset+headerSize+50))
			delete(expected, 1)
		}
		openTable(t, fileSystem, Options{}).checkVersions(t, expected, isPayloadCorrupt)
	}
}

func TestReadDetectsABitFlip(t *testing.T) {
	fileSystem := memdisk.New(memdisk.Options{})
	log := openTable(t, fileSystem, Options{})
	log.commitKeys(t, 1, 100)
	path, offset := log.getFileOffset(0)
	require.NoError(t, fileSystem.FlipBit(path, offset+50))
	if _, err := log.Read(log.locations[0]); !errors.Is(err, ErrCorrupt) {
		t.Errorf("Read: %v, expected StatusCorrupt", err)
	}
}

func truncateFile(fileSystem disk.FileSystem, path string) error {
	file, err := fileSystem.OpenFile(path, 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Truncate(30), file.Close())
}

func TestDamagedFileIsReportedUntilTheOwnerHasReacted(t *testing.T) {
	const keyCount = 40
	original := memdisk.New(memdisk.Options{})
	log := openTable(t, original, Options{})
	// Eight entries fill a segment exactly.
	log.commitKeys(t, keyCount, testSegmentSize/8-headerSize-8)
	original = original.Kill()
	// Open deletes a file that was still being created.
	require.NoError(t, openTable(t, original, Options{}).Close())
	for _, path := range original.ListFiles() {
		expected := maps.Clone(log.versions)
		maps.DeleteFunc(expected, func(key, _ uint32) bool {
			entryPath, _ := log.getFileOffset(key)
			return entryPath == path
		})
		for _, damageFile := range []func(disk.FileSystem, string) error{disk.FileSystem.RemoveFile, truncateFile} {
			synctest.Test(t, func(t *testing.T) {
				t.Logf("damaged file: %s", path)
				fileSystem := original.Clone()
				require.NoError(t, damageFile(fileSystem, path))
				// One copy of the manifest is enough.
				isSegment := strings.HasSuffix(path, segmentSuffix)
				for range 2 {
					openTable(t, fileSystem, Options{}).checkVersions(t, expected, isSegment)
					fileSystem = fileSystem.Crash()
				}
				openCompactingTable(t, fileSystem, Options{})
				waitUntilIdle()
				openTable(t, fileSystem.Crash(), Options{}).checkVersions(t, expected, false)
			})
		}
	}
}

func TestMissingManifestIsDamage(t *testing.T) {
	fileSystem := memdisk.New(memdisk.Options{})
	log := openTable(t, fileSystem, Options{})
	log.commitKeys(t, 3, 100)
	require.NoError(t, errors.Join(log.Close(), fileSystem.RemoveFile("log/manifest-a"), fileSystem.FlipBit("log/manifest-b", 20)))
	openTable(t, fileSystem, Options{}).checkVersions(t, nil, true)
	openTable(t, memdisk.New(memdisk.Options{}), Options{MustExist: true}).checkVersions(t, nil, true)
}

func TestOneManifestCopySurvivesTwoInterruptedSaves(t *testing.T) {
	// A save writes and syncs each of the two copies.
	const operationCount, seedCount = 4, 50
	crash, kill := (*memdisk.FileSystem).Crash, (*memdisk.FileSystem).Kill
	for seed := range operationCount * operationCount * seedCount {
		for _, firstStop := range []func(*memdisk.FileSystem) *memdisk.FileSystem{crash, kill} {
			fileSystem := memdisk.New(memdisk.Options{Seed: uint64(seed)})
			// The first save completes, and the last one only checks what the interrupted two have left.
			faultIndexes := []int{operationCount, seed % operationCount, seed / operationCount % operationCount, 0}
			for step, stop := range []func(*memdisk.FileSystem) *memdisk.FileSystem{crash, firstStop, crash, crash} {
				var files manifestFiles
				if previous, err := files.loadLatest(fileSystem, ".", slog.Default()); err != nil || previous == nil && step > 0 {
					t.Fatalf("seed %d, step %d: no valid manifest, error %v", seed, step, err)
				}
				fileSystem, _ = memdisk.Injector{Stop: stop}.RunWithFault(fileSystem, faultIndexes[step], func() {
					// Revisions differ in several sectors, so a torn copy is invalid.
					_, _ = files.writeCopies(&manifest{fileNumbers: slices.Repeat([]uint64{uint64(step)}, 2000)}, (&Log{}).overwriteExtent)
				})
			}
		}
	}
}

func TestUnknownFormatVersionIsRejected(t *testing.T) {
	data := encodeManifest(&manifest{})
	if version := binary.LittleEndian.Uint32(data[8:]); version != 2 {
		t.Fatalf("format version is %d, expected 2", version)
	}
	data[8] = 3
	binary.LittleEndian.PutUint64(data, xxh3.Hash(data[8:manifestHeaderSize+int(data[12])]))
	if _, err := decodeManifest(data); err == nil || errors.Is(err, errInvalidManifest) {
		t.Errorf("decodeManifest: %v, expected an error about the version", err)
	}
}

func FuzzDecodeManifest(f *testing.F) {
	f.Add(encodeManifest(&manifest{revision: 3, segmentSize: testSegmentSize, fileNumbers: []uint64{4, 2}, runs: []run{{1, 2, 3}}})[:64])
	f.Fuzz(func(t *testing.T, data []byte) {
		// A correct checksum lets the input reach the decoder of the fields.
		if len(data) > manifestHeaderSize {
			end := min(len(data), manifestHeaderSize+int(data[12]))
			binary.LittleEndian.PutUint64(data, xxh3.Hash(data[8:end]))
		}
		if expected, err := decodeManifest(data); err == nil {
			if actual, err := decodeManifest(encodeManifest(expected)); err != nil || !reflect.DeepEqual(actual, expected) {
				t.Errorf("round trip gave %+v and %v, expected %+v", actual, err, expected)
			}
		}
	})
}

// FuzzReplay overwrites a part of any file. Replay must yield only entries that were appended, and report any loss.
func FuzzReplay(f *testing.F) {
	original := memdisk.New(memdisk.Options{})
	log := openTable(f, original, Options{})
	log.commitKeys(f, 20, 3000)
	require.NoError(f, log.Close())
	paths := original.ListFiles()
	f.Add(uint8(0), uint16(0), []byte{0xff, 0xff, 0x7f, 0})
	f.Add(uint8(1), uint16(3000), make([]byte, 5000))
	f.Add(uint8(len(paths)-1), uint16(12), []byte{0xff})
	f.Fuzz(func(t *testing.T, pathIndex uint8, offset uint16, data []byte) {
		fileSystem := original.Clone()
		file, err := fileSystem.OpenFile(paths[int(pathIndex)%len(paths)], 0)
		require.NoError(t, err)
		_, err = file.WriteAt(data, int64(offset%testSegmentSize))
		require.NoError(t, err)
		if replayed := openTable(t, fileSystem, Options{}); !replayed.IsDamaged() {
			replayed.checkVersions(t, log.versions, false)
		}
	})
}
