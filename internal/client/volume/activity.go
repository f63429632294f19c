package volume

import (
	"github.com/pumice-fleetworks/picket/internal/client/activity"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// AddMetrics adds the measurements of the manager's volumes, closed ones included, to metrics.
func (m *Manager) AddMetrics(metrics *activity.Metrics) {
	m.client.GetTracker().AddMetrics(metrics)
	if m.diskCache != nil {
		metrics.AddDiskCache(m.diskCache.GetStatus())
	}
}

func (v *Volume) readSample() activity.Sample {
	status := v.GetStatus()
	sample := activity.Sample{Name: v.name, LogGroup: status.LogGroup, BacklogBytes: uint64(status.MemtableSize)}
	sample.Counts = wire.ActivityCounts{
		wire.ActivityCommits:          status.CommitCount,
		wire.ActivityThrottledCommits: status.ThrottledCommitCount,
		wire.ActivityHedges:           status.HedgeCount,
		wire.ActivityLogBytes:         status.RecordBytes + status.ChunkBytes,
		wire.ActivityCheckpointBytes:  status.CheckpointBytes,
		wire.ActivityFetchedBytes:     status.FetchedBlockCount * blockSize,
		wire.ActivityCacheHits:        status.CacheHitCount,
		wire.ActivityCacheMisses:      status.CacheMissCount,
	}
	v.meter.FillSample(&sample)
	return sample
}
