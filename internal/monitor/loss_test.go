package monitor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// The group has had a loss under release 0.2.0, and node ID 1 has started on an empty directory.
func TestAwaitedDiskIsKeptUntilTheUpgradeEnds(t *testing.T) {
	for _, isUpgraded := range []bool{false, true} {
		group, reports := &placement.Group{LossCount: 1}, status.Reports{}
		base := &placement.Map{Version: 9, Groups: []*placement.Group{group}}
		for id := placement.NodeID(1); id <= placement.MaxMemberCount; id++ {
			base.Nodes = append(base.Nodes, placement.Node{ID: id, Address: id.GetName(), IsUp: true, IsInitialized: true, BootID: 1})
			group.Members = append(group.Members, placement.Member{Node: id, Joined: 1})
			reports.AddReport(&wire.NodeReport{Node: id, BootID: 1, MapVersion: 9, AwaitsEarlierDisk: id == 1, SupportsLossSearch: isUpgraded || id == 1})
		}
		editor := placement.NewEditor(base)
		(&change{base: base, reports: reports, audit: &wire.AuditReport{MapVersion: 9, SupportsLossSearch: true}}).abandonUnneededDisks(editor)
		require.Equal(t, isUpgraded, editor.GetMap().GetNode(1).ReplacementBootID != 0, "the disk is given up")
	}
}
