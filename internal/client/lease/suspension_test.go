package lease

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func TestSuspendReportsUnknownOutcomeAfterAnyFailure(t *testing.T) {
	for _, failure := range []error{nil, ErrTakenOver, ErrHistoryLost, ErrDisksLost} {
		for _, cause := range []error{cluster.ErrUnavailable, wire.StatusConflict} {
			lease := &Lease{Name: "orders", manager: &Manager{}}
			lease.state.Store(&state{})
			if failure != nil {
				lease.setFailure(failure)
			}
			err := lease.Suspend(7, cause)
			require.ErrorIs(t, err, ErrUnknownOutcome)
			if failure != nil {
				require.ErrorIs(t, err, failure)
				require.ErrorIs(t, err, ErrFailed)
			}
			require.NotErrorIs(t, lease.state.Load().getError(), ErrUnknownOutcome, "the error of operations that have sent no record")
		}
	}
}
