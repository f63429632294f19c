package wire

import (
	"maps"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// LogPosition is the durable end of one of a node's logs. It decreases only if the disk loses flushed writes.
type LogPosition struct {
	// Incarnation rises with each process that votes. It is 0, and End too, before the first.
	Incarnation uint64
	End         uint64
}

// CodeFields implements codec.Value.
func (p *LogPosition) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &p.Incarnation)
	codec.CodeInteger(c, &p.End)
}

// DiskPosition has the positions of a node's commit log, chunk log and shard log.
type DiskPosition [3]LogPosition

// MergePosition returns the later position of each log.
func (p DiskPosition) MergePosition(other DiskPosition) DiskPosition {
	for index, log := range other {
		if log.Incarnation > p[index].Incarnation || log.Incarnation == p[index].Incarnation && log.End > p[index].End {
			p[index] = log
		}
	}
	return p
}

// IsBehind reports whether any log has an earlier position than in other.
func (p DiskPosition) IsBehind(other DiskPosition) bool { return p.MergePosition(other) != p }

// IsCommitLogBehind is IsBehind for the commit log and the chunk log. An old shard log
// can hide no commit, because the checkpoint names the version that each shard must have.
func (p DiskPosition) IsCommitLogBehind(other DiskPosition) bool {
	return p.IsBehind(DiskPosition{other[0], other[1]})
}

// DiskRecord says that the disk of Node has reached Position. Nodes and monitors store it, so its encoding is a disk format.
type DiskRecord struct {
	Node     placement.NodeID
	Position DiskPosition
}

// CodeFields implements codec.Value.
func (r *DiskRecord) CodeFields(c *codec.Codec) {
	codec.CodeSection(c, func() {
		codec.CodeInteger(c, &r.Node)
		for index := range r.Position {
			r.Position[index].CodeFields(c)
		}
	})
}

// DiskRecords is a list of records that can be coded by itself.
type DiskRecords []DiskRecord

// CodeFields implements codec.Value.
func (r *DiskRecords) CodeFields(c *codec.Codec) { codec.CodeValues(c, (*[]DiskRecord)(r)) }

// DiskTable holds the latest known position of each node's disk.
type DiskTable map[placement.NodeID]DiskPosition

// AddRecords raises the positions to those of records, and reports whether any has changed.
func (t DiskTable) AddRecords(records ...DiskRecord) (isChanged bool) {
	for _, record := range records {
		isChanged = isChanged || t[record.Node].IsBehind(record.Position)
		t[record.Node] = t[record.Node].MergePosition(record.Position)
	}
	return isChanged
}

// ListRecords returns the content of t in node order.
func (t DiskTable) ListRecords() DiskRecords {
	var records DiskRecords
	for _, node := range slices.Sorted(maps.Keys(t)) {
		records = append(records, DiskRecord{node, t[node]})
	}
	return records
}

// DiskEvidence lets a node that catches up recognize an old disk that the monitors know nothing of.
type DiskEvidence struct {
	// Unverified has the sender's own position until its process first votes, and is empty afterwards.
	Unverified DiskRecords
	// Witnessed has the positions that the sender keeps for other nodes.
	Witnessed DiskRecords
}

// CodeFields implements codec.Value.
func (e *DiskEvidence) CodeFields(c *codec.Codec) {
	e.Unverified.CodeFields(c)
	e.Witnessed.CodeFields(c)
}
