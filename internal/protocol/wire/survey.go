package wire

import (
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// SurveyDisk reads how far a node's logs, shards and hints go in the groups from FirstGroup on. A
// registered node answers whether it votes or not. It needs the monitor role. The reply is a DiskSurvey.
type SurveyDisk struct {
	FirstGroup placement.GroupIndex
}

// CodeFields implements codec.Value.
func (s *SurveyDisk) CodeFields(c *codec.Codec) { codec.CodeInteger(c, &s.FirstGroup) }

// GetType implements Message.
func (*SurveyDisk) GetType() Type { return 84 }

// DiskSurvey is one page of the groups of which a node is a member or has data, in ascending order.
type DiskSurvey struct {
	Groups     []GroupSurvey
	IsLastPage bool
	// AwaitsEarlierDisk says that release 0.2.1 has started on this directory when it was empty, and has not given up the previous one.
	AwaitsEarlierDisk bool
	// IsUpgraded is false for a node of release 0.3.0, which omits its chunks and knows no MergeLogs.FormerHolders.
	IsUpgraded bool
}

// CodeFields implements codec.Value.
func (d *DiskSurvey) CodeFields(c *codec.Codec) {
	codec.CodeValues(c, &d.Groups)
	codec.CodeBool(c, &d.IsLastPage)
	codec.CodeBool(c, &d.AwaitsEarlierDisk)
	if c.HasVersion(version5) {
		codec.CodeBool(c, &d.IsUpgraded)
	}
}

// GetType implements Message.
func (*DiskSurvey) GetType() Type { return 85 }

// GroupSurvey is what one node has in one group.
type GroupSurvey struct {
	Group placement.GroupIndex
	// IsSource says that the disk is neither empty, damaged nor known to be old.
	IsSource bool
	// IsWaiting says that the node's last attempt to catch up has found too few sources.
	IsWaiting bool
	Floors    Floors
	Logs      []LogSurvey
	Shards    []ShardState
	Hints     []HintRange
	// DamagedShards are those of Shards with a block that the node cannot read.
	DamagedShards []ShardState
}

// CodeFields implements codec.Value.
func (g *GroupSurvey) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &g.Group)
	codec.CodeBool(c, &g.IsSource)
	codec.CodeBool(c, &g.IsWaiting)
	g.Floors.CodeFields(c)
	codec.CodeValues(c, &g.Logs)
	codec.CodeValues(c, &g.Shards)
	codec.CodeValues(c, &g.Hints)
	if c.HasVersion(version5) {
		codec.CodeValues(c, &g.DamagedShards)
	}
}

// LogSurvey is one node's part of the log of one name in one group.
type LogSurvey struct {
	State LockState
	// Ranges is LogSummary.Ranges.
	Ranges []RecordRange
	// Chunks are the intact ones on the node. IndexedChunks are those that its records need, on whichever member they are.
	Chunks, IndexedChunks []ChunkID
	// RequiredCheckpoint is the stored one, or the one that the commit of a bulk load implies.
	RequiredCheckpoint Checkpoint
}

// CodeFields implements codec.Value.
func (l *LogSurvey) CodeFields(c *codec.Codec) {
	l.State.CodeFields(c)
	codec.CodeValues(c, &l.Ranges)
	if c.HasVersion(version5) {
		codec.CodeValues(c, &l.Chunks)
		codec.CodeValues(c, &l.IndexedChunks)
		l.RequiredCheckpoint.CodeFields(c)
	}
}

func init() {
	registerMessage[SurveyDisk]()
	registerMessage[DiskSurvey]()
}
