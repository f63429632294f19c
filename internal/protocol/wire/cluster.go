package wire

import (
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// GetMap asks a node or a monitor for the map rows that changed after version Since. The reply is a MapUpdate.
type GetMap struct {
	Since uint64
	// IsStored asks a node for the map and the history on which its disk depends, in place of those that its process follows.
	// The node then adopts no later position until the monitors answer it. It needs the admin role.
	IsStored bool
	// IsFollowed asks a node for the history that its process follows, in place of that of its map, which can be earlier.
	IsFollowed bool
}

// CodeFields implements codec.Value.
func (g *GetMap) CodeFields(c *codec.Codec) {
	if codec.CodeInteger(c, &g.Since); c.HasVersion(version4) {
		codec.CodeBool(c, &g.IsStored)
		codec.CodeBool(c, &g.IsFollowed)
	}
}

// GetType implements Message.
func (*GetMap) GetType() Type { return 1 }

// MapUpdate answers GetMap and Heartbeat.
type MapUpdate struct {
	Update placement.Update
	// Disks is set in the answer to a heartbeat: the position of the sender, and then those that it is to witness.
	Disks DiskRecords
	// HistoryKey is set in the answer to a heartbeat.
	HistoryKey placement.HistoryKey
	// encoded is set by Preencode.
	encoded []byte
}

// Preencode makes each later encoding of m.Update a copy, and returns its size in bytes. It must not change afterwards.
func (m *MapUpdate) Preencode() int {
	if m.encoded == nil {
		m.encoded = codec.AppendValue(nil, &m.Update)
	}
	return len(m.encoded)
}

// CodeFields implements codec.Value.
func (m *MapUpdate) CodeFields(c *codec.Codec) {
	if m.encoded != nil && !c.IsDecoding() {
		c.AppendEncoded(m.encoded)
	} else {
		m.Update.CodeFields(c)
	}
	if m.Disks.CodeFields(c); c.HasVersion(version4) {
		m.HistoryKey.CodeFields(c)
	}
}

// GetType implements Message.
func (*MapUpdate) GetType() Type { return 2 }

// GroupReport is a node's progress in one group of which it is a member.
type GroupReport struct {
	Group placement.GroupIndex
	// CatchUpGeneration is the generation of this process's latest catch-up, or 0 if it does not vote yet.
	CatchUpGeneration uint64
	// AwaitedNodes lists the members that the last attempt to catch up could not read. It then also has the sender, if its own disk is no source.
	AwaitedNodes []placement.NodeID
	// ShardGeneration is the latest generation at which this process, as a replica,
	// found that it had caught up with every shard of its peers, or 0.
	ShardGeneration uint64
	// StaleShardCount counts the shards that this replica is known to lack or to hold at an old version.
	// It is at least 1 until a restarted replica has caught up with all of its peers.
	StaleShardCount uint32
	// UnreachablePeers lists the members that are up, and did not answer this replica's last comparison of shards.
	UnreachablePeers []placement.NodeID
	// NeedsRebuild is that of placement.Progress.
	NeedsRebuild bool
}

// CodeFields implements codec.Value.
func (g *GroupReport) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &g.Group)
	codec.CodeInteger(c, &g.CatchUpGeneration)
	codec.CodeSlice(c, &g.AwaitedNodes, codec.CodeInteger)
	codec.CodeInteger(c, &g.ShardGeneration)
	codec.CodeInteger(c, &g.StaleShardCount)
	if codec.CodeSlice(c, &g.UnreachablePeers, codec.CodeInteger); c.HasVersion(version4) {
		codec.CodeBool(c, &g.NeedsRebuild)
	}
}

// StoredSizeCounter names the size of a node's shards. A node of release 0.2.1 lacks it, and so does one that has not listed them yet.
const StoredSizeCounter = "shard_stored_bytes"

// These name the progress of a node's rebuild: the bytes that it has yet to copy, and the bytes per second. A node of release 0.3.1 lacks them.
const (
	MissingSizeCounter = "repair_missing_bytes"
	RebuildRateCounter = "repair_rebuild_rate"
)

// Counter is a named measurement of a node.
type Counter struct {
	Name  string
	Value uint64
}

// CodeFields implements codec.Value.
func (v *Counter) CodeFields(c *codec.Codec) {
	codec.CodeString(c, &v.Name)
	codec.CodeInteger(c, &v.Value)
}

// GetCounterValue returns the value of the counter called name. It panics if counters lacks it.
func GetCounterValue(counters []Counter, name string) uint64 {
	for _, counter := range counters {
		if counter.Name == name {
			return counter.Value
		}
	}
	panic("no counter named " + name)
}

