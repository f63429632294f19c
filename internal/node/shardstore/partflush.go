package shardstore

import (
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	// partFlushDelay is the time for which a busy store collects the parts of checkpoints for one flush of its log. No commit waits for that.
	partFlushDelay = 2 * time.Millisecond
	// A store is busy if it has had a part of another database within busyInterval. So a lone database closes without the delay.
	busyInterval = 100 * time.Millisecond
	// maxDelayedPartSize is the size from which a part's bytes cost more than its flush.
	maxDelayedPartSize = 256 << 10
)

// partFlushes lets the small parts that arrive within partFlushDelay share a flush. Each flush costs CPU time, and delays the commit log's.
type partFlushes struct {
	mutex sync.Mutex
	// latestName and latestTime are those of the latest part, and otherTime is that of the latest one with another name.
	latestName            string
	latestTime, otherTime time.Time
	// flushed is nil unless a part is collecting others. It is closed after their flush.
	flushed chan struct{}
}

// admitPart reports whether the flush of a part for the database called name should be delayed.
func (p *partFlushes) admitPart(name string, part *wire.ShardPart) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if name != p.latestName {
		p.latestName, p.otherTime = name, p.latestTime
	}
	p.latestTime = time.Now()
	// The sender of a longer batch waits for each part.
	return part.Index == 0 && part.IsLast && len(part.Deltas) < maxDelayedPartSize && p.latestTime.Sub(p.otherTime) < busyInterval
}

// waitForSharedFlush follows an append to log. The caller then learns the result from log.WaitDurable.
func (p *partFlushes) waitForSharedFlush(log *wal.Log) {
	p.mutex.Lock()
	if flushed := p.flushed; flushed != nil {
		p.mutex.Unlock()
		<-flushed
		return
	}
	p.flushed = make(chan struct{})
	defer close(p.flushed)
	p.mutex.Unlock()
	time.Sleep(partFlushDelay)
	p.mutex.Lock()
	p.flushed = nil
	p.mutex.Unlock()
	log.Flush()
}
