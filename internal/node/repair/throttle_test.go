package repair

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
)

func TestFlushWaitsCountOnlyTowardsTheDiskDutyCycle(t *testing.T) {
	const storeTime = 8 * time.Millisecond
	for flushLatency, expected := range map[time.Duration]time.Duration{0: 4 * storeTime, time.Millisecond: 3 * storeTime, time.Second: 2 * storeTime} {
		pageThrottle := newThrottle(&Options{
			RepairRate: math.MaxInt, IsServingCommits: func() bool { return true }, GetFlushLatency: func() time.Duration { return flushLatency },
		}, 4*dutyCyclePerCore)
		pageThrottle.finishPage(0, partSize, 0, storeTime)
		require.Equal(t, expected, pageThrottle.lastInterval, "flushLatency=%v", flushLatency)
	}
}

func TestRepairRateLimitsAllPassesTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pagesPerSecond, secondCount = 4, 100
		r := New(Options{RepairRate: pagesPerSecond * partSize, IsServingCommits: func() bool { return false }})
		ctx, cancel := context.WithTimeout(t.Context(), secondCount*time.Second)
		defer cancel()
		var workers sync.WaitGroup
		var pageCount atomic.Int64
		for pageThrottle, pause := range map[*throttle]time.Duration{r.throttle: 0, r.laterPassThrottle: 2 * time.Second / pagesPerSecond} {
			workers.Go(func() {
				for clock.Sleep(ctx, pause) == nil {
					reserved, err := pageThrottle.reservePage(ctx)
					if err != nil {
						return
					}
					pageThrottle.finishPage(reserved, partSize, 0, 0)
					pageCount.Add(1)
				}
			})
		}
		workers.Wait()
		require.InEpsilon(t, pagesPerSecond*secondCount, pageCount.Load(), 0.02, "pages in %d s: %d", secondCount, pageCount.Load())
	})
}
