package wire

import (
	"sync"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

// GuardedRecord is a record with the proof that its sender owns the database.
type GuardedRecord struct {
	Guard
	Record Record
	// IsGrowth says that the record has a larger size than its predecessor, which the receiver may lack.
	IsGrowth bool
}

// CodeFields implements codec.Value.
func (g *GuardedRecord) CodeFields(c *codec.Codec) {
	g.Guard.CodeFields(c)
	g.Record.CodeFields(c)
	if c.HasVersion(version4) {
		codec.CodeBool(c, &g.IsGrowth)
	}
}

// Append is a frame of a commit stream: one record each of any number of databases. The reply is sent
// once the accepted records are durable. It has no body if all are accepted, their status if
// all are refused with the same one, and otherwise an AppendResult.
type Append struct {
	Records []GuardedRecord
}

// CodeFields implements codec.Value.
func (a *Append) CodeFields(c *codec.Codec) {
	codec.CodeValues(c, &a.Records)
}

// GetType implements Message.
func (*Append) GetType() Type { return 20 }

// IsTransient reports whether a request of messageType is valid only until its handler
// returns. Its byte slices may alias the transport's buffer, but its strings do not.
func IsTransient(messageType Type) bool { return messageType == (*Append)(nil).GetType() }

var appendPool = sync.Pool{New: func() any { return new(Append) }}

// ReleaseRequest lets a later decoding reuse the memory of request, if that is transient.
func ReleaseRequest(request Message) {
	if frame, isFrame := request.(*Append); isFrame {
		clear(frame.Records)
		*frame = Append{Records: frame.Records[:0]}
		appendPool.Put(frame)
	}
}

// Refusal says why the record at Index of an Append was not stored.
type Refusal struct {
	Index  uint32
	Status Status
	Detail string
}

// CodeFields implements codec.Value.
func (r *Refusal) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &r.Index)
	codec.CodeInteger(c, &r.Status)
	codec.CodeString(c, &r.Detail)
}

// AppendResult lists the records of an Append that were not stored.
type AppendResult struct {
	Refusals []Refusal
	// HandoverIndexes lists the stored records whose owner is asked for a Handover. They make a reply need this body too.
	HandoverIndexes []uint32
}

// CodeFields implements codec.Value.
func (a *AppendResult) CodeFields(c *codec.Codec) {
	codec.CodeValues(c, &a.Refusals)
	codec.CodeSlice(c, &a.HandoverIndexes, codec.CodeInteger)
}

// GetType implements Message.
func (*AppendResult) GetType() Type { return 27 }

func init() {
	registerConstructor(func() Message { return appendPool.Get().(*Append) })
	registerMessage[AppendResult]()
}
