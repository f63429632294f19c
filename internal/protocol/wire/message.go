// Package wire defines the messages between clients, storage nodes and monitors.
//
// A message is its Type followed by its fields, in the encoding of package
// codec. Every request gets one Reply.
package wire

import (
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

const (
	// MaxPayloadSize is the limit in bytes of one record, chunk, shard part or block read.
	MaxPayloadSize = 4 << 20
	// MaxMessageSize is the limit in bytes of one encoded request or reply.
	MaxMessageSize = 2 * MaxPayloadSize
)

// Type identifies the layout of a message.
type Type uint8

// Message is a request or the body of a reply.
type Message interface {
	codec.Value
	GetType() Type
}

// messageConstructors is indexed by Type. Type 0 is the absent message.
var messageConstructors [256]func() Message

// registerMessage makes T decodable.
func registerMessage[T any, P interface {
	*T
	Message
}]() {
	registerConstructor(func() Message { return P(new(T)) })
}

func registerConstructor(newMessage func() Message) {
	messageType := newMessage().GetType()
	if messageConstructors[messageType] != nil {
		panic("wire: a message type is registered twice")
	}
	messageConstructors[messageType] = newMessage
}

// codeMessage codes a message, which may be nil, with its type.
func codeMessage(c *codec.Codec, field *Message) {
	var messageType Type
	if *field != nil {
		messageType = (*field).GetType()
	}
	codec.CodeInteger(c, &messageType)
	if messageType == 0 {
		return
	}
	if c.IsDecoding() {
		if messageConstructors[messageType] == nil {
			c.Reject("unknown message type %d", messageType)
			return
		}
		*field = messageConstructors[messageType]()
	}
	(*field).CodeFields(c)
}

// Request is the envelope of a request.
type Request struct {
	Body Message
}

// CodeFields implements codec.Value.
func (r *Request) CodeFields(c *codec.Codec) {
	codeMessage(c, &r.Body)
	if r.Body == nil {
		c.Reject("request has no body")
	}
}
