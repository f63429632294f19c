package placement

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHostTableIdentifiesHosts(t *testing.T) {
	for name, testCase := range map[string]struct {
		nodes    []Node
		expected HostTable
	}{
		"ports":                 {[]Node{{Address: "a:1"}, {Address: "b:1"}, {Address: "a:2"}}, HostTable{1, 2, 1}},
		"spellings of a name":   {[]Node{{Address: "A.example:1"}, {Address: "a.example.:2"}}, HostTable{1, 1}},
		"spellings of loopback": {[]Node{{Address: "localhost:1"}, {Address: "[::ffff:127.0.0.1]:2"}}, HostTable{1, 1}},
		"unused IDs":            {[]Node{{}, {}}, HostTable{1, 2}},
		"several addresses of a machine": {
			[]Node{{Address: "a:1", MachineID: 7}, {Address: "b:1", MachineID: 8}, {Address: "c:1"}, {Address: "c:2", MachineID: 7}},
			HostTable{1, 2, 1, 1},
		},
		"containers on the only machine": {
			[]Node{{Address: "a:1", MachineID: 7}, {Address: "b:1", MachineID: 7}, {Address: "c:1", MachineID: 8, State: NodeLost}},
			HostTable{1, 2, 3},
		},
		"local cluster after a reboot": {
			[]Node{{Address: "127.0.0.1:1", MachineID: 7}, {Address: "127.0.0.2:1", MachineID: 7}, {Address: "127.0.0.3:1", MachineID: 8}},
			HostTable{1, 2, 3},
		},
		"labels": {
			[]Node{{Address: "a:1", HostLabel: "x"}, {Address: "a:2", HostLabel: "y"}, {Address: "b:1", HostLabel: "x"}},
			HostTable{1, 2, 1},
		},
		"missing label": {
			[]Node{{Address: "a:1", HostLabel: "x"}, {Address: "b:1", HostLabel: "x"}, {Address: "b:2"}, {Address: "c:1"}},
			HostTable{1, 1, 1, 4},
		},
	} {
		for index := range testCase.nodes {
			testCase.nodes[index].ID = NodeID(index + 1)
		}
		require.Equal(t, testCase.expected, NewHostTable(testCase.nodes)[1:], name)
	}
}

func TestGroupIsColocatedUntilItsMoveEnds(t *testing.T) {
	hosts := HostTable{0, 1, 1, 1, 4, 4, 4, 7, 7, 7}
	listMembers := func(nodes ...NodeID) (members []Member) {
		for _, node := range nodes {
			members = append(members, Member{Node: node, Joined: uint64(node)})
		}
		return members
	}
	for name, testCase := range map[string]struct {
		group    Group
		expected bool
	}{
		"separate":                 {Group{Members: listMembers(1, 4, 7, 2, 5)}, false},
		"two replicas":             {Group{Members: listMembers(1, 2, 7, 4, 5)}, true},
		"three members":            {Group{Members: listMembers(1, 4, 7, 2, 3)}, true},
		"second replica is moving": {Group{Members: listMembers(1, 4, 7, 2, 5), Leaving: 2}, true},
		"third member is moving":   {Group{Members: listMembers(1, 4, 7, 2, 5), ChangeGeneration: 5, Replaced: listMembers(3)}, true},
		"move within a host":       {Group{Members: listMembers(1, 4, 7, 2, 8), Leaving: 9, ChangeGeneration: 7, Replaced: listMembers(9)}, false},
	} {
		require.Equal(t, testCase.expected, hosts.IsColocated(&testCase.group), name)
	}
}
