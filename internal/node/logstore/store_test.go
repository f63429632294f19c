package logstore

import (
	"bytes"
	"errors"
	"math"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func TestReadLogPagesThroughTheRequestedRange(t *testing.T) {
	store := openStore(t, memdisk.New(memdisk.Options{}))
	database, commit := store.CreateDatabase("a", 0), createCommitter(t, store)
	sizes := map[uint64]int{1: 10, 2: maxPageSize * 2 / 3, 3: maxPageSize + 1, 5: 0, 6: 10, 7: 10}
	for lsn, size := range sizes {
		require.NoError(t, store.WaitForSpace(size))
		commit(database.PutRecord(4, createRecord(lsn, 1, size)))
	}
	var pages [][]uint64
	for firstLSN, isLastPage := uint64(2), false; !isLastPage; {
		page, err := database.ReadLog(firstLSN, 6, false)
		require.NoError(t, err)
		var lsns []uint64
		for _, actual := range page.Entries {
			lsn := actual.Record.LSN
			if !reflect.DeepEqual(actual, wire.LogEntry{Epoch: 4, Record: *createRecord(lsn, 1, sizes[lsn])}) {
				t.Errorf("entry %d differs from what was stored", lsn)
			}
			lsns, firstLSN = append(lsns, lsn), lsn+1
		}
		pages, isLastPage = append(pages, lsns), page.IsLastPage
	}
	if expected := [][]uint64{{2}, {3}, {5, 6}}; !reflect.DeepEqual(pages, expected) {
		t.Errorf("pages have the LSNs %v, expected %v", pages, expected)
	}
	if _, _, last := database.GetState(); last != createRecord(7, 1, 10).Position {
		t.Errorf("last position is %+v, expected that of record 7", last)
	}
}

func TestReadLogReportsOnlyADurableCheckpoint(t *testing.T) {
	fileSystem := memdisk.New(memdisk.Options{})
	database := openStore(t, fileSystem).CreateDatabase("a", 0)
	_, err := database.SetCheckpoint(createCheckpoint(9))
	require.NoError(t, err)
	expected := readWholeLog(t, database, true).Checkpoint
	if _, actual, last := openStore(t, fileSystem.CloneDurable()).GetDatabase("a", 0).GetState(); !reflect.DeepEqual(actual, expected) || last.LSN != 9 {
		t.Errorf("durable checkpoint is %+v and last position %+v, expected %+v", actual, last, expected)
	}
}

func TestDropGroupRemovesOnlyItsDatabases(t *testing.T) {
	store := openStore(t, memdisk.New(memdisk.Options{}))
	dropped := store.CreateDatabase("b", 1)
	expected := []*Database{store.CreateDatabase("z", 2), store.CreateDatabase("a", 2)}
	slices.Reverse(expected)
	require.NoError(t, store.DropGroup(1))
	if actual := slices.Concat(store.ListDatabases(1), store.ListDatabases(2)); !slices.Equal(actual, expected) {
		t.Errorf("databases are %v, expected %v", actual, expected)
	}
	_, lockErr := dropped.SetLock(wire.Lock{Epoch: 1})
	_, recordErr := dropped.PutRecord(1, createRecord(1, 1, 0))
	_, checkpointErr := dropped.SetCheckpoint(createCheckpoint(1))
	_, readErr := dropped.ReadLog(0, 1, true)
	for index, err := range []error{lockErr, recordErr, checkpointErr, readErr, dropped.PutChunk(wire.ChunkID{LSN: 1}, nil)} {
		if !errors.Is(err, wire.StatusNotFound) {
			t.Errorf("call %d on a dropped database: %v, expected StatusNotFound", index, err)
		}
	}
}

// cycleLogs writes and trims many segments of both logs, which forces compaction of any older entries.
func cycleLogs(t *testing.T, store *Store) {
	t.Helper()
	database, commit := store.CreateDatabase("busy", 1), createCommitter(t, store)
	_, _, last := database.GetState()
	for lsn := last.LSN + 1; lsn < last.LSN+200; lsn++ {
		record := createRecord(lsn, 1, 4000)
		require.NoError(t, database.PutChunk(wire.ChunkID{LSN: lsn}, record.Payload))
		commit(database.PutRecord(1, record))
		commit(database.SetCheckpoint(createCheckpoint(lsn)))
	}
}

// createIdleDatabase stores record 1 and a chunk, both of which it returns, in group 0.
func createIdleDatabase(t *testing.T, store *Store) (database *Database, record *wire.Record, chunkID wire.ChunkID, chunk []byte) {
	t.Helper()
	database, record, chunkID, chunk = store.CreateDatabase("idle", 0), createRecord(1, 1, 500), wire.ChunkID{LSN: 2}, createPayload(7, 500)
	commit := createCommitter(t, store)
	commit(database.PutRecord(1, record))
	require.NoError(t, database.PutChunk(chunkID, chunk))
	commit(store.SetCatchUpGeneration(0, 5))
	return database, record, chunkID, chunk
}

func TestOwnerlessDatabasePinsNoSpaceAndStaysReadable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := memdisk.New(memdisk.Options{})
		store := openStore(t, fileSystem)
		database, record, chunkID, chunk := createIdleDatabase(t, store)
		var reader sync.WaitGroup
		finished := make(chan struct{})
		reader.Go(func() {
			for {
				page, logErr := database.ReadLog(1, 1, false)
				actualChunk, chunkErr := database.ReadChunk(chunkID)
				if err := errors.Join(logErr, chunkErr); err != nil || !reflect.DeepEqual(&page.Entries[0].Record, record) || !bytes.Equal(actualChunk, chunk) {
					t.Errorf("a read during compaction returned wrong data or the error %v", err)
					return
				}
				select {
				case <-finished:
					return
				default:
				}
			}
		})
		cycleLogs(t, store)
		close(finished)
		reader.Wait()
		waitUntilIdle()
		if usedBytes, limit := fileSystem.GetUsedBytes(), uint64(22*testSegmentSize); usedBytes > limit {
			t.Errorf("%d bytes on disk, expected at most %d", usedBytes, limit)
		}
		waitUntilIdle() // The erasure ends within two minutes of the last trim.
		expected := store.GetCounters()
		waitForErasure()
		if actual := store.GetCounters(); !slices.Equal(actual, expected) {
			t.Errorf("counters of an idle store changed from %v to %v", expected, actual)
		}
	})
}

