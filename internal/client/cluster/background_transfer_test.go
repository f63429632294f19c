package cluster

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/dutycycle"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

func TestBackgroundTransfersYieldOnlyToBusyNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const transferCount, latency = 64, 10 * time.Millisecond
		const pacedDuration = (1+transferPauseFactor)*transferCount*latency - transferPauseFactor*latency
		newPacedLimiter := func(recordRate float64) *TransferLimiter {
			limiter := newTestLimiter(true)
			limiter.pacer = &transferPacer{dutycycle.NewLimiter(transferPauseFactor), func(placement.NodeID) float64 { return recordRate }}
			return limiter
		}
		measureTransfers := func(limiter *TransferLimiter) time.Duration {
			startTime := time.Now()
			startTransfers(t, limiter, transferCount, func() error {
				time.Sleep(latency)
				return nil
			}, nil)()
			return time.Since(startTime)
		}
		require.Less(t, measureTransfers(newPacedLimiter(minBusyRecordRate-1)), 10*latency)
		limiter := newPacedLimiter(minBusyRecordRate)
		require.Equal(t, pacedDuration, measureTransfers(limiter))

		silentResult := make(chan error)
		go func() {
			silentResult <- limiter.RunTransfer(t.Context(), []placement.NodeID{4, 5, 6}, testTransferSize, runSilentOperation)
		}()
		synctest.Wait()
		require.Less(t, measureTransfers(limiter), pacedDuration+2*dutycycle.MaxDelay, "beside a transfer to silent nodes")
		require.ErrorIs(t, <-silentResult, errTestTimeout)
	})
}
