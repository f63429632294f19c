package node

import (
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func (n *Node) handleHandover(c *call, request *wire.Handover) {
	body, released, err := n.applyHandoverStep(request)
	if released == nil {
		c.queueReply(body, err)
		return
	}
	c.replyInBackground(func() (wire.Message, error) {
		select {
		case <-released:
		case <-time.After(wire.HandoverWaitTimeout):
		case <-n.ctx.Done():
		}
		return nil, nil
	})
}

// applyHandoverStep returns the reply, or else a channel for which the reply waits.
func (n *Node) applyHandoverStep(request *wire.Handover) (body wire.Message, released <-chan struct{}, err error) {
	if err := checkOwnerSize(request.Sender); err != nil {
		return nil, nil, err
	}
	v, err := n.lockVoter(&request.Route)
	if err != nil {
		return nil, nil, err
	}
	defer v.mutex.Unlock()
	l := v.findLease()
	if l == nil {
		return nil, nil, fmt.Errorf("%w: no lock or log of %q", wire.StatusNotFound, request.Name)
	}
	switch lock := l.database.GetLock(); request.Step {
	case wire.HandoverRequest:
		l.RequestHandover(lock, request, v.now)
		n.watches.notifyWatch(l.watchID)
		return v.getState(l), nil, nil
	case wire.HandoverAwait:
		if l.GetRemaining(lock, v.now) == 0 {
			return nil, nil, nil
		}
		if l.released == nil {
			l.released = make(chan struct{})
		}
		return nil, l.released, nil
	case wire.HandoverWithdraw:
		return nil, nil, l.WithdrawHandover(lock, request, v.now)
	case wire.HandoverAccept:
		if err := l.AcceptHandover(lock, request, v.now); err != nil {
			return nil, nil, err
		}
		if request.Epoch == 0 { // An owner of release 0.2.1 sends only its token.
			request = &wire.Handover{Token: request.Token, Epoch: lock.Epoch, Sender: lock.Owner}
		}
		fallthrough
	case wire.HandoverReserve:
		l.ReserveForOwner(request, v.now, v.leaseDuration)
		return nil, nil, nil
	}
	return nil, nil, fmt.Errorf("%w: handover step %d, expected %d to %d", wire.StatusInvalid, request.Step, wire.HandoverRequest, wire.HandoverReserve)
}
