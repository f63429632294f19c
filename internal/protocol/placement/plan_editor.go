package placement

import "slices"

// Editor builds the version that follows a map. It copies the map at the first change.
type Editor struct {
	base    *Map
	current *Map
}

// NewEditor returns an Editor for the version after base.
func NewEditor(base *Map) *Editor { return &Editor{base: base, current: base} }

// GetMap returns the map with the changes so far: the base itself if there are none.
func (e *Editor) GetMap() *Map { return e.current }

// startChange makes the map writable and returns the new version.
func (e *Editor) startChange() uint64 {
	if e.current == e.base {
		next := *e.current
		next.Version = e.base.GetNextVersion()
		next.History.Tick = next.Version
		next.Nodes, next.Groups = slices.Clone(next.Nodes), slices.Clone(next.Groups)
		e.current = &next
	}
	return e.current.Version
}

// SetNode stores the row of node.ID if it differs. Unused lower IDs get rows without an address.
func (e *Editor) SetNode(node Node) {
	if existing := e.current.GetNode(node.ID); existing != nil && *existing == node {
		return
	}
	node.Version = e.startChange()
	for id := NodeID(len(e.current.Nodes)) + 1; id <= node.ID; id++ {
		e.current.Nodes = append(e.current.Nodes, Node{ID: id, Version: node.Version, State: NodeLost})
	}
	e.current.Nodes[node.ID-1] = node
}

// SetGroup stores the row of group.Index under a new generation.
func (e *Editor) SetGroup(group Group) {
	group.Generation = e.startChange()
	e.current.Groups[group.Index] = &group
}

// RaiseGenerations gives a new generation to every group that has a member in nodes.
func (e *Editor) RaiseGenerations(nodes map[NodeID]bool) {
	if len(nodes) == 0 {
		return
	}
	for _, group := range e.current.Groups {
		if slices.ContainsFunc(group.Members, func(member Member) bool { return nodes[member.Node] }) {
			e.SetGroup(*group)
		}
	}
}

// Reissue returns a copy of m in which every row has changed at version.
func (m *Map) Reissue(version uint64) *Map {
	next := *m
	next.Version, next.Nodes, next.Groups = version, slices.Clone(m.Nodes), slices.Clone(m.Groups)
	next.History.Tick, next.Limits.Version = version, version
	for index := range next.Nodes {
		next.Nodes[index].Version = version
	}
	for index, group := range next.Groups {
		next.Groups[index] = new(*group)
		// A later map, which is lost, may have let the new member vote.
		next.Groups[index].Generation, next.Groups[index].IsNewMemberPassive = version, false
	}
	return &next
}
