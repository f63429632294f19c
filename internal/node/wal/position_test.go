package wal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func TestPositionSurvivesPowerLossAtEveryOperation(t *testing.T) {
	for faultIndex, isInjected := 0, true; isInjected; faultIndex++ {
		fileSystem := memdisk.New(memdisk.Options{Seed: uint64(faultIndex)})
		log := openCompactingTable(t, fileSystem, Options{})
		fileSystem, isInjected = memdisk.Injector{Stop: (*memdisk.FileSystem).Crash}.RunWithFault(fileSystem, faultIndex, func() {
			for incarnation := uint64(1); incarnation <= 3 && log.BeginIncarnation(incarnation) == nil; incarnation++ {
				for range 4 {
					_ = log.tryCommitVersion(0, testSegmentSize/3) // It fails after the power loss.
				}
			}
		})
		reported, recovered := log.GetPosition(), openTable(t, fileSystem, Options{}).GetPosition()
		require.False(t, wire.DiskPosition{wire.LogPosition(recovered)}.IsBehind(wire.DiskPosition{wire.LogPosition(reported)}), "position %+v after %+v", recovered, reported)
	}
}

func TestOldCopyKeepsItsPositionUntilNextIncarnation(t *testing.T) {
	fileSystem := memdisk.New(memdisk.Options{})
	log := openCompactingTable(t, fileSystem, Options{})
	require.Zero(t, log.GetPosition())
	require.NoError(t, log.BeginIncarnation(1))
	oldCopy, expected := fileSystem.CloneDurable(), log.GetPosition()
	log.commitKeys(t, 1, 1)
	require.Greater(t, log.GetPosition().End, expected.End)
	for range 3 {
		restored := openCompactingTable(t, oldCopy, Options{})
		restored.commitKeys(t, 3, testSegmentSize/2)
		require.Equal(t, expected, restored.GetPosition())
		oldCopy = oldCopy.Crash()
	}
}
