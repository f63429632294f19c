package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAChangeThatEveryNodeUnderstandsHasAPassiveMember(t *testing.T) {
	for clusterVersion, isPassive := range map[uint32]bool{HistoryVersion: false, OwnershipVersion: true} {
		initial, err := CreateMap(Layout{GroupCount: 1, StripeBlockCount: 1, ShardCount: 1}, time.Second, []Node{{Address: "a"}, {Address: "b"}, {Address: "c"}})
		require.NoError(t, err)
		initial.Settings.ClusterVersion = clusterVersion
		editor, row := NewEditor(initial), *initial.Groups[0]
		p := planner{editor: editor, base: initial}
		editor.SetGroup(p.startChange(row, append(row.Members[:ReplicaCount:ReplicaCount], Member{Node: 4, Joined: editor.startChange()})))
		changed := editor.GetMap()
		require.Equal(t, isPassive, changed.Groups[0].IsNewMemberPassive, "cluster version %d", clusterVersion)
		require.False(t, changed.Reissue(changed.Version + 1).Groups[0].IsNewMemberPassive, "in a restored map")
	}
}
