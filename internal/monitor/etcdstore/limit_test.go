package etcdstore

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Every group is in the middle of a move, after a century of ten versions per second.
func TestMapAtAllLimitsFitsInOneRequest(t *testing.T) {
	const version = 1<<35 - 1
	m := createMap(t, placement.ReplicaCount)
	m.Version, m.Layout.GroupCount, m.Nodes, m.Groups = version, placement.MaxGroupCount, nil, nil
	label := strings.Repeat("x", placement.MaxNodeTextSize/4)
	var members []placement.Member
	for id := placement.NodeID(1); id <= placement.MaxNodeID; id++ {
		m.Nodes = append(m.Nodes, placement.Node{
			ID: id, Version: version, Address: label, Zone: label, Rack: label, HostLabel: label, Weight: math.MaxUint32, MachineID: math.MaxUint64,
			BootID: math.MaxUint64, BootVersion: version, Predecessor: placement.Registration{BootID: math.MaxUint64, BootVersion: version},
		})
		members = append(members, placement.Member{Node: placement.MaxNodeID + 1 - id, Joined: version})
	}
	for index := range placement.GroupIndex(placement.MaxGroupCount) {
		m.Groups = append(m.Groups, &placement.Group{
			Index: index, Generation: version, ChangeGeneration: version, LossVersion: version, RecoveredGeneration: version,
			Members: members[:placement.MaxMemberCount], Replaced: members[placement.MaxMemberCount:][:1], Leaving: members[placement.MaxMemberCount].Node,
		})
	}
	options, _ := createOptions(t)
	store := startStore(t, options)
	defer store.Close()
	require.NoError(t, store.SaveMap(t.Context(), nil, m))
	t.Logf("the map takes %d bytes", store.wholeMapSize)
	require.Less(t, store.wholeMapSize, wire.MaxMessageSize*19/20, "the history and the nodes' old disks need the rest")
}
