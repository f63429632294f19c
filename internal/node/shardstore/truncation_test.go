package shardstore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
)

func (r *replica) requireTruncation(expected bool) {
	r.t.Helper()
	wasTruncated, err := r.InspectFile(testKey)
	require.NoError(r.t, err)
	require.Equal(r.t, expected, wasTruncated)
}

func TestInspectionFindsTruncation(t *testing.T) {
	for name, extendsFile := range map[string]bool{"short file": false, "file that a fold has extended again": true} {
		t.Run(name, func(t *testing.T) {
			r, history := createReplica(t, 48)
			r.requireTruncation(false)
			path, blockOffset, _ := r.GetBlockLocation(testKey, 40)
			useFile(t, r.fileSystem, path, func(file disk.File) error { return file.Truncate(blockOffset) })
			if extendsFile {
				commitToAll(t, history, 47, r)
				require.NoError(t, r.FoldAll())
			}
			r.requireTruncation(true)
		})
	}
}

func TestInspectionEmptiesReplicaWithInvalidHeader(t *testing.T) {
	r, _ := createReplica(t, 48)
	path, _, _ := r.GetBlockLocation(testKey, 40)
	require.NoError(t, r.fileSystem.FlipBit(path, 0))
	r.requireTruncation(false)
	require.Zero(t, r.getState().AppliedLSN)
}

func TestCrashDuringFoldOfShrunkShardIsNoTruncation(t *testing.T) {
	for index, hasCrashed := 0, true; hasCrashed; index++ {
		r, history := createReplica(t, 96)
		require.NoError(t, r.FoldAll())
		history.Commit(24)
		require.NoError(t, history.WriteBatch(r.Store, 1))
		var fileSystem *memdisk.FileSystem
		fileSystem, hasCrashed = memdisk.Injector{Stop: (*memdisk.FileSystem).Crash}.RunWithFault(r.fileSystem, index, func() { _ = r.FoldAll() })
		r.restartOn(fileSystem)
		r.requireTruncation(false)
		require.NoError(t, history.VerifyCurrent(r.Store))
	}
}
