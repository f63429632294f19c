package latency

import (
	"sync/atomic"
	"time"
)

// countBitCount is the number of low bits of a Stopwatch's state that count the running intervals.
const countBitCount = 12

// Stopwatch sums intervals, which may overlap. The sum includes those that still run, so a stalled operation
// shows before it ends. It is safe for concurrent use. Each now is a reading of one monotonic clock.
type Stopwatch struct {
	// Above the count, state has the sum of all end times minus that of all start times, in microseconds and modulo 2^52.
	state atomic.Uint64
}

func encodeTime(now time.Duration) uint64 { return uint64(now.Microseconds()) << countBitCount }

// StartInterval begins an interval.
func (s *Stopwatch) StartInterval(now time.Duration) { s.state.Add(1 - encodeTime(now)) }

// StopInterval ends any one of the running intervals.
func (s *Stopwatch) StopInterval(now time.Duration) { s.state.Add(encodeTime(now) - 1) }

// GetTotal returns the sum of the intervals. It calls readClock after it has read the state, so no interval is negative.
func (s *Stopwatch) GetTotal(readClock func() time.Duration) time.Duration {
	state := s.state.Load()
	runningCount := state & (1<<countBitCount - 1)
	return time.Duration((state+runningCount*encodeTime(readClock()))>>countBitCount) * time.Microsecond
}
