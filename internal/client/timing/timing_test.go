package timing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestDurationsKeepTheirOrder(t *testing.T) {
	const lease = 10 * time.Second
	for relation, durations := range map[string][]time.Duration{
		"append":       {HedgeMargin, PollInterval, TwoCopyTimeout, min(OwnRecordTimeout, FirstAttemptTimeout), OperationTimeout},
		"read":         {ReadHedgeDelay, ChunkHedgeDelay, FirstAttemptTimeout},
		"batch":        {KnownLateTimeout, LateReplicaTimeout, FirstAttemptTimeout, TransferResendTimeout},
		"transfer":     {2 * TargetTransferLatency, TransferResendTimeout, OperationTimeout, MaxTransferStallDuration},
		"attempts":     {FirstRetryDelay, MaxRetryDelay, (1 + 2 + 4) * FirstAttemptTimeout, OperationTimeout},
		"takeover":     {2 * LogRequestTimeout, OperationTimeout},
		"lapsed lease": {LateProbeTimeout, FirstAttemptTimeout, LeaseWaitTimeout, OperationTimeout},
		"checkpoint":   {MaxCheckpointRetryDelay * 3 / 2, BackPressureTimeout, OperationTimeout, MaxCheckpointStallDuration},
		"renewal": {
			lease / AttemptsPerLease, lease / RoundTimeoutsPerLease, lease / RenewalsPerLease,
			lease/IdleRenewalsPerLease + lease/RoundTimeoutsPerLease, lease / 2,
		},
	} {
		assert.IsIncreasing(t, durations, relation)
	}
}
