package logstore

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/catchup"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func createLogEnds(generation uint64) catchup.LogEndsList {
	return catchup.LogEndsList{catchup.NewLogEnds(generation, []wire.LockState{{Name: "a", Last: wire.Position{LSN: 3, Exists: true}}}, wire.Floors{})}
}

func TestLogEndsSurviveCompactionAndEndWithTheirGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := memdisk.New(memdisk.Options{})
		store := openStore(t, fileSystem)
		commit := createCommitter(t, store)
		commit(store.SetLogEnds(2, createLogEnds(5)))
		commit(store.SetLogEnds(2, createLogEnds(7)))
		commit(store.SetLogEnds(3, createLogEnds(8)))
		commit(store.SetLogEnds(4, createLogEnds(9)))
		cycleLogs(t, store)
		waitUntilIdle()
		require.LessOrEqual(t, fileSystem.GetUsedBytes(), uint64(22*testSegmentSize))
		commit(store.SetLogEnds(3, nil))
		require.NoError(t, store.DropGroup(4))

		reopened := openStore(t, fileSystem.CloneDurable())
		require.Equal(t, createLogEnds(7), reopened.GetLogEnds(2))
		require.Equal(t, uint64(3), reopened.GetLogEnds(2)[0].GetLSN("a"))
		require.Empty(t, reopened.GetLogEnds(3))
		require.Empty(t, reopened.GetLogEnds(4))
	})
}
