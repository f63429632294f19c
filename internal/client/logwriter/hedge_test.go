package logwriter

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
)

func TestHedgeWithoutBudgetPrecedesTheTimeout(t *testing.T) {
	r := &round{stream: &stream{client: &cluster.Client{}, shared: &Streams{}}}
	require.False(t, r.startHedgeLocked(&memberCopy{}, timing.OperationTimeout-time.Second), "without an acknowledgement")
	r.acknowledgementCount, r.latestLatency = 1, timing.OperationTimeout-time.Second
	require.False(t, r.startHedgeLocked(&memberCopy{}, r.latestLatency))
	require.True(t, r.startHedgeLocked(&memberCopy{}, r.latestLatency+time.Second/2))
}
