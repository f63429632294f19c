package wire

import "github.com/pumice-fleetworks/picket/internal/protocol/codec"

// Revocations carries revocations that the cluster's authority has signed, so any role may send it. The transport
// of a node or a monitor answers it once they are in force and on disk. A server also sends it without a request.
type Revocations struct {
	Encoded []byte
}

// CodeFields implements codec.Value.
func (r *Revocations) CodeFields(c *codec.Codec) {
	codec.CodeBytes(c, &r.Encoded)
}

// GetType implements Message.
func (*Revocations) GetType() Type { return 90 }

func init() {
	registerMessage[Revocations]()
}
