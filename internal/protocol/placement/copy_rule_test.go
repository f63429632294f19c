package placement

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// createLabeledMap returns a map with a node for each letter, which setLabel receives, and one group of the first five.
func createLabeledMap(letters string, setLabel func(*Node, string)) *Map {
	m := &Map{Groups: []*Group{{}}}
	for index := range letters {
		node := describeHostNode(index, 0)
		node.ID, node.IsUp = NodeID(index+1), true
		setLabel(&node, letters[index:index+1])
		if m.Nodes = append(m.Nodes, node); index < MaxMemberCount {
			m.Groups[0].Members = append(m.Groups[0].Members, Member{Node: node.ID})
		}
	}
	return m
}

func TestCopyRule(t *testing.T) {
	setZone := func(node *Node, name string) { node.Zone = name }
	setRack := func(node *Node, name string) { node.Rack = name }
	setHost := func(node *Node, name string) { node.HostLabel = name }
	stopOthers := func(m *Map) { m.Nodes[3].IsUp, m.Nodes[4].IsUp = false, false }
	for name, test := range map[string]struct {
		letters  string
		setLabel func(*Node, string)
		change   func(*Map)
		nodes    []NodeID
		expected bool
	}{
		"two of three nodes":      {"abc", setHost, nil, []NodeID{1, 2}, true},
		"one of three nodes":      {"abc", setHost, nil, []NodeID{1}, false},
		"two of five members":     {"abcde", setHost, nil, []NodeID{1, 2}, false},
		"two of four nodes":       {"abcd", setHost, func(m *Map) { m.Groups[0].Members = m.Groups[0].Members[:3] }, []NodeID{1, 2}, false},
		"one zone":                {"aaabc", setZone, stopOthers, []NodeID{1, 2, 3}, false},
		"two zones":               {"aaabc", setZone, nil, []NodeID{1, 2, 4}, true},
		"no member in other zone": {"aaaaabc", setZone, nil, []NodeID{1, 2, 3}, true},
		"a node without a zone": {"aaabc", setZone, func(m *Map) {
			m.Settings.ZoneMode, m.Nodes[2].Zone = ZonesEnabled, ""
		}, []NodeID{1, 2, 3}, false},
		"one host":                 {"aaabc", setHost, stopOthers, []NodeID{1, 2, 3}, false},
		"one of two hosts":         {"aaabb", setHost, nil, []NodeID{1, 2, 3}, true},
		"one rack":                 {"aaabc", setRack, nil, []NodeID{1, 2, 3}, false},
		"one of two racks":         {"aaabb", setRack, nil, []NodeID{1, 2, 3}, true},
		"the only rack that is up": {"aaabc", setRack, stopOthers, []NodeID{1, 2, 3}, true},
		"a leaving replica in that rack": {"aabbca", setRack, func(m *Map) {
			stopOthers(m)
			m.Groups[0].Leaving, m.Nodes[2].IsUp = 6, false
		}, []NodeID{1, 2, 6}, false},
	} {
		m := createLabeledMap(test.letters, test.setLabel)
		if test.change != nil {
			test.change(m)
		}
		require.Equal(t, test.expected, NewCopyRule(m).IsDurable(m.Groups[0], test.nodes), name)
	}
}

func TestEveryGroupOfThreeGainsItsStandbyAtOnce(t *testing.T) {
	cluster := newModel(t, 3, 0, 64)
	cluster.stalled[cluster.addNode(0)] = true
	cluster.runPlan()
	for _, group := range cluster.current.Groups {
		require.Len(t, group.Members, 4)
	}
}

// Zone 2 has the only member outside zone 1, and is down.
func TestLastMemberOfASecondZoneStays(t *testing.T) {
	cluster := newModelWithNodes(t, listZoneNodes(1, 6, 1), 24)
	cluster.setZone("zone-0", NodeDraining, false)
	cluster.runUntilConverged()
	cluster.setZone("zone-2", NodeLost, false)
	cluster.runUntilConverged()
	for _, group := range cluster.current.Groups {
		require.Contains(t, ListNodes(group.Members[:ReplicaCount]), NodeID(8))
	}
}

// The node was lost while the others gained their zones.
func TestMemberWithoutZoneLosesItsGroups(t *testing.T) {
	cluster := newModelWithNodes(t, listZoneNodes(2, 2, 2), 24)
	row := cluster.current.Nodes[0]
	row.Zone = ""
	cluster.storeNode(row)
	require.True(t, cluster.current.UsesZones())
	cluster.runUntilConverged()
	cluster.checkZoneLimits(1)
	for _, group := range cluster.current.Groups {
		require.False(t, cluster.current.HasMemberWithoutZone(group.Members), "%+v", group)
	}
}

func TestNodeWithoutZoneDoesNotDelayTheDrainOfAZone(t *testing.T) {
	cluster := newModelWithNodes(t, listZoneNodes(2, 2, 2), 24)
	cluster.addNode(0)
	cluster.setZone("zone-0", NodeDraining, false)
	cluster.runUntilConverged()
	for _, group := range cluster.current.Groups {
		require.ElementsMatch(t, []NodeID{3, 4, 5, 6}, ListNodes(group.Members))
	}
}

func TestLostNodeDoesNotPermitTheDrainOfItsZone(t *testing.T) {
	cluster := newModelWithNodes(t, listZoneNodes(2, 2, 2), 24)
	require.NoError(t, cluster.current.CheckZoneDrain(2))
	cluster.setNode(1, NodeLost, false)
	require.ErrorContains(t, cluster.current.CheckZoneDrain(2), "would leave 2 zones")
}
