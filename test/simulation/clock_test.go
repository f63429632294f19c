package simulation

import (
	"sync"
	"time"
)

// skewedClock is the lease clock of one process. It never runs backwards.
type skewedClock struct {
	mutex sync.Mutex
	// reading is the clock's value at time anchor. From there it advances at rate.
	reading time.Duration
	anchor  time.Time
	rate    float64
}

func newSkewedClock(reading time.Duration) *skewedClock {
	return &skewedClock{reading: reading, anchor: time.Now(), rate: 1}
}

// readTime implements clock.Clock.
func (c *skewedClock) readTime() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.readTimeLocked()
}

func (c *skewedClock) readTimeLocked() time.Duration {
	return c.reading + time.Duration(c.rate*float64(time.Since(c.anchor)))
}

// setSkew advances the clock by jump and sets its rate. Rate 0 stops it.
func (c *skewedClock) setSkew(jump time.Duration, rate float64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reading, c.anchor, c.rate = c.readTimeLocked()+jump, time.Now(), rate
}