// corruptPayload flips a bit in the file that contains payload.
func corruptPayload(t *testing.T, fileSystem *memdisk.FileSystem, payload []byte) {
	t.Helper()
	for _, path := range fileSystem.ListFiles() {
		file, err := fileSystem.OpenFile(path, 0)
		require.NoError(t, err)
		content := make([]byte, testSegmentSize)
		size, _ := file.ReadAt(content, 0)
		if offset := bytes.Index(content[:size], payload); offset >= 0 {
			require.NoError(t, fileSystem.FlipBit(path, int64(offset)))
			return
		}
	}
	t.Fatal("no file contains the payload")
}

func TestDamageMakesEveryGroupBlankOnce(t *testing.T) {
	for _, target := range []string{"record", "chunk", "chunk log"} {
		t.Run(target, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fileSystem := memdisk.New(memdisk.Options{})
				store := openStore(t, fileSystem)
				_, record, _, chunk := createIdleDatabase(t, store)
				require.NoError(t, store.Close())
				if payload := map[string][]byte{"record": record.Payload, "chunk": chunk}[target]; payload != nil {
					corruptPayload(t, fileSystem, payload)
				}
				for _, path := range fileSystem.ListFiles() {
					if target == "chunk log" && strings.HasPrefix(path, "locks/chunks/") {
						require.NoError(t, fileSystem.RemoveFile(path))
					}
				}
				for _, expected := range []uint64{0, 0, 6} {
					store = openStore(t, fileSystem)
					if actual := store.GetCatchUpGeneration(0); actual != expected {
						t.Fatalf("catch-up generation is %d, expected %d", actual, expected)
					}
					waitUntilIdle()
					if !store.commitLog.IsDamaged() && !store.chunkLog.IsDamaged() {
						createCommitter(t, store)(store.SetCatchUpGeneration(0, 6))
					}
					fileSystem = fileSystem.Crash()
				}
			})
		})
	}
}

func TestCorruptRecordIsNeitherServedNorDeniedAndCanBeRepaired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := memdisk.New(memdisk.Options{})
		store := openStore(t, fileSystem)
		_, record, _, _ := createIdleDatabase(t, store)
		corruptPayload(t, fileSystem, record.Payload)
		cycleLogs(t, store)
		waitUntilIdle()

		store = openStore(t, fileSystem.Crash())
		database := store.GetDatabase("idle", 0)
		if _, err := database.ReadLog(0, math.MaxUint64, false); !errors.Is(err, wire.StatusCorrupt) {
			t.Errorf("ReadLog: %v, expected StatusCorrupt", err)
		}
		if headers := readWholeLog(t, database, true).Entries; len(headers) != 1 || headers[0].Record.Position != record.Position {
			t.Errorf("headers are %+v, expected that of %+v", headers, record.Position)
		}
		createCommitter(t, store)(database.PutRecord(1, record))
		if actual := readWholeLog(t, database, false).Entries[0].Record; !reflect.DeepEqual(&actual, record) {
			t.Errorf("repaired record is %+v, expected %+v", actual, record)
		}
	})
}