// NodeReport is a node's description of itself.
type NodeReport struct {
	Node       placement.NodeID
	BootID     uint64
	MapVersion uint64
	Uptime     time.Duration
	// IsInitialized says that the node is ready for its BootID to be registered: it has
	// formatted its first disk, or has seen in the map that it once did.
	IsInitialized bool
	DiskCapacity  uint64
	DiskAvailable uint64
	// StoredGroupCount counts the groups of which the node has shards, in any role or none.
	StoredGroupCount uint32
	// FlushLatency is the recent mean time of a commit log flush.
	FlushLatency time.Duration
	Groups       []GroupReport
	Counters     []Counter
	// Version is the release of the program. It and Activity are empty in a heartbeat.
	Version  string
	Activity NodeActivity
	// MaxClusterVersion is the program's placement.LatestClusterVersion, or 0 for release 0.2.1.
	MaxClusterVersion uint32
	// Position is the history position that decides the node's registration; see GetPosition.
	Position placement.HistoryPosition
	// RecoveryID is the last recovery attempt in which the disk has taken part. Before the first, it matches no attempt.
	RecoveryID uint64
	// RemainingUnknownLease is the longest LockList.RemainingUnknownLease of the node's groups. Only a report with Groups has it.
	RemainingUnknownLease time.Duration
	// HasOldCopy says that the disk has gone back in time since it last caught up in one of Groups. An empty disk has no such copy.
	HasOldCopy bool
}

// GetPosition returns n.Position, or the position of a node of release 0.2.1 on timeline 0.
func (n *NodeReport) GetPosition() placement.HistoryPosition {
	if n.MaxClusterVersion < placement.HistoryVersion {
		return placement.HistoryPosition{Tick: n.MapVersion}
	}
	return n.Position
}

// CodeFields implements codec.Value.
func (n *NodeReport) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &n.Node)
	codec.CodeFixed64(c, &n.BootID)
	codec.CodeInteger(c, &n.MapVersion)
	codec.CodeInteger(c, &n.Uptime)
	codec.CodeBool(c, &n.IsInitialized)
	codec.CodeInteger(c, &n.DiskCapacity)
	codec.CodeInteger(c, &n.DiskAvailable)
	codec.CodeInteger(c, &n.StoredGroupCount)
	codec.CodeInteger(c, &n.FlushLatency)
	codec.CodeValues(c, &n.Groups)
	codec.CodeValues(c, &n.Counters)
	codec.CodeString(c, &n.Version)
	n.Activity.CodeFields(c)
	if !c.HasVersion(version4) {
		// Release 0.2.1 reads that the node answers its search for lost commits, and awaits no earlier disk.
		codec.CodeBool(c, new(true))
		codec.CodeBool(c, new(false))
		codec.CodeInteger(c, new(uint64))
	} else {
		codec.CodeInteger(c, &n.MaxClusterVersion)
		n.Position.CodeFields(c)
		codec.CodeFixed64(c, &n.RecoveryID)
		codec.CodeInteger(c, &n.RemainingUnknownLease)
	}
	if c.HasVersion(version5) {
		codec.CodeBool(c, &n.HasOldCopy)
	}
}

// GetType implements Message.
func (*NodeReport) GetType() Type { return 3 }

// Heartbeat reports a node to the leading monitor. The reply is a MapUpdate since Report.MapVersion.
type Heartbeat struct {
	Report  NodeReport
	Address string
	Rack    string
	// HostLabel and MachineID are those of placement.Node.
	HostLabel string
	MachineID uint64
	// Disks has the positions that the node witnesses, and its own.
	Disks DiskRecords
	// HasOldDisk says that this process has found its disk behind a position that the node had reported.
	HasOldDisk bool
	// Zone and Weight are those of the node's configuration. A Weight of 0 selects the size of the disk.
	Zone   string
	Weight uint32
}

// CodeFields implements codec.Value.
func (h *Heartbeat) CodeFields(c *codec.Codec) {
	h.Report.CodeFields(c)
	codec.CodeString(c, &h.Address)
	codec.CodeString(c, &h.Rack)
	h.Disks.CodeFields(c)
	codec.CodeBool(c, &h.HasOldDisk)
	codec.CodeString(c, &h.HostLabel)
	codec.CodeFixed64(c, &h.MachineID)
	if c.HasVersion(version4) {
		codec.CodeString(c, &h.Zone)
		codec.CodeInteger(c, &h.Weight)
	} else {
		codec.CodeInteger(c, new(uint64)) // Release 0.2.1 has an optional bound of the next incarnation here.
	}
}

// GetType implements Message.
func (*Heartbeat) GetType() Type { return 4 }

// GetNodeReport asks a node for a current NodeReport.
type GetNodeReport struct {
	// IncludesGroups asks for NodeReport.Groups.
	IncludesGroups bool
	Activity       ActivityQuery
}

// CodeFields implements codec.Value.
func (g *GetNodeReport) CodeFields(c *codec.Codec) {
	codec.CodeBool(c, &g.IncludesGroups)
	g.Activity.CodeFields(c)
}

// GetType implements Message.
func (*GetNodeReport) GetType() Type { return 5 }

func init() {
	registerMessage[GetMap]()
	registerMessage[MapUpdate]()
	registerMessage[NodeReport]()
	registerMessage[Heartbeat]()
	registerMessage[GetNodeReport]()
}
