package catchup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func TestLogEndsBoundEveryNameWhoseLogIsAtHome(t *testing.T) {
	ends := NewLogEnds(7, []wire.LockState{
		{Name: "existing", Last: wire.Position{LSN: 3, Exists: true}},
		{Name: "deleted", Last: wire.Position{LSN: 30}},
		{Name: "opened after a purge", Last: wire.Position{LSN: 1}},
		{Name: "moved", Last: wire.Position{LSN: 4, Exists: true, Next: 2}},
		{Name: "deleted and moved", Last: wire.Position{LSN: 5, Next: 2}},
	}, wire.Floors{Epoch: 20, Purged: 10})
	for name, expected := range map[string]uint64{"existing": 3, "deleted": 30, "opened after a purge": 20, "absent": 20, "moved": 0, "deleted and moved": 0} {
		require.Equal(t, expected, ends.GetLSN(name), name)
	}
	require.Equal(t, uint64(1), NewLogEnds(7, nil, wire.Floors{}).GetLSN("absent"))
	require.Zero(t, LogEnds{}.GetLSN("absent"))
}
