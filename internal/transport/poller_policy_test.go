package transport

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// policyModel runs a pollerPolicy on pollers whose batch takes 40 µs, and 15 µs for each request that has arrived during the previous one.
type policyModel struct {
	policy      pollerPolicy
	now         time.Time
	activeCount int
}

// runLoad returns the share of the intervals in which a batch took more than maxBatchTime.
func (m *policyModel) runLoad(requestsPerSecond float64, duration time.Duration) (delayedShare float64) {
	const fixedSeconds, requestSeconds, maxCount = 40e-6, 15e-6, 20
	intervalCount := duration / balanceInterval
	for range intervalCount {
		rate := requestsPerSecond / float64(m.activeCount)
		batchSeconds := max(fixedSeconds/max(1-rate*requestSeconds, 0.001), fixedSeconds+requestSeconds)
		sample := loadSample{min(rate*(fixedSeconds+requestSeconds), 1), time.Duration(batchSeconds * float64(time.Second)), 10}
		if sample.meanBatchTime > maxBatchTime {
			delayedShare += 1 / float64(intervalCount)
		}
		m.now = m.now.Add(balanceInterval)
		m.activeCount = m.policy.choosePollerCount(m.now, slices.Repeat([]loadSample{sample}, m.activeCount), m.activeCount, maxCount)
	}
	return delayedShare
}

func TestBusyPollerWithShortBatchesGetsNoHelp(t *testing.T) {
	model := policyModel{activeCount: 1}
	require.Zero(t, model.runLoad(50_000, time.Minute))
	require.Equal(t, 1, model.activeCount)
}

func TestPollerCountFollowsTheQueueingDelay(t *testing.T) {
	model := policyModel{activeCount: 1}
	for _, step := range []struct {
		requestsPerSecond float64
		expected          int
	}{{270_000, 5}, {100_000, 2}, {40_000, 1}, {170_000, 3}, {100, 1}} {
		model.runLoad(step.requestsPerSecond, 5*time.Second)
		require.Equal(t, step.expected, model.activeCount, "%v requests/s", step.requestsPerSecond)
	}
}

// At this rate two pollers have short batches, and one cannot keep up.
func TestFailedTrialsBecomeRare(t *testing.T) {
	model := policyModel{activeCount: 1}
	require.Positive(t, model.runLoad(70_000, time.Minute))
	require.Less(t, model.runLoad(70_000, 10*time.Minute), 0.001)
}
