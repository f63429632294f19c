package wal

import (
	"errors"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
)

func checkDiskUse(t *testing.T, fileSystem *memdisk.FileSystem, maxSegmentCount uint64) {
	t.Helper()
	const manifestsSize = 8192
	if usedBytes, limit := fileSystem.GetUsedBytes(), maxSegmentCount*testSegmentSize+manifestsSize; usedBytes > limit {
		t.Fatalf("%d bytes on disk, expected at most %d", usedBytes, limit)
	}
}

func TestSteadyLoadRecyclesFilesDespiteAnOldLiveEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := memdisk.New(memdisk.Options{})
		log := openCompactingTable(t, fileSystem, Options{})
		log.commitKeys(t, 3, 1000)
		overwriteKey := func() {
			for range 1000 {
				log.commitKeys(t, 1, 1000)
				synctest.Wait()
			}
		}
		overwriteKey()
		getCount := countOperations(fileSystem)
		overwriteKey()
		if count := getCount(memdisk.OperationOpen) + getCount(memdisk.OperationSyncDirectory); count > 0 {
			t.Errorf("%d file creations and directory syncs in the steady state, expected 0", count)
		}
		checkDiskUse(t, fileSystem, 13)
		openTable(t, fileSystem.Crash(), Options{}).checkVersions(t, log.versions, false)
	})
}

func TestDiskUseFallsAfterABurstAndTheIdleLogDoesNoIO(t *testing.T) {
	for name, test := range map[string]struct {
		options         Options
		maxSegmentCount uint64
	}{
		"zeroed": {Options{}, 7},
		"lazy":   {Options{IsBulk: true, IsLazy: true}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const keyCount = 200
				fileSystem := memdisk.New(memdisk.Options{})
				log := openCompactingTable(t, fileSystem, test.options)
				log.commitKeys(t, keyCount, testSegmentSize)
				oldLocation := log.locations[0]
				for key := range uint32(keyCount) {
					log.freeKey(key)
				}
				waitUntilIdle()
				checkDiskUse(t, fileSystem, test.maxSegmentCount)
				if _, err := log.Read(oldLocation); !errors.Is(err, ErrReleased) {
					t.Errorf("Read of a released entry: %v, expected ErrReleased", err)
				}
				fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
					t.Errorf("idle log performed %+v", operation)
					return nil
				})
				waitUntilIdle()
				fileSystem.SetFaultHook(nil)
			})
		})
	}
}

func TestBulkLogWritesItsBytesOnce(t *testing.T) {
	const keyCount, segmentSize = 40, 256 << 10
	log := openTable(t, memdisk.New(memdisk.Options{}), Options{SegmentSize: segmentSize, IsBulk: true})
	log.commitKeys(t, keyCount, segmentSize/2)
	if statistics := log.GetStatistics(); statistics.WrittenBytes > statistics.LiveBytes*11/10 {
		t.Errorf("statistics %+v, expected WrittenBytes within 10%% of LiveBytes", statistics)
	}
}

// fillDisk commits new keys until the disk is full, and returns their number.
func fillDisk(t *testing.T, log *table) (keyCount uint32) {
	t.Helper()
	for ; ; keyCount++ {
		if err := log.tryCommitVersion(keyCount, 1500); errors.Is(err, ErrFull) {
			return keyCount
		} else if err != nil {
			t.Fatal(err)
		}
	}
}

