package wire

import (
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// ForkSource is a pin on another shard of the same family and index, whose version must be within the bounds.
// The zero value means none.
type ForkSource struct {
	Name       string
	PinID      uint64
	MinVersion uint64
	MaxVersion uint64
}

// CodeFields implements codec.Value.
func (f *ForkSource) CodeFields(c *codec.Codec) {
	if codec.CodeString(c, &f.Name); f.Name != "" {
		codec.CodeFixed64(c, &f.PinID)
		codec.CodeInteger(c, &f.MinVersion)
		codec.CodeInteger(c, &f.MaxVersion)
	}
}

// ListRelatives asks a node which shards share files with one of its replicas. The reply is a RelativeList.
type ListRelatives struct {
	Name  string
	Shard placement.ShardIndex
}

// CodeFields implements codec.Value.
func (l *ListRelatives) CodeFields(c *codec.Codec) {
	codec.CodeString(c, &l.Name)
	codec.CodeInteger(c, &l.Shard)
}

// GetType implements Message.
func (*ListRelatives) GetType() Type { return 143 }

// RelativeList answers ListRelatives.
type RelativeList struct {
	// State is that of the replica itself.
	State ShardState
	// Names are in descending order of the shared bytes.
	Names []string
}

// CodeFields implements codec.Value.
func (r *RelativeList) CodeFields(c *codec.Codec) {
	r.State.CodeFields(c)
	names := &r.Names
	if !c.IsDecoding() && !c.HasVersion(version5) {
		// A node of an earlier version would keep each block of a relative that has the expected checksum.
		names = new([]string)
	}
	codec.CodeSlice(c, names, codec.CodeString)
}

// GetType implements Message.
func (*RelativeList) GetType() Type { return 144 }

// MeasureSnapshots asks a replica of a database's shard about that shard of its snapshots. The reply is a SnapshotSpace.
type MeasureSnapshots struct {
	Route
	Shard placement.ShardIndex
}

// CodeFields implements codec.Value.
func (m *MeasureSnapshots) CodeFields(c *codec.Codec) {
	m.Route.CodeFields(c)
	codec.CodeInteger(c, &m.Shard)
}

// GetType implements Message.
func (*MeasureSnapshots) GetType() Type { return 145 }

// SnapshotSpace answers MeasureSnapshots.
type SnapshotSpace struct {
	// Size is the number of bytes that deleting all snapshots would free on the replica.
	Size uint64
}

// CodeFields implements codec.Value.
func (s *SnapshotSpace) CodeFields(c *codec.Codec) { codec.CodeInteger(c, &s.Size) }

// GetType implements Message.
func (*SnapshotSpace) GetType() Type { return 146 }

func init() {
	registerMessage[ListRelatives]()
	registerMessage[RelativeList]()
	registerMessage[MeasureSnapshots]()
	registerMessage[SnapshotSpace]()
}
