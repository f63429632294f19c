package wal

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
)

func TestReadersOfInterleavedEntriesShareDiskReads(t *testing.T) {
	const readerCount, versionCount, entrySize = 200, 10, 500
	synctest.Test(t, func(t *testing.T) {
		fileSystem := memdisk.New(memdisk.Options{})
		log := openTable(t, fileSystem, Options{SegmentSize: 2 * cacheBlockSize})
		var locations [readerCount][]Location
		for index := range uint32(readerCount * versionCount) {
			location, sequence, err := log.AppendBlocking(createEntry(index%readerCount, index/readerCount, entrySize))
			require.NoError(t, err)
			if locations[index%readerCount] = append(locations[index%readerCount], location); index%readerCount == readerCount-1 {
				require.NoError(t, log.WaitDurable(sequence))
			}
		}
		for _, err := range log.ReadEntriesToCompact(locations[0]) {
			require.NoError(t, err)
		}
		require.Nil(t, log.readCache.blocks)
		getCount := countOperations(fileSystem)
		for key := range uint32(readerCount) {
			version := uint32(0)
			for entry, err := range log.ReadEntries(locations[key]) {
				require.NoError(t, err)
				require.Equal(t, createEntry(key, version, entrySize), entry)
				version++
			}
			require.EqualValues(t, versionCount, version)
		}
		require.Less(t, getCount(memdisk.OperationRead), readerCount*versionCount/4)
		time.Sleep(2*cacheSweepInterval + time.Second)
		synctest.Wait()
		require.Nil(t, log.readCache.blocks)
	})
}
