package wal

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
)

// The log has all the segments that it needs, so only the lack of space for other files is a reason to compact it.
func TestLogReturnsDeadSpaceWhenSpaceIsLow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyCount = 40
		fileSystem := memdisk.New(memdisk.Options{})
		log := openCompactingTable(t, fileSystem, Options{})
		log.commitKeys(t, keyCount, testSegmentSize)
		for key := uint32(keyCount / 2); key < keyCount; key++ {
			log.freeKey(key)
		}
		waitUntilIdle()
		usedBytes := fileSystem.GetUsedBytes()
		fileSystem.SetCapacity(usedBytes + testSegmentSize)
		log.ReclaimIfSpaceIsLow()
		waitUntilIdle()
		require.LessOrEqual(t, fileSystem.GetUsedBytes(), usedBytes-keyCount/4*testSegmentSize)
	})
}
