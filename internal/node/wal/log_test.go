package wal

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
)

type recordingWaiter struct {
	name   string
	events *[]string
}

func (w recordingWaiter) NotifyDurable(err error) {
	*w.events = append(*w.events, fmt.Sprintf("notify %s %v", w.name, err))
}

func (w recordingWaiter) FinishNotify() { *w.events = append(*w.events, "finish "+w.name) }

func TestFlushWritesOnceAndThenNotifiesAllWaiters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := memdisk.New(memdisk.Options{})
		log := openTable(t, fileSystem, Options{})
		getCount := countOperations(fileSystem)
		var events []string
		for key, name := range []string{"a", "b"} {
			sequence, err := log.appendVersion(uint32(key), 100, log.Append)
			require.NoError(t, err)
			log.AddWaiter(sequence, recordingWaiter{name, &events})
		}
		log.AddWaiter(0, recordingWaiter{"durable", &events})
		log.Flush()
		expected := []string{"notify durable <nil>", "finish durable", "notify a <nil>", "notify b <nil>", "finish a", "finish b"}
		if writeCount := getCount(memdisk.OperationWrite); !slices.Equal(events, expected) || writeCount != 1 {
			t.Errorf("events %q after %d writes, expected %q after 1", events, writeCount, expected)
		}
	})
}

func TestAppendsDuringAFlushShareTheNextOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := memdisk.New(memdisk.Options{})
		log := openTable(t, fileSystem, Options{})
		fileSystem.SetLatency(time.Millisecond)
		var writers sync.WaitGroup
		for key := range uint32(20) {
			writers.Go(func() {
				if err := log.tryCommitVersion(key, 100); err != nil {
					t.Error(err)
				}
			})
			synctest.Wait()
		}
		writers.Wait()
		if flushCount := log.GetStatistics().FlushCount; flushCount != 2 {
			t.Errorf("FlushCount = %d, expected 2", flushCount)
		}
		openTable(t, fileSystem.CloneDurable(), Options{}).checkVersions(t, log.versions, false)
	})
}

func TestFlushWaitsBehindABackgroundFlush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := memdisk.New(memdisk.Options{})
		log := openTable(t, fileSystem, Options{})
		fileSystem.SetLatency(time.Millisecond)
		for key, flush := range []func(){log.StartFlush, log.Flush} {
			_, err := log.appendVersion(uint32(key), 100, log.Append)
			require.NoError(t, err)
			flush()
			synctest.Wait()
		}
		require.EqualValues(t, 2, log.GetStatistics().FlushCount)
	})
}

func TestAppendAndFlushDoNotAllocate(t *testing.T) {
	directory, err := disk.OpenDirectory(t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, directory.Close()) })
	log := openTable(t, directory, Options{SegmentSize: 1 << 20})
	entry := createEntry(0, 0, 1600)
	allocationCount := testing.AllocsPerRun(50, func() {
		_, _, err := log.Append(entry)
		require.NoError(t, err)
		log.Flush()
	})
	if allocationCount != 0 {
		t.Errorf("%v allocations per commit, expected 0", allocationCount)
	}
}

func TestReadReturnsEntriesInEveryState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := memdisk.New(memdisk.Options{})
		log := openTable(t, fileSystem, Options{})
		var entries [][]byte
		var locations []Location
		appendEntries := func(sizes ...int) {
			for _, size := range sizes {
				entry := createEntry(uint32(len(entries)), 1, size)
				location, _, err := log.AppendBlocking(entry)
				require.NoError(t, err)
				entries, locations = append(entries, entry), append(locations, location)
			}
		}
		checkEntries := func(log *table) {
			t.Helper()
			index := 0
			for entry, err := range log.ReadEntries(locations) {
				single, singleErr := log.Read(locations[index])
				require.NoError(t, errors.Join(err, singleErr))
				if expected := entries[index]; !bytes.Equal(entry, expected) || !bytes.Equal(single, expected) {
					t.Errorf("entry %d at %+v differs from what was appended", index, locations[index])
				}
				index++
			}
			if index != len(entries) {
				t.Errorf("ReadEntries yielded %d entries, expected %d", index, len(entries))
			}
		}
		appendEntries(0, 700, 5*testSegmentSize, 30)
		log.Flush()
		synctest.Wait()
		appendEntries(10, 600)
		fileSystem.SetLatency(time.Second)
		log.StartFlush()
		synctest.Wait()
		appendEntries(20, 900)
		checkEntries(log)
		require.NoError(t, log.Close())
		checkEntries(openTable(t, fileSystem, Options{}))
	})
}

func TestInvalidArgumentsAreRejected(t *testing.T) {
	fileSystem := memdisk.New(memdisk.Options{})
	if _, err := tryOpenTable(t, fileSystem, Options{SegmentSize: minSegmentSize + 1}); err == nil {
		t.Error("Open accepted an unaligned SegmentSize")
	}
	log := openTable(t, fileSystem, Options{})
	if _, _, err := log.Append(make([]byte, MaxEntrySize+1)); !errors.Is(err, ErrEntryTooLarge) {
		t.Errorf("Append of an oversized entry: %v, expected StatusInvalid", err)
	}
	require.NoError(t, log.Close())
	if err := log.tryCommitVersion(0, 10); !errors.Is(err, ErrClosed) {
		t.Errorf("append after Close: %v, expected ErrClosed", err)
	}
}

func TestFailedFlushStopsTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := memdisk.New(memdisk.Options{})
		var fatalErrors []error
		log := openTable(t, fileSystem, Options{OnFatalError: func(err error) { fatalErrors = append(fatalErrors, err) }})
		attemptCount := 0
		fileSystem.SetFaultHook(func(memdisk.Operation) error {
			attemptCount++
			time.Sleep(time.Second)
			return syscall.EIO
		})
		results := make(chan error, 2)
		for key := range uint32(2) {
			go func() { results <- log.tryCommitVersion(key, 10) }()
			synctest.Wait()
		}
		for index, err := range []error{<-results, <-results, log.tryCommitVersion(2, 10), log.Close()} {
			if !errors.Is(err, syscall.EIO) {
				t.Errorf("result %d is %v, expected EIO", index, err)
			}
		}
		if attemptCount != 1 || len(fatalErrors) != 1 {
			t.Errorf("%d I/O operations and fatal errors %v, expected one of each", attemptCount, fatalErrors)
		}
	})
}

func TestUnflushedBytesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entrySize = 1 << 20
		log := openTable(t, memdisk.New(memdisk.Options{}), Options{SegmentSize: 2 * maxPendingSize, IsBulk: true})
		entry := make([]byte, entrySize)
		acceptedSize := 0
		_, _, err := log.Append(entry)
		for ; err == nil; _, _, err = log.Append(entry) {
			acceptedSize += entrySize
		}
		if !errors.Is(err, ErrOverloaded) || acceptedSize > maxPendingSize {
			t.Fatalf("error %v after %d bytes, expected StatusOverloaded within %d", err, acceptedSize, maxPendingSize)
		}
		_, _, reservedErr := log.AppendReserved(entry)
		_, _, blockingErr := log.AppendBlocking(entry)
		require.NoError(t, errors.Join(reservedErr, blockingErr))
	})
}
