package monitor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func TestUpdateWindowLimitsUnconfirmedUpdates(t *testing.T) {
	window, now := updateWindow{transfers: map[placement.NodeID]transfer{}}, time.Now()
	requestUpdate := func(node placement.NodeID, mapVersion uint64) bool {
		report := &wire.NodeReport{Node: node, MapVersion: mapVersion, IsInitialized: mapVersion > 0}
		isAdmitted := window.admitRequest(report, now)
		if isAdmitted {
			window.addTransfer(report, minWindowSize/2, now)
		}
		return isAdmitted
	}
	require.True(t, requestUpdate(1, 1))
	require.False(t, requestUpdate(1, 1), "an update in flight is not repeated")
	require.True(t, requestUpdate(2, 1))
	require.False(t, requestUpdate(3, 1), "the window is full")
	now = now.Add(servertiming.TimelyConfirmationDelay)
	require.False(t, requestUpdate(1, 2), "a confirmation frees the share for a node that waits")
	require.True(t, requestUpdate(3, 1))

	require.False(t, requestUpdate(4, 0), "the window is full")
	require.False(t, requestUpdate(2, 2))
	require.False(t, requestUpdate(1, 2), "a first map has priority")
	require.True(t, requestUpdate(4, 0))

	now = now.Add(servertiming.MapTransferTimeout)
	require.True(t, requestUpdate(5, 1), "lost updates free their shares")
	require.True(t, requestUpdate(3, 1), "a lost update is repeated")
}

func TestUpdateWindowFollowsConfirmationDelay(t *testing.T) {
	const nodeCount, updateSize = 100, minWindowSize / 8
	window, now, mapVersion := updateWindow{transfers: map[placement.NodeID]transfer{}}, time.Now(), uint64(0)
	countAdmittedAfter := func(delay time.Duration) int {
		now, mapVersion = now.Add(delay), mapVersion+1
		for node := range placement.NodeID(nodeCount) {
			if report := (&wire.NodeReport{Node: node, MapVersion: mapVersion, IsInitialized: true}); window.admitRequest(report, now) {
				window.addTransfer(report, updateSize, now)
			}
		}
		return len(window.transfers)
	}
	require.Equal(t, 8, countAdmittedAfter(0))
	require.Equal(t, 12, countAdmittedAfter(servertiming.TimelyConfirmationDelay/2))
	countAdmittedAfter(servertiming.TimelyConfirmationDelay)
	require.Zero(t, window.extraCapacity)
}
