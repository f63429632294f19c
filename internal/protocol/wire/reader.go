package wire

import (
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// ProbeLog is a Probe outside the home group that needs a recent Route.Reading. Its LockState thus never omits a forgotten trim.
type ProbeLog struct {
	Route
}

// GetType implements Message.
func (*ProbeLog) GetType() Type { return 200 }

// ConfirmRecord asks a member to acknowledge again the record at Position, which its owner has sent under Epoch.
// The status is StatusNotFound if the member has nothing at that LSN.
type ConfirmRecord struct {
	Route
	Epoch    uint64
	Position Position
	// Source, unless it is 0, is a member from which the receiver copies the record if it lacks it.
	Source placement.NodeID
}

// CodeFields implements codec.Value.
func (r *ConfirmRecord) CodeFields(c *codec.Codec) {
	r.Route.CodeFields(c)
	codec.CodeInteger(c, &r.Epoch)
	r.Position.CodeFields(c)
	codec.CodeInteger(c, &r.Source)
}

// GetType implements Message.
func (*ConfirmRecord) GetType() Type { return 201 }

// FinishTakeover asks a home member to decide the last record, which a contender has left undecided.
type FinishTakeover struct {
	Route
}

// GetType implements Message.
func (*FinishTakeover) GetType() Type { return 202 }

// PinChunks keeps a checkpoint from freeing the chunks of LSN for one lease duration. The status is StatusPinLost if it has freed them.
type PinChunks struct {
	Route
	LSN uint64
}

// CodeFields implements codec.Value.
func (p *PinChunks) CodeFields(c *codec.Codec) {
	p.Route.CodeFields(c)
	codec.CodeInteger(c, &p.LSN)
}

// GetType implements Message.
func (*PinChunks) GetType() Type { return 203 }

func init() {
	registerMessage[ProbeLog]()
	registerMessage[ConfirmRecord]()
	registerMessage[FinishTakeover]()
	registerMessage[PinChunks]()
}