func TestCorruptChunkIsNotServedAndCanBeReplaced(t *testing.T) {
	fileSystem := memdisk.New(memdisk.Options{})
	database, _, id, chunk := createIdleDatabase(t, openStore(t, fileSystem))
	corruptPayload(t, fileSystem, chunk)
	for range 2 {
		_, err := database.ReadChunk(id)
		require.ErrorIs(t, err, wire.StatusCorrupt)
	}
	require.Equal(t, []wire.ChunkID{id}, readWholeLog(t, database, true).Chunks)
	require.Equal(t, []wire.ChunkID{id}, database.ListCorruptChunks())
	require.NoError(t, database.PutChunk(id, chunk))
	require.Empty(t, database.ListCorruptChunks())
	if actual, err := database.ReadChunk(id); err != nil || !bytes.Equal(actual, chunk) {
		t.Errorf("ReadChunk after PutChunk returned wrong data or the error %v", err)
	}
}

func TestFullDiskAcceptsFencesAndRecoversAfterACheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openStore(t, memdisk.New(memdisk.Options{Capacity: 60 * testSegmentSize}))
		// Its entries are in front of the space that the checkpoint frees.
		createIdleDatabase(t, store)
		database, payload := store.CreateDatabase("large", 1), createPayload(1, 3000)
		var chunkErr, recordErr error
		for index := uint64(0); chunkErr == nil; index++ {
			chunkErr = database.PutChunk(wire.ChunkID{LSN: 1, Checksum: index}, payload)
		}
		lsn := uint64(0)
		for recordErr == nil {
			lsn++
			waitUntilIdle()
			_, recordErr = database.PutRecord(1, createRecord(lsn, 1, 3000))
		}
		if !errors.Is(chunkErr, wire.StatusDiskFull) || !errors.Is(recordErr, wire.StatusDiskFull) {
			t.Fatalf("errors %v and %v, expected StatusDiskFull", chunkErr, recordErr)
		}
		_, lockErr := database.SetLock(wire.Lock{Epoch: 2})
		_, barrierErr := database.PutRecord(2, createRecord(lsn, 2, 0))
		sequence, checkpointErr := database.SetCheckpoint(createCheckpoint(lsn))
		require.NoError(t, errors.Join(lockErr, barrierErr, checkpointErr, store.WaitDurable(sequence)))
		waitUntilIdle()
		cycleLogs(t, store)
	})
}

func FuzzDecodeEntry(f *testing.F) {
	for kind := kindState; kind <= kindLogEnds; kind++ {
		f.Add(codec.AppendValue(nil, &entry{
			kind: kind, name: "a", checkpoint: createCheckpoint(3), logEntry: wire.LogEntry{Record: *createRecord(4, 1, 5)}, chunk: []byte("b"),
			history: createHistory(6), logEnds: createLogEnds(7),
		}))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if expected, err := decodeEntry(data); err == nil {
			if actual, err := decodeEntry(codec.AppendValue(nil, expected)); err != nil || !reflect.DeepEqual(actual, expected) || data[0]&0x7f < 1 || data[0]&0x7f > 3 {
				t.Errorf("round trip of %x gave %+v and %v, expected %+v in format version 1 to 3", data, actual, err, expected)
			}
		}
	})
}

// BenchmarkPutRecord measures batches of 32 records on the disk of TMPDIR, with checkpoints.
func BenchmarkPutRecord(b *testing.B) {
	directory, err := disk.OpenDirectory(b.TempDir())
	require.NoError(b, err)
	store, err := Open(directory, "locks", Options{})
	require.NoError(b, err)
	database, commit, record := store.CreateDatabase("a", 0), createCommitter(b, store), createRecord(1, 1, 1600)
	b.ReportAllocs()
	for ; b.Loop(); record.LSN++ {
		_, err := database.PutRecord(1, record)
		if err != nil {
			b.Fatal(err)
		}
		if record.LSN%1024 == 0 {
			commit(database.SetCheckpoint(createCheckpoint(record.LSN)))
		} else if record.LSN%32 == 0 {
			commit(database.GetSequence(), store.WaitForSpace(64<<10))
		}
	}
	require.NoError(b, errors.Join(store.Close(), directory.Close()))
}
