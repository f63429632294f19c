package repair

import (
	"math"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// rateTimeConstant is the age at which a copied page has 1/e of its weight in the reported rate.
const rateTimeConstant = 5 * time.Second

// isMissingCopy reports whether fewer than three peers have the version of t. Any other task is rebalancing, or part of a drain.
func (t *task) isMissingCopy() bool {
	return len(t.sources) < placement.ReplicaCount || t.sources[placement.ReplicaCount-1].version < t.version
}

// hasMissingCopies reports whether a task for a missing copy waits or runs. The guaranteed
// rate then applies to all pages, so that no rebalancing keeps a worker from such a task.
func (r *Repairer) hasMissingCopies() bool {
	return r.shortQueue.missingCount.Load()+r.copyQueue.missingCount.Load() > 0
}

// rebuildMeter measures the progress of the full copies that are missing.
type rebuildMeter struct {
	mutex          sync.Mutex
	remainingSizes map[shardstore.Key]uint64
	remainingSize  uint64
	// recentSize is the sum of the copied bytes at updateTime, each weighted by its age. startTime is the start of the rebuild.
	recentSize            float64
	startTime, updateTime time.Time
}

// replaceCopies starts each copy in sizes again, unless isRunning says that it continues.
func (m *rebuildMeter) replaceCopies(sizes map[shardstore.Key]uint64, isRunning func(shardstore.Key) bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.remainingSize == 0 {
		m.recentSize, m.startTime = 0, time.Now()
	}
	m.remainingSize = 0
	for key := range sizes {
		if size, isKnown := m.remainingSizes[key]; isKnown && isRunning(key) {
			sizes[key] = size
		}
		m.remainingSize += sizes[key]
	}
	m.remainingSizes = sizes
}

// recordPage subtracts size bytes from the copy of key, or all of its bytes if isComplete.
func (m *rebuildMeter) recordPage(key shardstore.Key, size uint64, isComplete bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	remainingSize, isMissing := m.remainingSizes[key]
	if !isMissing {
		return
	}
	// The size of a shard is an estimate, and only its last page may end the rebuild.
	if size = min(size, max(remainingSize, 1)-1); isComplete {
		size = remainingSize
	}
	m.remainingSizes[key], m.remainingSize = remainingSize-size, m.remainingSize-size
	m.recentSize, m.updateTime = m.recentSize*computeWeight(m.updateTime)+float64(size), time.Now()
}

func computeWeight(eventTime time.Time) float64 {
	return math.Exp(-time.Since(eventTime).Seconds() / rateTimeConstant.Seconds())
}

func (m *rebuildMeter) getCounters() []wire.Counter {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var rate float64
	if weightedSeconds := rateTimeConstant.Seconds() * (1 - computeWeight(m.startTime)); m.remainingSize > 0 && weightedSeconds > 0 {
		rate = m.recentSize * computeWeight(m.updateTime) / weightedSeconds
	}
	return []wire.Counter{{Name: wire.MissingSizeCounter, Value: m.remainingSize}, {Name: wire.RebuildRateCounter, Value: uint64(rate)}}
}

// measureMissingCopies passes the missing full copies among the tasks of a round to the meter.
func (r *Repairer) measureMissingCopies(tasks []task) {
	sizes := make(map[shardstore.Key]uint64)
	for index := range tasks {
		if t := &tasks[index]; t.isMissingCopy() && r.isFullCopy(t) {
			sizes[t.key] = estimateShardSize(r.options.Layout, t.blockCount)
		}
	}
	r.rebuildMeter.replaceCopies(sizes, r.copyQueue.isRunning)
}
