package node

import (
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
)

// rateMeter derives a rate from a counter. It has no timer, and no lock, because every reply reads it.
type rateMeter struct {
	last atomic.Pointer[rateSample]
}

type rateSample struct {
	time  time.Duration
	count uint64
	rate  uint32
}

// updateRate returns the recent increase per second of a counter that has reached count at now.
func (m *rateMeter) updateRate(count uint64, now time.Duration) uint32 {
	var last rateSample
	stored := m.last.Load()
	if stored != nil {
		last = *stored
	}
	if elapsed := now - last.time; elapsed >= servertiming.RecordRateInterval && count >= last.count {
		last = rateSample{now, count, uint32(float64(count-last.count) / elapsed.Seconds())}
		m.last.CompareAndSwap(stored, new(last))
	}
	return last.rate
}
