package readahead

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/activity"
	"github.com/pumice-fleetworks/picket/internal/client/blockset"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
)

func TestReadsStopWaitingForAStalledRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tracker := &Tracker{Options: Options{Meter: &activity.Meter{}}}
		request := tracker.addRequestLocked(blockset.Set{Range: blockset.Range{First: 4, End: 6}})
		defer time.AfterFunc(time.Minute, func() { tracker.finishRequest(request) }).Stop()
		start := time.Now()
		require.True(t, tracker.WaitForBlock(4))
		require.False(t, tracker.WaitForBlock(5))
		require.Equal(t, timing.TransferResendTimeout, time.Since(start))
	})
}
