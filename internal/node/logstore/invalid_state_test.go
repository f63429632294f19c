package logstore

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// The entries are those that release 0.2.0 has written for a faulty client.
func TestReplayLimitsStoredFloorsAndOrigins(t *testing.T) {
	fileSystem := memdisk.New(memdisk.Options{})
	store := openStore(t, fileSystem)
	for _, stored := range []entry{
		{kind: kindFloors, floors: wire.Floors{Epoch: math.MaxUint64, Purged: math.MaxUint64}},
		{kind: kindState, name: "faulty", databaseID: 1, checkpoint: wire.Checkpoint{Origin: strings.Repeat("x", 1000)}},
	} {
		_, sequence, err := store.appendEntry(stored, store.commitLog.AppendBlocking)
		createCommitter(t, store)(sequence, err)
	}
	store = openStore(t, fileSystem.Crash())
	require.Equal(t, wire.Floors{Epoch: placement.MaxPurgedRank, Purged: placement.MaxPurgedRank}, store.GetFloors(0))
	require.Len(t, store.ListDatabases(0)[0].GetLockState().Checkpoint.Origin, wire.MaxNameSize)
}
