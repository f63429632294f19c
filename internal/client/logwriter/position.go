package logwriter

import (
	"slices"
	"sort"
	"sync"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// logSpan says that group stores the LSNs from firstLSN up to the next span.
type logSpan struct {
	firstLSN uint64
	group    placement.LogGroup
}

// positions tracks the end of a log, and the group of each LSN.
type positions struct {
	// mutex makes committed and reported change together. Otherwise skipOwnRecords
	// could move a checkpoint past a commit that the stripes do not hold.
	mutex sync.Mutex
	// committed is the last record that has its quorum, and inFlight the last one sent.
	committed, inFlight wire.Position
	// reported is the last record of which the caller knows. Only empty records of the writer's own follow it.
	reported wire.Position
	// unsettled has the commit with an unknown outcome, and the barriers that have failed to replace it. It is empty unless the lease is suspended.
	unsettled []wire.Position
	// spans locates the LSNs above the stored checkpoint, in ascending order.
	spans []logSpan
	// storedCheckpointLSN is the highest argument of trimSpans.
	storedCheckpointLSN uint64
}

// getReported also returns the group of the next record.
func (p *positions) getReported() (reported wire.Position, next placement.LogGroup) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.reported, p.committed.Next
}

// GetPositions implements lease.Log.
func (p *positions) GetPositions() (committed, inFlight wire.Position) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.committed, p.inFlight
}

func (p *positions) getCommitted() wire.Position {
	committed, _ := p.GetPositions()
	return committed
}

func (p *positions) setInFlight(position wire.Position) (isGrowth bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.inFlight = position
	return position.Size > p.committed.Size
}

// setCommitted also advances reported, unless the record is one of which the caller does not learn.
func (p *positions) setCommitted(position wire.Position, isOwnRecord bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.spans) == 0 || position.Next != p.committed.Next {
		p.spans = append(p.spans, logSpan{position.LSN + 1, position.Next})
	}
	if p.committed = position; !isOwnRecord {
		p.reported = position
	}
}

// skipOwnRecords returns the last position with the content of position, if only the writer's own records follow that.
func (p *positions) skipOwnRecords(position wire.Position) wire.Position {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if position == p.reported {
		return p.committed
	}
	return position
}

// FindLogGroup returns the group of lsn. The result is arbitrary if the stored checkpoint has passed lsn.
func (p *positions) FindLogGroup(lsn uint64) placement.LogGroup {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.spans[max(p.countSpansLocked(lsn), 1)-1].group
}

// GetStoredCheckpointLSN implements lease.Log.
func (p *positions) GetStoredCheckpointLSN() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.storedCheckpointLSN
}

// ListGroups implements lease.Log.
func (p *positions) ListGroups() (groups []placement.LogGroup) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, span := range p.spans {
		groups = append(groups, span.group)
	}
	return groups
}

// countSpansLocked returns the number of spans that start at or below lsn.
func (p *positions) countSpansLocked(lsn uint64) int {
	return sort.Search(len(p.spans), func(index int) bool { return p.spans[index].firstLSN > lsn })
}

// trimSpans forgets the LSNs up to checkpointLSN, and returns the groups that stored them.
func (p *positions) trimSpans(checkpointLSN uint64) (groups []placement.LogGroup) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.storedCheckpointLSN = max(p.storedCheckpointLSN, checkpointLSN)
	for _, span := range p.spans[:p.countSpansLocked(checkpointLSN)] {
		if !slices.Contains(groups, span.group) {
			groups = append(groups, span.group)
		}
	}
	if len(groups) > 0 {
		p.spans = slices.Delete(p.spans, 0, p.countSpansLocked(checkpointLSN+1)-1)
		p.spans[0].firstLSN = checkpointLSN + 1
	}
	return groups
}
