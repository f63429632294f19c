package repair

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// Each hint takes 2 ms, so the disk could store 6 MB/s. The commits beside it have lowered the share of repair.
func TestSmallHintsReplayAtTheGuaranteedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hintSize, hintCount = 12 << 10, 1000
		r := New(Options{RepairRate: math.MaxInt, IsServingCommits: func() bool { return true }})
		r.feedback.share = minShare
		r.shortQueue.replaceTasks([]task{{}})
		startTime := time.Now()
		for range hintCount {
			require.NoError(t, r.throttle.runPage(t.Context(), func() (int, error) {
				time.Sleep(2 * time.Millisecond)
				return hintSize, nil
			}))
		}
		require.GreaterOrEqual(t, hintSize*hintCount/time.Since(startTime).Seconds(), 0.9*hintSize/0.002)
	})
}
