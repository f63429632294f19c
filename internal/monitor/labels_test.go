package monitor_test

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// restartNode registers a new process with the labels of location, and returns the node's row.
func (f *fixture) restartNode(id placement.NodeID, location placement.Node) *placement.Node {
	f.bootIDs[id]++
	heartbeat := f.createHeartbeat(id)
	heartbeat.Zone, heartbeat.Rack, heartbeat.HostLabel = location.Zone, location.Rack, location.HostLabel
	f.expectStatus(getNodePeer(id), heartbeat, wire.StatusOK)
	require.Equal(f.t, f.bootIDs[id], f.getMap().GetNode(id).BootID)
	return f.getMap().GetNode(id)
}

func TestOnlyACommandEndsZones(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startMonitor(t, 3, 4)
		getLocation := func(id placement.NodeID) placement.Node {
			return placement.Node{Zone: fmt.Sprint("zone-", id), Rack: "rack", HostLabel: fmt.Sprint("host-", id)}
		}
		f.sendHeartbeats()
		f.expectStatus(getAdminPeer(), &wire.DisableZones{}, wire.StatusInvalid)
		f.restartNode(1, getLocation(1))
		require.Empty(t, f.restartNode(1, placement.Node{}).Zone, "zone before zones apply")
		for id := placement.NodeID(1); id <= 3; id++ {
			require.False(t, f.getMap().UsesZones())
			f.restartNode(id, getLocation(id))
		}
		require.Equal(t, placement.ZonesEnabled, f.getMap().Settings.ZoneMode)

		row := f.restartNode(3, placement.Node{})
		require.Equal(t, getLocation(3), placement.Node{Zone: row.Zone, Rack: row.Rack, HostLabel: row.HostLabel})
		require.Equal(t, "zone-1", f.restartNode(3, getLocation(1)).Zone)
		require.True(t, f.getMap().UsesZones(), "with two zones")
		f.restartNode(3, getLocation(3))

		f.expectStatus(getNodePeer(1), &wire.DisableZones{}, wire.StatusDenied)
		for _, cancels := range []bool{false, true, false} {
			f.expectStatus(getAdminPeer(), &wire.DisableZones{Cancels: cancels}, wire.StatusOK)
			f.restartNode(3, getLocation(3))
			require.Equal(t, cancels, f.getMap().UsesZones())
		}
		require.Empty(t, f.restartNode(3, placement.Node{}).Zone, "zone after the command")
		require.False(t, f.getMap().UsesZones())
		f.restartNode(3, getLocation(3))
		require.True(t, f.getMap().UsesZones(), "after every member has regained a zone")
	})
}
