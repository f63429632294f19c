package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// fixedLog is a Log that ends at lsn.
type fixedLog struct {
	Log
	lsn uint64
}

func (l fixedLog) GetPositions() (committed, inFlight wire.Position) {
	return wire.Position{LSN: l.lsn}, wire.Position{LSN: l.lsn}
}

func TestOnlyManyIdleLeasesAreRenewedLessOften(t *testing.T) {
	leases := make([]*Lease, minIdleLeaseCount)
	for index := range leases {
		leases[index] = &Lease{log: fixedLog{}}
	}
	var schedule renewalSchedule
	getNextInterval := func(leases []*Lease) time.Duration {
		schedule.startRound(time.Now(), leases, 15*time.Second)
		return schedule.interval
	}
	leases[0].SetLog(fixedLog{lsn: 1})
	require.Equal(t, 3*time.Second, getNextInterval(leases))
	require.Equal(t, 5*time.Second, getNextInterval(leases))
	leases[1].SetLog(fixedLog{lsn: 1})
	require.Equal(t, 3*time.Second, getNextInterval(leases))
	require.Equal(t, 3*time.Second, getNextInterval(leases[:2]))
}
