// Package clientreports keeps what client processes report to one node: their latest activity, and the addresses of backup services. It has no I/O.
package clientreports

import (
	"container/list"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const (
	// databaseLifetime allows for one late report. An idle process sends none.
	databaseLifetime = 2 * wire.ActivityInterval
	// maxEntryCount limits the sum of reports, databases and observations. The oldest reports make room.
	maxEntryCount = 1 << 16
	// maxHostSize is the limit in bytes of a process's host name.
	maxHostSize = 255
)

// Table is safe for concurrent use. Its zero value is empty.
type Table struct {
	mutex sync.Mutex
	// reports holds immutable *report values, oldest first.
	reports    list.List
	elements   map[sender]*list.Element
	entryCount int
}

// sender includes the certificate, so that no tenant can replace the report of another.
type sender struct {
	peer  transport.Peer
	token uint64
}

type report struct {
	*wire.ReportActivity
	sender      sender
	arrivalTime time.Time
}

func (r *report) countEntries() int { return 1 + len(r.Databases) + len(r.Observations) }

func validateReport(peer *transport.Peer, request *wire.ReportActivity) error {
	if len(request.Databases) > 2*wire.MaxRankCount || len(request.Observations) > wire.MaxObservationCount || len(request.Process.Host) > maxHostSize {
		return fmt.Errorf("%w: %d databases, %d observations and a host name of %d bytes, expected at most %d, %d and %d", wire.StatusInvalid,
			len(request.Databases), len(request.Observations), len(request.Process.Host), 2*wire.MaxRankCount, wire.MaxObservationCount, maxHostSize)
	}
	for index := range request.Databases {
		database := &request.Databases[index]
		switch err := wire.ValidateLockName(database.Name); {
		case err != nil:
			return fmt.Errorf("%w: %w", wire.StatusInvalid, err)
		case !peer.CanAccess(database.Name):
			return fmt.Errorf("%w: the certificate cannot report on %q", wire.StatusDenied, database.Name)
		case database.Interval <= 0:
			return fmt.Errorf("%w: the interval of %q is %v, expected more than 0", wire.StatusInvalid, database.Name, database.Interval)
		}
	}
	return nil
}

// AddReport retains request in place of the previous report of its process. It drops observations of nodes above nodeCount.
func (t *Table) AddReport(peer *transport.Peer, request *wire.ReportActivity, nodeCount int) error {
	if err := validateReport(peer, request); err != nil {
		return err
	}
	request.Observations = slices.DeleteFunc(request.Observations, func(observation wire.NodeObservation) bool { return int(observation.Node) > nodeCount })
	t.mutex.Lock()
	defer t.mutex.Unlock()
	added := &report{request, sender{*peer, request.Process.Token}, time.Now()}
	if t.elements == nil {
		t.elements = map[sender]*list.Element{}
	}
	if previous := t.elements[added.sender]; previous != nil {
		t.removeReportLocked(previous)
	}
	t.elements[added.sender] = t.reports.PushBack(added)
	t.entryCount += added.countEntries()
	t.removeOldReportsLocked()
	return nil
}

func (t *Table) removeReportLocked(element *list.Element) {
	removed := t.reports.Remove(element).(*report)
	delete(t.elements, removed.sender)
	t.entryCount -= removed.countEntries()
}

func (t *Table) removeOldReportsLocked() {
	for oldest := t.reports.Front(); oldest != nil; oldest = t.reports.Front() {
		if t.entryCount <= maxEntryCount && time.Since(oldest.Value.(*report).arrivalTime) < wire.ObservationLifetime {
			return
		}
		t.removeReportLocked(oldest)
	}
}

func (t *Table) listReports() (reports []*report) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeOldReportsLocked()
	for element := t.reports.Front(); element != nil; element = element.Next() {
		reports = append(reports, element.Value.(*report))
	}
	return reports
}

// ListDatabases returns the busiest and the slowest of the databases that query selects and peer can access.
func (t *Table) ListDatabases(peer *transport.Peer, query *wire.ActivityQuery) []wire.OwnedActivity {
	var databases []wire.OwnedActivity
	rankCount := min(int(query.RankCount), wire.MaxRankCount)
	for _, listed := range t.listReports() {
		age := time.Since(listed.arrivalTime)
		for index := range listed.Databases {
			if database := &listed.Databases[index]; age < databaseLifetime && strings.HasPrefix(database.Name, query.NamePrefix) && peer.CanAccess(database.Name) {
				databases = append(databases, wire.OwnedActivity{DatabaseActivity: *database, Process: listed.Process, Age: age})
			}
		}
		if len(databases) > 8*wire.MaxRankCount {
			databases = append(databases[:0], wire.SelectTopDatabases(databases, rankCount)...)
		}
	}
	return wire.SelectTopDatabases(databases, rankCount)
}

// SummarizeObservations returns one summary for each node that a process has recently measured.
func (t *Table) SummarizeObservations() []wire.ObservationSummary {
	summaries := map[placement.NodeID]wire.ObservationSummary{}
	for _, listed := range t.listReports() {
		for _, observation := range listed.Observations {
			if observation.Age+time.Since(listed.arrivalTime) >= wire.ObservationLifetime {
				continue
			}
			summary := summaries[observation.Node]
			summary.Node, summary.ClientCount, summary.LatencySum = observation.Node, summary.ClientCount+1, summary.LatencySum+observation.MedianLatency
			if observation.IsSlow {
				summary.SlowClientCount++
			}
			summaries[observation.Node] = summary
		}
	}
	return slices.SortedFunc(maps.Values(summaries), func(left, right wire.ObservationSummary) int { return int(left.Node) - int(right.Node) })
}
