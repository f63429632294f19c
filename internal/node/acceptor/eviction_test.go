package acceptor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func TestEvictionsAreBoundedAndNeverShortened(t *testing.T) {
	var l Lease
	l.EvictUntil(1, 10*time.Second)
	l.EvictUntil(1, 5*time.Second)
	require.Equal(t, []wire.Eviction{{Token: 1, Remaining: time.Second}}, l.ListEvictions(9*time.Second))
	require.False(t, l.IsEvicted(1, 10*time.Second))
	for token := range uint64(100) {
		l.EvictUntil(2+token, time.Minute)
		l.EvictUntil(1, time.Minute)
	}
	require.Len(t, l.ListEvictions(0), maxEvictionCount)
	require.True(t, l.IsEvicted(1, 0), "the repeated eviction")
}
