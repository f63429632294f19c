package logreader

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/lease"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

func TestPrefetchedLogIsReusedOnlyIfGrantsConfirmIt(t *testing.T) {
	base, middle, last := wire.Position{LSN: 1, Checksum: 1}, wire.Position{LSN: 2, Checksum: 2}, wire.Position{LSN: 3, Checksum: 3}
	prefetched := &Recovery{Checkpoint: wire.Checkpoint{Position: base}, Records: []wire.Record{{Position: middle}, {Position: last}}}
	for _, test := range []struct {
		name                              string
		firstLast, secondLast, checkpoint wire.Position
		isReused                          bool
	}{
		{"one member lags", middle, last, base, true},
		{"no member has the last record", middle, middle, base, false},
		{"a later record", last, wire.Position{LSN: 4}, base, false},
		{"another record at the last LSN", last, wire.Position{LSN: 3, Checksum: 4}, base, false},
		{"a later checkpoint", last, last, middle, false},
		{"an earlier checkpoint", last, last, wire.Position{}, false},
	} {
		grants := []fanout.Response{
			{Reply: wire.Reply{Body: &wire.LockState{Last: test.firstLast}}},
			{Reply: wire.Reply{Body: &wire.LockState{Last: test.secondLast, Checkpoint: wire.Checkpoint{Position: test.checkpoint}}}},
		}
		reused, err := NewReader(nil, lease.Grant{Responses: grants}).reuseLog(t.Context(), prefetched)
		require.NoError(t, err)
		require.Equal(t, test.isReused, reused != nil, test.name)
	}
}
