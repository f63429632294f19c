package wire

import (
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

// Seal makes a member of a group other than the home group reject the epochs below Epoch.
// The reply is a LockState, sent once the epoch is durable.
type Seal struct {
	Route
	Epoch uint64
}

// CodeFields implements codec.Value.
func (s *Seal) CodeFields(c *codec.Codec) {
	s.Route.CodeFields(c)
	codec.CodeInteger(c, &s.Epoch)
}

// GetType implements Message.
func (*Seal) GetType() Type { return 28 }

// TrimLog frees the records and chunks up to Position in a group other than the home group.
// A majority of the home group must hold a checkpoint at Position.
type TrimLog struct {
	Route
	Position Position
}

// CodeFields implements codec.Value.
func (t *TrimLog) CodeFields(c *codec.Codec) {
	t.Route.CodeFields(c)
	t.Position.CodeFields(c)
}

// GetType implements Message.
func (*TrimLog) GetType() Type { return 29 }

// SetCheckpoint advances the checkpoint of a lock object, which trims its log.
type SetCheckpoint struct {
	Guard
	Checkpoint Checkpoint
	// ReleasesLease combines the request with a Release.
	ReleasesLease bool
}

// CodeFields implements codec.Value.
func (s *SetCheckpoint) CodeFields(c *codec.Codec) {
	s.Guard.CodeFields(c)
	s.Checkpoint.CodeFields(c)
	codec.CodeBool(c, &s.ReleasesLease)
}

// GetType implements Message.
func (*SetCheckpoint) GetType() Type { return 21 }

// ReadLog reads a member's entries with LSNs in [FirstLSN, LastLSN]. The reply is a LogPage.
type ReadLog struct {
	Route
	FirstLSN uint64
	LastLSN  uint64
	// OmitsPayloads asks for the record headers only.
	OmitsPayloads bool
	// LSNs, unless it is empty, is ascending and selects some entries of the range.
	LSNs []uint64
	// AcceptsBlank is that of ListLocks.
	AcceptsBlank bool
}

// CodeFields implements codec.Value.
func (r *ReadLog) CodeFields(c *codec.Codec) {
	r.Route.CodeFields(c)
	codec.CodeInteger(c, &r.FirstLSN)
	codec.CodeInteger(c, &r.LastLSN)
	codec.CodeBool(c, &r.OmitsPayloads)
	codec.CodeSlice(c, &r.LSNs, codec.CodeInteger)
	if c.HasVersion(version4) {
		codec.CodeBool(c, &r.AcceptsBlank)
	}
}

// GetType implements Message.
func (*ReadLog) GetType() Type { return 22 }

// LogPage is one snapshot of a member's checkpoint and of entries above it.
type LogPage struct {
	Checkpoint Checkpoint
	// Entries are in LSN order. They have gaps where the member missed a record.
	Entries []LogEntry
	// IsLastPage is false if the size limit cut the requested range short.
	IsLastPage bool
	// Chunks lists the member's chunks, in the last page of a request with OmitsPayloads.
	Chunks []ChunkID
}

// CodeFields implements codec.Value.
func (l *LogPage) CodeFields(c *codec.Codec) {
	l.Checkpoint.CodeFields(c)
	codec.CodeValues(c, &l.Entries)
	codec.CodeBool(c, &l.IsLastPage)
	codec.CodeValues(c, &l.Chunks)
}

// GetType implements Message.
func (*LogPage) GetType() Type { return 23 }

// WriteChunk stores a chunk. The reply is sent once it is durable.
type WriteChunk struct {
	Guard
	ID      ChunkID
	Payload []byte
}

// CodeFields implements codec.Value.
func (w *WriteChunk) CodeFields(c *codec.Codec) {
	w.Guard.CodeFields(c)
	w.ID.CodeFields(c)
	codec.CodeBytes(c, &w.Payload)
}

// GetType implements Message.
func (*WriteChunk) GetType() Type { return 24 }

// ReadChunk reads a chunk. The reply is a Chunk.
type ReadChunk struct {
	Route
	ID ChunkID
	// AcceptsBlank is that of ListLocks.
	AcceptsBlank bool
}

// CodeFields implements codec.Value.
func (r *ReadChunk) CodeFields(c *codec.Codec) {
	r.Route.CodeFields(c)
	r.ID.CodeFields(c)
	if c.HasVersion(version4) {
		codec.CodeBool(c, &r.AcceptsBlank)
	}
}

// GetType implements Message.
func (*ReadChunk) GetType() Type { return 25 }

// Chunk is the content of a chunk.
type Chunk struct {
	Payload []byte
}

// CodeFields implements codec.Value.
func (v *Chunk) CodeFields(c *codec.Codec) {
	codec.CodeBytes(c, &v.Payload)
}

// GetType implements Message.
func (*Chunk) GetType() Type { return 26 }

func init() {
	registerMessage[Seal]()
	registerMessage[TrimLog]()
	registerMessage[SetCheckpoint]()
	registerMessage[ReadLog]()
	registerMessage[LogPage]()
	registerMessage[WriteChunk]()
	registerMessage[ReadChunk]()
	registerMessage[Chunk]()
}
