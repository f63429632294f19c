package acceptor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func TestPurgedFloorFollowsLowestEpochFloor(t *testing.T) {
	others := []wire.Floors{{Epoch: 20, Purged: 4}, {Epoch: 6}}
	require.Equal(t, wire.Floors{Epoch: 20, Purged: 6}, RaiseFloors(wire.Floors{}, others, 9))
	require.Equal(t, wire.Floors{Epoch: 30, Purged: 8}, RaiseFloors(wire.Floors{Epoch: 8, Purged: 8}, others, 30))
}

func TestPurgeConditions(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(own, other *wire.LockState)
		expected bool
	}{
		"same tombstone":     {func(_, _ *wire.LockState) {}, true},
		"purged by other":    {func(_, other *wire.LockState) { *other = wire.LockState{Floors: other.Floors} }, true},
		"unknown to other":   {func(_, other *wire.LockState) { *other = wire.LockState{Floors: wire.Floors{Epoch: 7, Purged: 6}} }, false},
		"floor below LSN":    {func(own, _ *wire.LockState) { own.Floors.Purged-- }, false},
		"floor below epoch":  {func(_, other *wire.LockState) { other.Lock.Epoch = 8 }, false},
		"lease on other":     {func(_, other *wire.LockState) { other.RemainingLease = time.Second }, false},
		"own lease":          {func(own, _ *wire.LockState) { own.RemainingLease = time.Second }, false},
		"untrimmed deletion": {func(_, other *wire.LockState) { other.Checkpoint.LSN-- }, false},
		"earlier tombstone":  {func(_, other *wire.LockState) { other.Checkpoint.LSN, other.Last.LSN = 3, 3 }, false},
	} {
		position := wire.Position{LSN: 7}
		own := wire.LockState{Lock: wire.Lock{Epoch: 2}, Checkpoint: wire.Checkpoint{Position: position}, Last: position, Floors: wire.Floors{Epoch: 7, Purged: 7}}
		other := own
		test.change(&own, &other)
		require.Equal(t, test.expected, CanPurge(own, []wire.LockState{other}), name)
	}
}
