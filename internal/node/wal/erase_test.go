package wal

import (
	"fmt"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
)

const (
	erasureTimeout = 100*time.Second + time.Second
	// The entries of keys from firstSecretKey on are erased.
	firstSecretKey = 1000
)

// erasureModes are the two ways to erase freed entries.
var erasureModes = map[string]func(*table, []Location){
	"in place": func(b *table, locations []Location) { b.EraseEntries(locations) },
	"prefix":   func(b *table, _ []Location) { b.EraseDeadEntries() },
}

// getSecretSize varies from entries that share a sector to one that spans three segments.
func getSecretSize(index uint32) int { return []int{40, 700, 2 * testSegmentSize, 5000}[index%4] }

// commitSecrets interleaves count entries that stay with as many that it frees, and returns the locations of those.
func (b *table) commitSecrets(t *testing.T, count uint32) (locations []Location) {
	for index := range count {
		require.NoError(t, b.WaitForSpace(3*testSegmentSize))
		_, err := b.appendVersion(firstSecretKey+index, getSecretSize(index), func(entry []byte) (Location, Sequence, error) {
			location, sequence, err := b.Append(entry)
			locations = append(locations, location)
			return location, sequence, err
		})
		require.NoError(t, err)
		b.freeKey(firstSecretKey + index)
		require.NoError(t, b.tryCommitVersion(index, 100))
	}
	return locations
}

func findSecrets(fileSystem *memdisk.FileSystem, count uint32) (paths []string) {
	for index := range count {
		entry := createEntry(firstSecretKey+index, 1, getSecretSize(index))
		for _, offset := range []int{8, len(entry) / 2, len(entry) - 12} {
			paths = append(paths, fileSystem.FindFiles(entry[offset:][:12])...)
		}
	}
	return paths
}

func (b *table) checkLiveKeys(t *testing.T, count uint32) {
	versions := maps.Clone(b.versions)
	maps.DeleteFunc(versions, func(key, _ uint32) bool { return key >= firstSecretKey })
	require.Len(t, versions, int(count))
	require.False(t, b.IsDamaged())
}

func TestErasureRemovesOnlyFreedEntries(t *testing.T) {
	for mode, erase := range erasureModes {
		for _, count := range []uint32{2, 3, 7, 40} {
			t.Run(fmt.Sprint(mode, " ", count), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					fileSystem := memdisk.New(memdisk.Options{SectorSize: 512})
					b := openCompactingTable(t, fileSystem, Options{})
					locations := b.commitSecrets(t, count)
					time.Sleep(erasureTimeout)
					require.NotEmpty(t, findSecrets(fileSystem, count), "without a request")
					erase(b, locations)
					time.Sleep(erasureTimeout)
					require.Empty(t, findSecrets(fileSystem, count))

					getCount := countOperations(fileSystem)
					time.Sleep(time.Hour)
					require.Zero(t, getCount(memdisk.OperationWrite), "writes of an idle log")
					reopened := openTable(t, fileSystem.Crash(), Options{})
					require.Len(t, reopened.versions, int(count))
					reopened.checkLiveKeys(t, count)
				})
			})
		}
	}
}

func TestErasureSurvivesFaultAtEveryOperation(t *testing.T) {
	const count = 6
	for mode, erase := range erasureModes {
		t.Run(mode, func(t *testing.T) {
			for faultIndex, isInjected := 0, true; isInjected; faultIndex++ {
				synctest.Test(t, func(t *testing.T) {
					fileSystem := memdisk.New(memdisk.Options{Seed: uint64(faultIndex), SectorSize: 512})
					b := openCompactingTable(t, fileSystem, Options{})
					erase(b, b.commitSecrets(t, count))
					synctest.Wait()
					fileSystem, isInjected = memdisk.Injector{Stop: (*memdisk.FileSystem).Crash}.RunWithFault(fileSystem, faultIndex, func() { time.Sleep(erasureTimeout) })

					reopened := openTable(t, fileSystem, Options{})
					reopened.checkLiveKeys(t, count)
					var locations []Location
					for key, location := range reopened.locations {
						if key >= firstSecretKey {
							locations = append(locations, location)
							reopened.freeKey(key)
						}
					}
					erase(reopened, locations)
					reopened.StartCompaction(reopened.compactSegment)
					time.Sleep(erasureTimeout)
					require.Empty(t, findSecrets(fileSystem, count), "fault %d", faultIndex)
				})
			}
		})
	}
}

// Flushes reach the recycled segments while those are being zeroed.
func TestErasureKeepsConcurrentAppends(t *testing.T) {
	for mode, erase := range erasureModes {
		t.Run(mode, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fileSystem := memdisk.New(memdisk.Options{SectorSize: 512})
				b := openCompactingTable(t, fileSystem, Options{ErasureInterval: time.Millisecond})
				for index := range 300 {
					b.mutex.Lock()
					previous, expected := b.locations[0], b.versions[0]+1
					b.mutex.Unlock()
					require.NoError(t, b.tryCommitVersion(0, 3000))
					if index > 0 {
						erase(b, []Location{previous})
					}
					time.Sleep(time.Duration(index%4) * time.Millisecond)
					clone := openTable(t, fileSystem.CloneDurable(), Options{})
					clone.checkVersions(t, map[uint32]uint32{0: expected}, false)
				}
			})
		})
	}
}
