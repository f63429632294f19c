package wal

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
)

// Flushes wait while a disk discards blocks, so a log frees its surplus in small steps with pauses.
func TestSurplusFilesAreFreedGradually(t *testing.T) {
	const segmentSize, keyCount, stepDuration = 4 * freeStepSize, 32, time.Millisecond
	for _, closesEarly := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			fileSystem := memdisk.New(memdisk.Options{})
			options := Options{SegmentSize: segmentSize, IsBulk: true, IsLazy: true}
			log := openCompactingTable(t, fileSystem, options)
			log.commitKeys(t, keyCount, freeStepSize)
			synctest.Wait() // The log is still allocating a spare segment, which initialSize must include.
			var stepCount atomic.Int64
			fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
				if operation.Kind == memdisk.OperationTruncate || operation.Kind == memdisk.OperationRemove {
					stepCount.Add(1)
					time.Sleep(stepDuration)
				}
				return nil
			})
			initialSize := fileSystem.GetUsedBytes()
			for key := range uint32(keyCount) {
				log.freeKey(key)
			}
			for stepCount.Load() == 0 {
				time.Sleep(stepDuration)
			}
			time.Sleep(5 * (freePauseFactor + 1) * stepDuration)
			synctest.Wait()
			require.InDelta(t, 5.5*freeStepSize, initialSize-fileSystem.GetUsedBytes(), freeStepSize)

			if !closesEarly {
				waitUntilIdle()
				require.Less(t, fileSystem.GetUsedBytes(), uint64(2*segmentSize))
			}
			require.NoError(t, log.Close())
			if closesEarly {
				require.Less(t, fileSystem.GetUsedBytes(), initialSize-keyCount*freeStepSize+segmentSize)
			}
			require.False(t, openTable(t, fileSystem, options).IsDamaged())
		})
	}
}

// The size of a log falls with each wave of checkpoints, and then rises again.
func TestBusyLogKeepsFilesBetweenItsPeaks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const peakKeyCount = 32
		fileSystem := memdisk.New(memdisk.Options{})
		log := openCompactingTable(t, fileSystem, Options{})
		commitSlowly := func(duration time.Duration) {
			for range duration / time.Second {
				log.commitKeys(t, 1, testSegmentSize/4)
				time.Sleep(time.Second)
			}
		}
		log.commitKeys(t, peakKeyCount, testSegmentSize/2)
		synctest.Wait()
		peakSize := fileSystem.GetUsedBytes()
		for key := range uint32(peakKeyCount) {
			log.freeKey(key)
		}
		commitSlowly(busyShrinkInterval - shrinkInterval)
		require.GreaterOrEqual(t, fileSystem.GetUsedBytes(), peakSize)
		commitSlowly(2 * busyShrinkInterval)
		require.Less(t, fileSystem.GetUsedBytes(), peakSize-peakKeyCount*testSegmentSize/4)
	})
}
