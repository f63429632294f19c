package shardstore

import (
	"math"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
)

const (
	// minCoalescedRunCount is the least number of runs that become one.
	minCoalescedRunCount = 4
	// maxCoalescedSize bounds the time for which coalescing delays a writer.
	maxCoalescedSize = 8 << 20
	// maxLogToMemoryRatio bounds the log, and so a restart, by counting a coalesced run as at least that part of its entries.
	maxLogToMemoryRatio = 2
	loggedPartSize      = 24
)

// loggedPart is the log entry of an unfolded part.
type loggedPart struct {
	serial   uint64
	location wal.Location
}

// appendRunLocked adds the run of the entry at location to the write buffer. The caller holds the shard's mutex.
func (s *Store) appendRunLocked(shard *shard, added *run, location wal.Location) {
	added.firstSerial, added.serial, added.loggedSize = shard.header.Serial, shard.header.Serial, int64(location.Size)
	if runCount := s.runCount.Add(1); len(shard.runs) == 0 {
		shard.firstRunCount = runCount
		s.bufferedShardCount.Add(1)
	}
	shard.runs, shard.parts = append(shard.runs, added), append(shard.parts, loggedPart{added.serial, location})
	s.addPendingSizeLocked(shard, added.getMemorySize())
}

// addPendingSizeLocked accounts for a change of the shard's runs. The caller holds its mutex.
func (s *Store) addPendingSizeLocked(shard *shard, size int64) {
	shard.pendingSize += size
	if s.pendingSize.Add(size); shard.isStalled.Load() {
		s.stalledSize.Add(size)
	}
}

// setStalledLocked sets shard.isStalled, which is always false without runs. The caller holds the shard's mutex.
func (s *Store) setStalledLocked(shard *shard, isStalled bool) {
	if isStalled = isStalled && len(shard.runs) > 0; shard.isStalled.Swap(isStalled) == isStalled {
		return
	}
	sign := int64(-1)
	if isStalled {
		sign = 1
	}
	s.stalledSize.Add(sign * shard.pendingSize)
	s.stalledShardCount.Add(sign)
	s.wakeWriters()
}

// setRunsLocked replaces the runs of shard. The caller holds its mutex.
func (s *Store) setRunsLocked(shard *shard, runs []*run) {
	s.addPendingSizeLocked(shard, getRunsMemorySize(runs)-shard.pendingSize)
	s.bufferedShardCount.Add(int64(min(len(runs), 1) - min(len(shard.runs), 1)))
	if shard.runs = runs; len(runs) == 0 {
		s.setStalledLocked(shard, false)
	}
	s.wakeWriters()
}

// releaseRuns removes the parts that next has folded, and returns their entries. During recovery it also
// removes those whose serials next reuses, which a damaged log or a drop can leave.
func (s *Store) releaseRuns(shard *shard, next header, addsRun bool) (locations []wal.Location) {
	endSerial := next.Serial + 1
	if addsRun {
		endSerial--
	}
	isLive := func(first, last uint64) bool { return first > next.FoldedSerial && last < endSerial }
	if len(shard.parts) == 0 || isLive(shard.parts[0].serial, shard.parts[len(shard.parts)-1].serial) {
		return nil
	}
	var liveRuns []*run
	for _, r := range shard.runs {
		if r.serial >= endSerial {
			endSerial = min(endSerial, r.firstSerial)
		}
		// Only a replay coalesces across the end of a fold. reloadParts then restores the live parts of that run.
		if isLive(r.firstSerial, r.serial) {
			liveRuns = append(liveRuns, r)
		}
	}
	var liveParts []loggedPart
	for _, part := range shard.parts {
		if isLive(part.serial, part.serial) {
			liveParts = append(liveParts, part)
		} else {
			locations = append(locations, part.location)
		}
	}
	shard.parts, shard.firstRunCount = liveParts, s.runCount.Load()
	s.setRunsLocked(shard, liveRuns)
	return locations
}

// coalesceNewestRuns keeps the number of a shard's runs logarithmic, with one delta per block in each. That saves
// memory, and searches in a read. It does nothing during a fold, whose runs must stay apart. The caller holds writeLock.
func (s *Store) coalesceNewestRuns(shard *shard) {
	runs := shard.runs
	first := findCoalescedRuns(runs)
	if first == len(runs) || !shard.fileLock.tryAcquire() {
		return
	}
	defer shard.fileLock.release()
	c := s.coalescers.Get().(*coalescer)
	defer s.coalescers.Put(c)
	coalesced := c.coalesceRuns(runs[first:])
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	s.setRunsLocked(shard, append(runs[:first:first], coalesced))
}

// findCoalescedRuns returns the index of the oldest run that the later ones outweigh twice, or len(runs).
func findCoalescedRuns(runs []*run) (first int) {
	first, laterSize := len(runs), 0
	for index, r := range slices.Backward(runs) {
		if laterSize+len(r.deltas) > maxCoalescedSize {
			break
		}
		if len(runs)-index >= minCoalescedRunCount && 2*len(r.deltas) <= laterSize {
			first = index
		}
		laterSize += len(r.deltas)
	}
	return first
}

// coalescer is the reusable memory of coalesceRuns.
type coalescer struct {
	union  delta.Union
	deltas []byte
	index  []runElement
}

// coalesceRuns returns one run with the effect of the consecutive runs.
func (c *coalescer) coalesceRuns(runs []*run) *run {
	result := &run{firstSerial: runs[0].firstSerial, serial: runs[len(runs)-1].serial}
	for _, r := range runs {
		result.stamp, result.loggedSize = max(result.stamp, r.stamp), result.loggedSize+r.loggedSize
		result.partCount += r.partCount
	}
	c.deltas, c.index = c.deltas[:0], c.index[:0]
	cursors := newOverlay(runs, span{0, math.MaxUint32})
	var sources []*runCursor
	for next := cursors.getNextSlot(); next != math.MaxUint32; next = cursors.getNextSlot() {
		sources = sources[:0]
		for index := range cursors {
			if cursor := &cursors[index]; len(cursor.remaining) > 0 && cursor.remaining[0].slot == next {
				sources = append(sources, cursor)
			}
		}
		offset := uint32(len(c.deltas))
		stamp := c.appendDelta(sources)
		c.index = append(c.index, runElement{slot: next, offset: offset, age: uint32(min(result.stamp-stamp, math.MaxUint32))})
	}
	result.deltas, result.index = slices.Clone(c.deltas), slices.Clone(c.index)
	return result
}

// appendDelta consumes the next delta of each source, and returns the stamp of their union.
func (c *coalescer) appendDelta(sources []*runCursor) (stamp uint64) {
	for _, source := range sources {
		r, element := source.run, source.remaining[0]
		if len(sources) == 1 {
			c.deltas = append(c.deltas, r.deltas[element.offset:][:r.getDeltaSize(len(r.index)-len(source.remaining))]...)
		} else {
			c.union.AddBlock(r.getBlock(element))
		}
		stamp, source.remaining = max(stamp, r.getStamp(element)), source.remaining[1:]
	}
	if len(sources) > 1 {
		c.deltas = c.union.Flush(c.deltas)
	}
	return stamp
}
