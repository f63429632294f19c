package wire

import (
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

// The durations of a handover. None affects safety.
const (
	// HandoverWaitTimeout bounds HandoverAwait. The requester then repeats HandoverRequest.
	HandoverWaitTimeout = 400 * time.Millisecond
	// HandoverLifetime is the time for which a member keeps a request that is not repeated, or reserves the lease for an accepted one.
	HandoverLifetime = 3 * HandoverWaitTimeout
	// HandoverReturnTimeout is the minimum time for which a member keeps an owner's reservation that is not repeated.
	// It covers the owner's release, its wait for the requester, and its acquisition.
	HandoverReturnTimeout = 9 * time.Second
)

// HandoverStep selects the action of a Handover.
type HandoverStep uint8

// The steps. Their values are part of the wire format.
const (
	// HandoverRequest makes the member tell the owner, in its replies to Append and Renew. The reply is a LockState.
	HandoverRequest HandoverStep = iota + 1
	// HandoverAwait is answered when the lease is released, or after HandoverWaitTimeout.
	HandoverAwait
	// HandoverWithdraw ends the request. It fails with StatusConflict if the owner has accepted it.
	HandoverWithdraw
	// HandoverAccept is the owner's step. It fails with StatusNotFound unless there is a request, and otherwise includes HandoverReserve.
	HandoverAccept
	// HandoverReserve keeps opens that request no handover from the lease. The owner repeats it until it has a successor or a new epoch.
	HandoverReserve
)

// Handover is one step of a request that a live owner release its lease. The owner does so only if a majority of
// the home group lets it accept, and the requester gives up only if a majority lets it withdraw. Members store none of it.
type Handover struct {
	Route
	Step HandoverStep
	// Epoch is the highest one that the requester has seen, or the owner's. The request does not apply to a later owner.
	Epoch uint64
	// Token identifies the request. In the owner's steps it is the one with which the owner would regain the lease.
	Token uint64
	// Sender is reported to the opens that its reservation refuses.
	Sender Owner
}

// CodeFields implements codec.Value.
func (h *Handover) CodeFields(c *codec.Codec) {
	h.Route.CodeFields(c)
	codec.CodeInteger(c, &h.Step)
	codec.CodeInteger(c, &h.Epoch)
	codec.CodeFixed64(c, &h.Token)
	if c.HasVersion(version4) {
		h.Sender.CodeFields(c)
	}
}

// GetType implements Message.
func (*Handover) GetType() Type { return 190 }

func init() { registerMessage[Handover]() }
