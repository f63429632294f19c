package node

import (
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/acceptor"
	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func (v *voter) checkReading(reading wire.NodeTime, maxAge time.Duration) error {
	return v.CheckReading(reading, wire.NodeTime{BootID: v.node.bootID, Time: v.now}, maxAge)
}

// admitEpoch is admitOwner outside the home group, where a member has an epoch but grants no lease.
func (v *voter) admitEpoch(epoch uint64, reading wire.NodeTime, maxReadingAge time.Duration) (*lease, error) {
	if err := v.checkReading(reading, maxReadingAge); err != nil {
		return nil, err
	}
	l, err := v.findOrCreateLease()
	if err != nil {
		return nil, err
	}
	sealedEpoch := l.database.GetLock().Epoch
	if err := acceptor.CheckSeal(v.name, sealedEpoch, epoch); err != nil {
		return nil, err
	}
	if epoch > sealedEpoch {
		_, err = l.database.SetLock(wire.Lock{Epoch: epoch})
	}
	l.SetExpiry(v.now + v.leaseDuration)
	return l, err
}

func (n *Node) sealLog(request *wire.Seal) (*wire.LockState, wal.Sequence, error) {
	if err := acceptor.CheckHomeRoute(&request.Route, false); err != nil {
		return nil, 0, err
	}
	v, err := n.lockVoter(&request.Route)
	if err != nil {
		return nil, 0, err
	}
	defer v.mutex.Unlock()
	l, err := v.admitEpoch(request.Epoch, request.Reading, acceptor.GetRetention(v.leaseDuration))
	if err != nil {
		return nil, 0, err
	}
	return l.getState(v.now), l.database.GetSequence(), nil
}
