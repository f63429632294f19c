package daemon

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func TestMonitorsWithDifferentTokensAgree(t *testing.T) {
	lower, higher := &wire.MonitorReport{StoreID: 8, FormationToken: 2}, &wire.MonitorReport{StoreID: 7, FormationToken: 3}
	d := &daemon{}
	require.NoError(t, d.checkStore(lower, false, []*wire.MonitorReport{higher, nil}))
	require.NoError(t, d.checkStore(higher, true, []*wire.MonitorReport{lower, higher}), "it has a quorum")
	require.ErrorIs(t, d.checkStore(higher, false, []*wire.MonitorReport{lower, nil}), errUnusableStore)
	require.Equal(t, lower.FormationToken, selectFormationToken([]*wire.MonitorReport{{FormationToken: 1}, lower, nil}))
	higher.HasMap = true
	require.NoError(t, d.checkStore(higher, false, []*wire.MonitorReport{lower, nil}), "only a leader replaces a map")
}
