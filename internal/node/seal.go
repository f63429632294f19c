package node

import (
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// retentionLeaseCount is, in leases, both the maximum age of the clock reading in a seal or
// a log read, and the time for which a member keeps the epoch of a log that has no data.
const retentionLeaseCount = 6

// checkReading refuses a sender that the home group has not confirmed within maxAge, or since this
// member's latest merge. The fence against such a sender may be forgotten, here or on the merge's sources.
func (v *voter) checkReading(reading wire.NodeTime, maxAge time.Duration) error {
	if reading.BootID != v.node.bootID || reading.Time <= v.mergeTime {
		return fmt.Errorf("%w: it precedes the latest merge of group %d", wire.StatusStaleReading, v.groupIndex)
	}
	if age := v.now - reading.Time; age >= maxAge {
		return fmt.Errorf("%w: its age is %v, expected less than %v", wire.StatusStaleReading, age, maxAge)
	}
	return nil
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
	if storedEpoch := l.database.GetLock().Epoch; epoch < storedEpoch {
		return nil, fmt.Errorf("%w: epoch %d of %q; group %d is sealed at epoch %d", wire.StatusStaleEpoch, epoch, v.name, v.groupIndex, storedEpoch)
	} else if epoch > storedEpoch {
		_, err = l.database.SetLock(wire.Lock{Epoch: epoch})
	}
	l.expiry = v.now + v.leaseDuration
	return l, err
}

func (n *Node) sealLog(request *wire.Seal) (*wire.LockState, wal.Sequence, error) {
	if err := checkHomeRoute(&request.Route, false); err != nil {
		return nil, 0, err
	}
	v, err := n.lockVoter(&request.Route)
	if err != nil {
		return nil, 0, err
	}
	defer v.mutex.Unlock()
	l, err := v.admitEpoch(request.Epoch, request.Reading, retentionLeaseCount*v.leaseDuration)
	if err != nil {
		return nil, 0, err
	}
	return l.getState(v.now), l.database.GetSequence(), nil
}
