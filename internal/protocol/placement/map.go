// Package placement defines the cluster map and the pure functions on it.
package placement

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

// NodeID identifies a storage node. IDs start at 1 and are never reused.
type NodeID uint32

// GetName returns the name by which files, commands and messages call the node. It counts from 0.
func (id NodeID) GetName() string { return fmt.Sprintf("node-%d", int(id)-1) }

// JoinNodeNames returns the names of ids, separated by commas.
func JoinNodeNames(ids []NodeID) string {
	names := make([]string, len(ids))
	for index, id := range ids {
		names[index] = id.GetName()
	}
	return strings.Join(names, ", ")
}

// NodeState says whether a node may hold data.
type NodeState uint8

// The node states.
const (
	// NodeActive receives its share of the groups.
	NodeActive NodeState = iota
	// NodeDraining is being emptied at an operator's request.
	NodeDraining
	// NodeLost has been down so long that its groups move. It becomes active if it returns.
	NodeLost
	// NodeRetired is a drained node whose disk release 0.2.1 has given up after a loss. It is no source of repair, and never counts as up again.
	NodeRetired
)

// IsRemoved reports whether an operator has requested the node's drain.
func (s NodeState) IsRemoved() bool { return s == NodeDraining || s == NodeRetired }

// Registration identifies one registration of a node's process. Restored monitors
// use a version again, and a process that has never learned of its registration can get another.
type Registration struct {
	BootID, BootVersion uint64
}

// CodeFields implements codec.Value.
func (r *Registration) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &r.BootID)
	codec.CodeInteger(c, &r.BootVersion)
}

// Node is one row of the node table.
type Node struct {
	ID NodeID
	// Version is the map version at which the row last changed.
	Version uint64
	Address string
	Rack    string
	State   NodeState
	IsUp    bool
	// IsInitialized is set once the node has formatted its first disk. From then
	// on an empty disk means that the node has lost data.
	IsInitialized bool
	// BootID identifies the node's registered process. The map version that
	// registered it raised the generation of each of the node's groups.
	BootID  uint64
	OldDisk OldDisk
	// BootVersion is the map version that registered BootID.
	BootVersion uint64
	// Predecessor is the registration before that. It is zero if restored monitors may have forgotten one.
	Predecessor Registration
	// HostLabel is the operator's name for the node's host, if any, and MachineID identifies
	// the kernel that runs its registered process. NewHostTable interprets both.
	HostLabel string
	MachineID uint64
	// Only release 0.2.1 sets these four. Until the first recovery, they tell which of the node's disks that release has given up.
	AbandonedLossCount, UndoneLossCount   uint32
	ReplacementBootID, MinDiskIncarnation uint64
	// Zone is the failure domain above the rack, or empty.
	Zone string
	// Weight is the node's share of the data, relative to the other nodes. It is 0 until the node has registered, unless configured.
	Weight uint32
	// DiskSize is that of the registered process's file system in bytes, or 0 if a monitor of release 0.3.1 has written the row.
	DiskSize uint64
}

// IsRetired reports whether n, which may be nil, has the state NodeRetired.
func (n *Node) IsRetired() bool { return n != nil && n.State == NodeRetired }

// GetRegistration returns that of the node's registered process.
func (n *Node) GetRegistration() Registration { return Registration{n.BootID, n.BootVersion} }

// CodeFields implements codec.Value. A new field goes at the end of the section.
func (n *Node) CodeFields(c *codec.Codec) {
	codec.CodeSection(c, func() {
		n.codeFormat1Fields(c)
		codec.CodeString(c, &n.HostLabel)
		codec.CodeFixed64(c, &n.MachineID)
		n.OldDisk.CodeFields(c)
		codec.CodeInteger(c, &n.BootVersion)
		n.Predecessor.CodeFields(c)
		skipStartHistory(c)
		codec.CodeInteger(c, &n.AbandonedLossCount)
		codec.CodeInteger(c, &n.ReplacementBootID)
		codec.CodeInteger(c, &n.MinDiskIncarnation)
		codec.CodeInteger(c, &n.UndoneLossCount)
		codec.CodeString(c, &n.Zone)
		codec.CodeInteger(c, &n.Weight)
		codec.CodeInteger(c, &n.DiskSize)
	})
}

// skipStartHistory codes an empty list in place of one that release 0.2.1 keeps. Each element has five integers.
func skipStartHistory(c *codec.Codec) {
	codec.CodeSlice(c, new([][5]uint64), func(c *codec.Codec, start *[5]uint64) {
		for index := range start {
			codec.CodeInteger(c, &start[index])
		}
	})
}

// Map is one version of the cluster map. A published Map is immutable.
type Map struct {
	Version       uint64
	Layout        Layout
	LeaseDuration time.Duration
	Settings      Settings
	Limits        LimitTable
	// Nodes is indexed by ID-1.
	Nodes []Node
	// Groups is indexed by GroupIndex. Versions share their unchanged rows.
	Groups []*Group
	// History is that of the monitors at some time when they had this version, so its tick is at least Version.
	History History
	// HistoryKey is set only in the monitors' maps.
	HistoryKey HistoryKey
	// RestoreCount is the number of times that this client has changed to a conflicting history. It is never encoded.
	RestoreCount uint32
}

// GetNode returns the row of id, or nil if there is none.
func (m *Map) GetNode(id NodeID) *Node {
	if id == 0 || int(id) > len(m.Nodes) {
		return nil
	}
	return &m.Nodes[id-1]
}

// GetVersion returns the version of m, or 0 if m is nil.
func (m *Map) GetVersion() uint64 {
	if m == nil {
		return 0
	}
	return m.Version
}

