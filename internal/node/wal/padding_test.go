package wal

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
)

// copyKeysSlowly is compactSegment with a call of waitAfterCopy after each entry.
func (b *table) copyKeysSlowly(segment uint64, keyCount uint32, waitAfterCopy func(*Log, Sequence) error) error {
	for key := range keyCount {
		b.mutex.Lock()
		location, isLive := b.locations[key]
		b.mutex.Unlock()
		if !isLive || location.Segment > segment {
			continue
		}
		sequence, err := b.appendVersion(key, int(location.Size)-8, b.AppendCopy)
		if err == nil {
			err = waitAfterCopy(b.Log, sequence)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Each small copy gets a flush of its own, so compaction adds as much padding as it frees.
func TestCompactionEndsDespiteItsOwnPadding(t *testing.T) {
	const keyCount, flushLatency = 200, time.Millisecond
	for name, waitAfterCopy := range map[string]func(*Log, Sequence) error{
		"owner waits for each flush": (*Log).WaitDurable,
		// The end of each flush finds a new copy, and starts the next flush.
		"owner reads slowly": func(*Log, Sequence) error { time.Sleep(flushLatency * 9 / 10); return nil },
	} {
		for _, isSpaceLow := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, isSpaceLow=%t", name, isSpaceLow), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					fileSystem := memdisk.New(memdisk.Options{SectorSize: 4096})
					fileSystem.SetLatency(flushLatency)
					log := openTable(t, fileSystem, Options{SegmentSize: 64 << 10})
					log.commitKeys(t, keyCount, 50)
					log.StartCompaction(func(segment uint64) error { return log.copyKeysSlowly(segment, keyCount, waitAfterCopy) })
					if isSpaceLow {
						fileSystem.SetCapacity(fileSystem.GetUsedBytes() + 4096)
						log.ReclaimIfSpaceIsLow()
					}
					log.freeKey(0)
					waitUntilIdle()
					expected := log.GetStatistics().CopiedBytes
					require.Positive(t, expected)
					waitUntilIdle()
					require.Equal(t, expected, log.GetStatistics().CopiedBytes, "CopiedBytes of an idle log")

					for key := uint32(1); key < keyCount; key++ {
						if key%10 != 0 {
							log.freeKey(key)
						}
					}
					waitUntilIdle()
					require.Less(t, log.GetStatistics().UsedBytes, uint64(keyCount*4096/2), "the padding of freed copies is reclaimable")
				})
			})
		}
	}
}
