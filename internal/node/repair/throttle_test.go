package repair

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
)

func TestRepairRateLimitsAllPassesTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pagesPerSecond, secondCount = 4, 100
		r := New(Options{RepairRate: pagesPerSecond * minBulkSize, IsServingCommits: func() bool { return false }})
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
					pageThrottle.finishPage(reserved, minBulkSize, 0)
					pageCount.Add(1)
				}
			})
		}
		workers.Wait()
		require.InEpsilon(t, pagesPerSecond*secondCount, pageCount.Load(), 0.02, "pages in %d s: %d", secondCount, pageCount.Load())
	})
}
