package placement

import (
	"cmp"
	"net"
	"net/netip"
	"slices"
	"strings"
)

// maxHostMemberCount is the most members of a group that one host may have. Any three
// members then span two hosts, and three of five members remain after the loss of a host.
const maxHostMemberCount = 2

// HostTable maps a NodeID to the lowest NodeID on the same host.
type HostTable []NodeID

// hostKey identifies a host by exactly one of its fields.
type hostKey struct {
	label     string
	address   string
	machineID uint64
}

// NewHostTable finds the hosts of nodes, which must be indexed by ID-1. Two nodes share a host if they have
// the same HostLabel, or if one of them has no label and they have the same address, port aside, or MachineID.
//
// A cluster on a single machine can only emulate hosts, as with loopback addresses or containers. So
// MachineID is ignored for a loopback address, and if it is the same on all active nodes.
func NewHostTable(nodes []Node) HostTable {
	usesMachineIDs := hasSeveralMachines(nodes)
	hosts := make(HostTable, len(nodes)+1)
	firstNodes := make(map[hostKey]NodeID, len(nodes))
	// Nodes without a label come first, because only they register addresses and machine IDs.
	for _, hasLabel := range []bool{false, true} {
		for _, node := range nodes {
			if hasLabel != (node.HostLabel != "") {
				continue
			}
			hosts[node.ID] = node.ID
			for _, key := range listHostKeys(&node, usesMachineIDs) {
				if first, exists := firstNodes[key]; exists {
					hosts.joinHosts(first, node.ID)
				} else if key != (hostKey{}) && key.label == node.HostLabel {
					firstNodes[key] = node.ID
				}
			}
		}
	}
	for _, node := range nodes {
		hosts[node.ID] = hosts.findRoot(node.ID)
	}
	return hosts
}

func hasSeveralMachines(nodes []Node) bool {
	var previousID uint64
	for _, node := range nodes {
		if node.State != NodeActive || node.MachineID == 0 {
			continue
		}
		if previousID != 0 && previousID != node.MachineID {
			return true
		}
		previousID = node.MachineID
	}
	return false
}

// listHostKeys returns the zero key for each identity that node lacks.
func listHostKeys(node *Node, usesMachineID bool) [3]hostKey {
	name := strings.ToLower(strings.TrimSuffix(removePort(node.Address), "."))
	if name == "localhost" {
		name = "127.0.0.1"
	}
	if address, err := netip.ParseAddr(name); err == nil {
		name, usesMachineID = address.Unmap().String(), usesMachineID && !address.IsLoopback()
	}
	keys := [3]hostKey{{label: node.HostLabel}, {address: name}}
	if usesMachineID {
		keys[2].machineID = node.MachineID
	}
	return keys
}

func removePort(address string) string {
	if name, _, err := net.SplitHostPort(address); err == nil {
		return name
	}
	return address
}

// GetHostName returns the label, or else the address, of the first node on the host of node.
func (h HostTable) GetHostName(m *Map, node NodeID) string {
	first := m.GetNode(h[node])
	return cmp.Or(first.HostLabel, removePort(first.Address))
}

// findRoot and joinHosts are the union-find operations with which NewHostTable fills h.
func (h HostTable) findRoot(node NodeID) NodeID {
	for h[node] != node {
		node = h[node]
	}
	return node
}

func (h HostTable) joinHosts(a, b NodeID) {
	a, b = h.findRoot(a), h.findRoot(b)
	h[max(a, b)] = min(a, b)
}

// CountHosts returns the number of different hosts of nodes.
func (h HostTable) CountHosts(nodes []NodeID) int {
	hosts := make([]NodeID, 0, MaxMemberCount)
	for _, node := range nodes {
		hosts = append(hosts, h[node])
	}
	slices.Sort(hosts)
	return len(slices.Compact(hosts))
}

// ListNodesInState returns the nodes that have an address and one of states.
func (m *Map) ListNodesInState(states ...NodeState) []NodeID {
	var nodes []NodeID
	for _, node := range m.Nodes {
		if node.Address != "" && slices.Contains(states, node.State) {
			nodes = append(nodes, node.ID)
		}
	}
	return nodes
}

// hostViolations is zero for members that survive the loss of any host.
type hostViolations struct {
	// replicaPairCount counts the pairs of replicas that share a host.
	replicaPairCount int
	// excessMemberCount counts the members above maxHostMemberCount on a host.
	excessMemberCount int
}

// countColocated returns how many of members are on the host of node.
func (h HostTable) countColocated(members []Member, node NodeID) (count int) {
	for _, member := range members {
		if h[member.Node] == h[node] {
			count++
		}
	}
	return count
}

func (h HostTable) countViolations(members []Member) (violations hostViolations) {
	for index, member := range members {
		sharedCount := h.countColocated(members[:index], member.Node)
		if index < ReplicaCount {
			violations.replicaPairCount += sharedCount
		}
		if sharedCount >= maxHostMemberCount {
			violations.excessMemberCount++
		}
	}
	return violations
}

func (h HostTable) hasViolation(members []Member) bool {
	return h.countViolations(members) != hostViolations{}
}

// IsColocated reports whether one host has too many of the copies of group: two of its
// replicas, or three of its members. Until a move ends, the copies at its source count too.
func (h HostTable) IsColocated(group *Group) bool {
	if h.hasViolation(group.Members) {
		return true
	}
	if group.Leaving != 0 && h.countColocated(group.Members[:incomingReplicaIndex], group.Leaving) > 0 {
		return true
	}
	return slices.ContainsFunc(group.Replaced, func(replaced Member) bool {
		kept := slices.DeleteFunc(slices.Clone(group.Members), func(member Member) bool { return member.Joined == group.ChangeGeneration })
		return h.countColocated(kept, replaced.Node) >= maxHostMemberCount
	})
}
