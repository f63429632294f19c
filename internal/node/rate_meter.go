package node

import (
	"sync"
	"time"
)

// rateInterval is the minimum time over which a rateMeter averages.
const rateInterval = 200 * time.Millisecond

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
	if elapsed := now - m.lastTime; elapsed >= rateInterval && count >= m.lastCount {
		m.rate, m.lastCount, m.lastTime = uint32(float64(count-m.lastCount)/elapsed.Seconds()), count, now
	}
	return m.rate
}
