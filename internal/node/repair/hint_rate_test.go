package repair

import (
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// Each hint takes 2 ms, so the disk could store 6 MB/s. The commits beside it have lowered the share of repair.
func TestKnownBugSmallHintsReplayBelowMinimumRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hintSize, hintCount = 12 << 10, 1000
		r := New(Options{RepairRate: math.MaxInt, IsServingCommits: func() bool { return true }})
		r.feedback.share = minShare
		startTime := time.Now()
		for range hintCount {
			require.NoError(t, r.throttle.runPage(t.Context(), func() (int, error) {
				time.Sleep(2 * time.Millisecond)
				return hintSize, nil
			}))
		}
		var violation error
		if rate := hintSize * hintCount / time.Since(startTime).Seconds(); rate < 0.9*minRate {
			violation = fmt.Errorf("the rate is %.0f bytes/s, expected %d", rate, minRate)
		}
		knownbug.ExpectFailure(t, "small hints replay below the minimum rate of repair", violation)
	})
}
