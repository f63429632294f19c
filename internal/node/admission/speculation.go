package admission

import (
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// The measurements behind these limits are in journal/speculative-reads.md.
const (
	// The budget is in consecutive blocks of 4 KiB: 128 MiB/s, and 32 MiB at once.
	speculativeBlockRate  = 32 << 10
	speculativeBlockBurst = 8 << 10
	// seekCost is added for each separate range, which needs its own reads of a table, of runs and of the shard file.
	seekCost = 7
	// maxSpeculativeCount bounds the admitted reads that have not finished, and so their time in the queue.
	maxSpeculativeCount = 16
)

// SpeculationBudget bounds a node's work for the reads that no statement needs yet. It refuses the excess instead of delaying it,
// because a delayed read would occupy its client's transfer window, which scans and checkpoints share. It is safe for concurrent use.
type SpeculationBudget struct {
	mutex           sync.Mutex
	limiter         *rate.Limiter
	unfinishedCount int
}

// TryStartRead reports whether blockCount blocks in rangeCount ranges may be read. If so, FinishRead must follow.
// It ignores the size for that decision, or small reads would starve large ones.
func (b *SpeculationBudget) TryStartRead(blockCount, rangeCount int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.limiter == nil {
		b.limiter = rate.NewLimiter(speculativeBlockRate, speculativeBlockBurst)
	}
	now := time.Now()
	if b.unfinishedCount == maxSpeculativeCount || b.limiter.TokensAt(now) <= 0 {
		return false
	}
	b.limiter.ReserveN(now, min(blockCount+seekCost*rangeCount, speculativeBlockBurst))
	b.unfinishedCount++
	return true
}

// FinishRead follows the reply to an admitted read.
func (b *SpeculationBudget) FinishRead() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.unfinishedCount--
}
