package status

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestZonesAndUsableCapacity(t *testing.T) {
	s, reports := newScenario(5), Reports{}
	for index, zone := range []string{"a", "a", "b", "b", "c"} {
		node := &s.m.Nodes[index]
		node.Zone = zone
		// The standbys have the smallest disks.
		s.reports[node.ID].DiskCapacity, s.reports[node.ID].DiskAvailable = uint64(5-index)*1e12, 1e12
		reports.AddReport(s.reports[node.ID])
	}
	cluster := Evaluate(s.m, reports, s.audit)
	require.Equal(t, []Zone{{"a", 2, 2}, {"b", 2, 2}, {"c", 1, 1}}, cluster.Zones)
	require.Equal(t, GroupSummary{Total: 1, Degraded: 1, SharedZone: 1}, cluster.Groups)
	require.EqualValues(t, 3e12*0.98, cluster.UsableCapacity)
}
