package shardstore

import (
	"context"
	"math"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
)

const (
	// burstCost bounds the writes between two flushes of a fold, which a flush of the
	// commit log can queue behind. A write costs its size plus requestCost.
	burstCost   = 8 * requestCost
	requestCost = 64 << 10
	// The share of the time that folds spend in flushes grows exponentially from
	// minDutyCycle at the memory budget to 1 at unpacedLoad times the budget. It so
	// settles at the lowest even pace that keeps up, on any disk.
	minDutyCycle = 0.01
	unpacedLoad  = 1.4
	maxPause     = 200 * time.Millisecond
)

// pacer spreads the writes of one fold over time; see journal/shard-storage.md.
type pacer struct {
	ctx   context.Context
	store *Store
	shard *shard
	// cost is that of the writes since the last flush.
	cost       int
	hasFlushed bool
}

// admitWrite ends the current burst if it is full. A nil pacer admits everything.
func (p *pacer) admitWrite(file *shardFile, size int) error {
	if p == nil {
		return nil
	}
	if p.cost >= burstCost {
		if err := p.flushBurst(file); err != nil {
			return err
		}
		if err := p.ctx.Err(); err != nil {
			return err
		}
	}
	p.cost += requestCost + size
	return nil
}

// flushBurst ends the current burst.
func (p *pacer) flushBurst(file *shardFile) error {
	p.cost = 0
	return p.runFlush(func() error { return p.store.checkFlush(file.Sync()) })
}

// runFlush calls flush, and extends the pause of all folds in proportion to its duration.
//
// A fold waits for its first flush before it takes its shard's locks, so a small one never sleeps with them.
func (p *pacer) runFlush(flush func() error) error {
	dutyCycle, s := p.getDutyCycle(), p.store
	if dutyCycle >= 1 {
		return flush()
	}
	s.pauseLock.acquire()
	defer s.pauseLock.release()
	if p.hasFlushed {
		if err := p.waitForPause(); err != nil {
			return err
		}
	}
	p.hasFlushed = true
	start := time.Now()
	err := flush()
	pause := s.getRemainingPause() + time.Duration(float64(time.Since(start))*(1/dutyCycle-1))
	s.pauseEnd.Store(new(time.Now().Add(min(pause, maxPause))))
	return err
}

// waitForPause sleeps until the pause of all folds has ended, unless the fold is urgent.
func (p *pacer) waitForPause() error {
	if pause := p.store.getRemainingPause(); pause > 0 && p.getDutyCycle() < 1 {
		return clock.Sleep(p.ctx, pause)
	}
	return nil
}

func (s *Store) getRemainingPause() time.Duration {
	if end := s.pauseEnd.Load(); end != nil {
		return max(time.Until(*end), 0)
	}
	return 0
}

func (p *pacer) getDutyCycle() float64 {
	p.shard.mutex.RLock()
	needsTrim := p.shard.needsTrim()
	p.shard.mutex.RUnlock()
	if needsTrim || p.shard.fileWaiterCount.Load() > 0 || p.store.checkSpace() != nil {
		return 1
	}
	load := float64(p.store.pendingSize.Load()) / float64(p.store.memoryBudget.Load())
	return math.Pow(minDutyCycle, min((unpacedLoad-load)/(unpacedLoad-1), 1))
}
