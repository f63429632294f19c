package wal

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
)

const requestLatency = 100 * time.Microsecond

func TestCompactionPausesBetweenSmallReadsUnlessItIsUrgent(t *testing.T) {
	t.Parallel()
	const segmentSize, keyCount, entrySize = 256 << 10, 40, 10_000
	for name, test := range map[string]struct {
		// The limit of the dead bytes is about 2.6 MB.
		deadBytes                int
		isSpaceLow, expectsPause bool
	}{
		"at the limit":   {deadBytes: 2_700_000, expectsPause: true},
		"behind appends": {deadBytes: 4_500_000},
		"for an erasure": {},
		"on a full disk": {deadBytes: 180_000, isSpaceLow: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fileSystem := memdisk.New(memdisk.Options{})
				log := openTable(t, fileSystem, Options{SegmentSize: segmentSize})
				log.commitKeys(t, keyCount, entrySize)
				require.NoError(t, log.tryCommitVersion(keyCount, disk.MaxBackgroundIOSize), "an entry that exceeds the buffer")
				for range test.deadBytes / entrySize {
					require.NoError(t, log.tryCommitVersion(keyCount+1, entrySize))
				}
				if synctest.Wait(); test.isSpaceLow {
					fileSystem.SetCapacity(fileSystem.GetUsedBytes() + 4096)
					log.ReclaimIfSpaceIsLow()
				}
				var locations []Location
				for key := range uint32(keyCount + 1) {
					locations = append(locations, log.locations[key])
				}
				readCount := 0
				fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
					if operation.Kind == memdisk.OperationRead {
						readCount++
						time.Sleep(requestLatency)
					}
					return nil
				})

				key, startTime := uint32(0), time.Now()
				for entry, err := range log.ReadEntriesToCompact(locations) {
					require.NoError(t, err)
					require.Equal(t, createEntry(key, 1, int(locations[key].Size)-8), entry)
					key++
				}
				require.Len(t, locations, int(key))
				require.Equal(t, 7, readCount, "four reads of 400 KB of small entries and one of the large entry, of which two span two files")
				expected := time.Duration(readCount) * requestLatency
				if test.expectsPause {
					expected *= 1 + requestPauseFactor
				}
				require.Equal(t, expected, time.Since(startTime))
			})
		})
	}
}

func TestZeroingPausesUnlessSpareSpaceIsLow(t *testing.T) {
	t.Parallel()
	const segmentSize = 8 * zeroWriteSize
	for entrySize, expectedWriteCount := range map[int]int{100: 2, segmentSize * 3 / 4: 8} {
		synctest.Test(t, func(t *testing.T) {
			fileSystem := memdisk.New(memdisk.Options{})
			log := openCompactingTable(t, fileSystem, Options{SegmentSize: segmentSize})
			synctest.Wait()
			// These fill two segments, so the next entry starts a third.
			for _, size := range []int{segmentSize * 3 / 2, segmentSize / 2} {
				require.NoError(t, log.tryCommitVersion(0, size-100))
				waitUntilIdle()
			}
			fileSystem.SetLatency(requestLatency)
			getCount := countOperations(fileSystem)
			_, err := log.appendVersion(1, entrySize, log.Append)
			require.NoError(t, err)
			time.Sleep(8*requestLatency - 1)
			require.Equal(t, expectedWriteCount, getCount(memdisk.OperationWrite), "after an entry of %d bytes", entrySize)
		})
	}
}
