package servertiming

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

func TestDurationsKeepTheirOrder(t *testing.T) {
	for relation, durations := range map[string][]time.Duration{
		"heartbeat":   {max(MinHeartbeatInterval, TickInterval), HeartbeatInterval, min(HeartbeatTimeout, MapContentionPeriod)},
		"failure":     {HeartbeatInterval + 2*HeartbeatTimeout, DefaultDownTimeout, DefaultLostTimeout},
		"map version": {MapBatchDelay, DefaultDownTimeout / ChecksPerDownTimeout},
		"map update":  {HeartbeatInterval, TimelyConfirmationDelay, HeartbeatTimeout, MapTransferTimeout, transport.CallTimeout},
		"monitors":    {JoinRetryInterval, max(MonitorReportTimeout, StoreTimeout), transport.CallTimeout},
		"catch-up":    {3 * MissingVoterRetryDelay, MissingVoterTimeout, CatchUpRequestTimeout, transport.CallTimeout},
		"trim":        {LateProbeTimeout, CatchUpRequestTimeout, DefaultAntiEntropyInterval},
		"repair":      {DownShardListTimeout, ShardListTimeout, transport.CallTimeout},
		"audit":       {CheckpointArrivalDelay, LastRecheckDelay, InventoryPageTimeout, transport.CallTimeout},
		"record rate": {RecordRateInterval, timing.SelectionInterval},
	} {
		assert.IsIncreasing(t, durations, relation)
	}
}