// Update holds the rows that changed after version Since. With Since 0 it is a whole map.
type Update struct {
	Since         uint64
	Version       uint64
	Layout        Layout
	LeaseDuration time.Duration
	Nodes         []Node
	Groups        []Group
	// Settings is zero unless Version is above Since.
	Settings Settings
	// History has the timelines from tick Since on. It is zero in an update of release 0.2.1; see GetHistory.
	History History
	// HistoryKey is set only by Map.EncodeUpdate.
	HistoryKey HistoryKey
	// Limits is zero unless its version is above Since.
	Limits LimitTable
}

// GetHistory returns u.History, or the position of an earlier release's update on timeline 0.
func (u *Update) GetHistory() *History {
	return &History{max(u.History.Tick, u.Version), u.History.Timelines, u.History.Signature}
}

// CodeFields implements codec.Value. A new field goes at the end of the section.
func (u *Update) CodeFields(c *codec.Codec) {
	codec.CodeSection(c, func() {
		u.codeFormat1Header(c)
		codec.CodeValues(c, &u.Nodes)
		codec.CodeValues(c, &u.Groups)
		u.Settings.CodeFields(c)
		u.History.CodeFields(c)
		u.HistoryKey.CodeFields(c)
		u.Limits.CodeFields(c)
	})
}

// CreateUpdate returns the update that takes version since to m.
func (m *Map) CreateUpdate(since uint64) Update {
	update := Update{Since: since, Version: m.Version, Layout: m.Layout, LeaseDuration: m.LeaseDuration, History: m.History.GetSuffix(since)}
	if since >= m.Version {
		return update
	}
	update.Settings = m.Settings
	if m.Limits.Version > since {
		update.Limits = m.Limits
	}
	for _, node := range m.Nodes {
		if node.Version > since {
			update.Nodes = append(update.Nodes, node)
		}
	}
	for _, group := range m.Groups {
		if group.Generation > since {
			update.Groups = append(update.Groups, *group)
		}
	}
	return update
}

// ErrInvalidUpdate reports an update that does not yield a consistent map.
var ErrInvalidUpdate = errors.New("invalid cluster map update")

// ApplyUpdate returns the newer of m, which may be nil, and the map that update describes.
// It wraps ErrHistoryConflict if the two are of different histories.
func (m *Map) ApplyUpdate(update *Update) (_ *Map, err error) {
	history := update.GetHistory()
	if !history.isOrdered() {
		return nil, fmt.Errorf("%w: its timelines do not ascend up to tick %d", ErrInvalidUpdate, history.Tick)
	}
	if m != nil && update.Layout == m.Layout {
		if history, err = m.History.MergeHistory(history); err != nil {
			return nil, err
		}
		if update.Version == m.Version && history.Tick > m.History.Tick {
			next := *m
			next.History = *history
			return &next, nil
		}
	}
	if update.Version <= m.GetVersion() {
		return m, nil
	}
	if update.Since > m.GetVersion() {
		return nil, fmt.Errorf("%w: it follows version %d, not %d", ErrInvalidUpdate, update.Since, m.GetVersion())
	}
	if m != nil && update.Layout != m.Layout {
		return nil, fmt.Errorf("%w: it has the layout %+v of another cluster, expected %+v", ErrInvalidUpdate, update.Layout, m.Layout)
	}
	next := &Map{Version: update.Version, Layout: update.Layout, LeaseDuration: update.LeaseDuration, Settings: update.Settings, History: *history, HistoryKey: update.HistoryKey}
	if m != nil {
		next.Nodes, next.Groups = slices.Clone(m.Nodes), slices.Clone(m.Groups)
		next.RestoreCount, next.Limits = m.RestoreCount, m.Limits
	}
	if err := next.Limits.applyUpdate(update.Limits); err != nil {
		return nil, err
	}
	var isValid bool
	for _, node := range update.Nodes {
		if next.Nodes, isValid = setRow(next.Nodes, int(node.ID)-1, node); !isValid {
			return nil, fmt.Errorf("%w: node %d follows %d nodes", ErrInvalidUpdate, node.ID, len(next.Nodes))
		}
	}
	for _, group := range update.Groups {
		if next.Groups, isValid = setRow(next.Groups, int(group.Index), &group); !isValid || !next.isValidGroup(&group) {
			return nil, fmt.Errorf("%w: group %+v", ErrInvalidUpdate, group)
		}
	}
	layout := next.Layout
	if len(next.Groups) == 0 || len(next.Groups) != int(layout.GroupCount) ||
		layout.StripeBlockCount == 0 || layout.ShardCount == 0 || next.LeaseDuration <= 0 {
		return nil, fmt.Errorf("%w: layout %+v, lease %v, %d groups", ErrInvalidUpdate, layout, next.LeaseDuration, len(next.Groups))
	}
	return next, nil
}

// setRow replaces the row at index, or appends it if index is the row count.
func setRow[T any](rows []T, index int, row T) ([]T, bool) {
	if index < 0 || index > len(rows) {
		return rows, false
	}
	return slices.Replace(rows, index, min(index+1, len(rows)), row), true
}

func (m *Map) isValidGroup(group *Group) bool {
	members := slices.Concat(group.Members, group.Replaced)
	for index, member := range members {
		isSameNode := func(other Member) bool { return other.Node == member.Node }
		if m.GetNode(member.Node) == nil || slices.ContainsFunc(members[:index], isSameNode) {
			return false
		}
	}
	return len(group.Members) >= ReplicaCount && len(group.Members) <= MaxMemberCount && int(group.Leaving) <= len(m.Nodes)
}