func TestFullDiskRefusesOnlyOrdinaryAppends(t *testing.T) {
	for name, restoreSpace := range map[string]func(*memdisk.FileSystem, *table, uint32){
		"capacity grows": func(fileSystem *memdisk.FileSystem, _ *table, _ uint32) { fileSystem.SetCapacity(0) },
		"entries behind live ones die": func(_ *memdisk.FileSystem, log *table, keyCount uint32) {
			for key := keyCount / 2; key < keyCount; key++ {
				log.freeKey(key)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fileSystem := memdisk.New(memdisk.Options{Capacity: 30 * testSegmentSize})
				log := openCompactingTable(t, fileSystem, Options{})
				keyCount := fillDisk(t, log)
				require.NoError(t, log.Close())
				log = openCompactingTable(t, fileSystem, Options{})
				// These write many times the size of the reserve.
				for range 200 {
					sequence, err := log.appendVersion(keyCount, 50, log.AppendReserved)
					require.NoError(t, err)
					require.NoError(t, log.WaitDurable(sequence))
					waitUntilIdle()
				}
				restoreSpace(fileSystem, log, keyCount)
				for index := range keyCount / 3 {
					waitUntilIdle()
					require.NoError(t, log.tryCommitVersion(keyCount+1+index, 1500))
				}
			})
		})
	}
}

// The second half of the entries dies on a full disk. Only a compaction that works may hide that the disk is full.
func TestFullDiskIsOverloadOnlyWhileSpaceIsBeingReclaimed(t *testing.T) {
	for name, test := range map[string]struct {
		waitsForCompaction bool
		compactionErr      error
		// The results of Append during the compaction, and of WaitForSpace.
		expectedAppendErr, expectedWaitErr error
	}{
		"compaction succeeds":     {true, nil, ErrOverloaded, nil},
		"compaction fails":        {true, syscall.EIO, ErrOverloaded, ErrFull},
		"the owner does not wait": {false, nil, ErrFull, ErrFull},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				log := openTable(t, memdisk.New(memdisk.Options{Capacity: 30 * testSegmentSize}), Options{WaitsForCompaction: test.waitsForCompaction})
				log.StartCompaction(func(segment uint64) error {
					if time.Sleep(time.Millisecond); test.compactionErr != nil {
						return test.compactionErr
					}
					return log.compactSegment(segment)
				})
				keyCount := fillDisk(t, log)
				waitUntilIdle()
				entry := createEntry(keyCount, 1, 2*testSegmentSize)
				_, _, err := log.Append(entry)
				require.ErrorIs(t, err, ErrFull, "nothing is reclaimable")

				for key := keyCount / 2; key < keyCount; key++ {
					log.freeKey(key)
				}
				_, _, err = log.Append(entry)
				require.ErrorIs(t, err, test.expectedAppendErr)
				start := time.Now()
				require.ErrorIs(t, log.WaitForSpace(len(entry)), test.expectedWaitErr)
				require.Less(t, time.Since(start), time.Second)
			})
		})
	}
}

func TestFullDiskIsOverloadWhileDeadSegmentsAreReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := memdisk.New(memdisk.Options{Capacity: 30 * testSegmentSize})
		log := openCompactingTable(t, fileSystem, Options{})
		keyCount := fillDisk(t, log)
		waitUntilIdle()
		fileSystem.SetLatency(time.Millisecond)
		for key := range keyCount {
			log.freeKey(key)
		}
		synctest.Wait()
		entry := createEntry(keyCount, 1, 2*testSegmentSize)
		_, _, err := log.Append(entry)
		require.ErrorIs(t, err, ErrOverloaded)
		require.NoError(t, log.WaitForSpace(len(entry)))
	})
}

func TestCompactionOfAFullDiskEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := openCompactingTable(t, memdisk.New(memdisk.Options{Capacity: 30 * testSegmentSize, SectorSize: 4096}), Options{})
		fillDisk(t, log)
		waitUntilIdle()
		expected := log.GetStatistics()
		waitUntilIdle()
		if actual := log.GetStatistics(); actual != expected {
			t.Errorf("statistics of an idle log changed from %+v to %+v", expected, actual)
		}
	})
}

func TestSegmentThatDiesBeforeItsFlushIsStillWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := memdisk.New(memdisk.Options{})
		log := openCompactingTable(t, fileSystem, Options{})
		for range 2 {
			_, err := log.appendVersion(0, testSegmentSize, log.Append)
			require.NoError(t, err)
			synctest.Wait()
		}
		log.commitKeys(t, 2, 10)
		openTable(t, fileSystem.Crash(), Options{}).checkVersions(t, log.versions, false)
	})
}
