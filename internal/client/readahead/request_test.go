package readahead

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/activity"
	"github.com/pumice-fleetworks/picket/internal/client/blockset"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

func TestKnownBugReadWaitsForAStalledRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tracker := &Tracker{Options: Options{Meter: &activity.Meter{}}}
		request := tracker.addRequestLocked(blockset.Set{Range: blockset.Range{First: 4, End: 6}})
		defer time.AfterFunc(time.Minute, func() { tracker.finishRequest(request) }).Stop()
		start := time.Now()
		require.True(t, tracker.WaitForBlock(4))
		var violation error
		if duration := time.Since(start); duration > timing.OperationTimeout {
			violation = fmt.Errorf("the read has waited for %v, expected at most %v", duration, timing.OperationTimeout)
		}
		knownbug.ExpectFailure(t, "a read waits for the timeouts of a read-ahead request before its own", violation)
	})
}
