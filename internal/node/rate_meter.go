package node

import (
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
)

// rateMeter derives a rate from a counter. It has no timer.
type rateMeter struct {
	mutex     sync.Mutex
	lastTime  time.Duration
	lastCount uint64
	rate      uint32
}

// updateRate returns the recent increase per second of a counter that has reached count at now.
func (m *rateMeter) updateRate(count uint64, now time.Duration) uint32 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if elapsed := now - m.lastTime; elapsed >= servertiming.RecordRateInterval && count >= m.lastCount {
		m.rate, m.lastCount, m.lastTime = uint32(float64(count-m.lastCount)/elapsed.Seconds()), count, now
	}
	return m.rate
}
