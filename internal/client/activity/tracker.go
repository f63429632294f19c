package activity

import (
	"container/list"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// Tracker sums the samples of a client's databases, and reports each wire.ActivityInterval to one node.
type Tracker struct {
	client    *cluster.Client
	startOnce sync.Once

	mutex sync.Mutex
	// sources holds a *source for each open database.
	sources list.List
	totals  Totals
	// unreported has the totals since the last report, for the databases that have not been idle.
	unreported map[string]*Sample
	nodes      map[placement.NodeID]*nodeEstimate
}

type source struct {
	readSample func() Sample
	collected  Totals
}

// NewTracker returns a tracker whose goroutine starts with the first database, and ends with the background tasks of client.
func NewTracker(client *cluster.Client) *Tracker {
	return &Tracker{client: client, unreported: map[string]*Sample{}, nodes: map[placement.NodeID]*nodeEstimate{}}
}

// AddDatabase tracks the database that readSample describes, until ctx ends.
func (t *Tracker) AddDatabase(ctx context.Context, readSample func() Sample) {
	t.startOnce.Do(func() { t.client.StartBackground(t.runReports) })
	t.mutex.Lock()
	defer t.mutex.Unlock()
	element := t.sources.PushBack(&source{readSample: readSample})
	context.AfterFunc(ctx, func() {
		defer panics.Recover(t.logPanic)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.collectSampleLocked(t.sources.Remove(element).(*source))
	})
}

func (t *Tracker) logPanic(err error) {
	t.client.Logger.Error("cannot measure the activity", "error", err)
}

func (t *Tracker) collectSampleLocked(s *source) (backlogBytes uint64) {
	sample := s.readSample()
	if sample.subtractTotals(&s.collected); sample.Totals == (Totals{}) {
		return sample.BacklogBytes
	}
	s.collected.addTotals(&sample.Totals)
	t.totals.addTotals(&sample.Totals)
	if earlier := t.unreported[sample.Name]; earlier != nil {
		sample.addTotals(&earlier.Totals)
	}
	t.unreported[sample.Name] = new(sample)
	return sample.BacklogBytes
}

func (t *Tracker) collectSamplesLocked() (backlogBytes uint64) {
	for element := t.sources.Front(); element != nil; element = element.Next() {
		backlogBytes += t.collectSampleLocked(element.Value.(*source))
	}
	return backlogBytes
}

func (t *Tracker) runReports() {
	defer panics.Recover(t.logPanic)
	process := wire.Owner{Token: t.client.GenerateToken(), Host: t.client.Host, ProcessID: t.client.ProcessID}
	var node placement.NodeID
	for start := time.Now(); clock.Sleep(t.client.GetContext(), wire.ActivityInterval) == nil; {
		end, view := time.Now(), t.client.GetView()
		report := t.buildReport(view, end.Sub(start))
		report.Process, start = process, end
		// After a change, the previous node's copy of the observations counts too, until it expires.
		if node == 0 || !view.IsReachable(node) {
			node = view.ChooseConnectedNode()
		}
		if node != 0 && len(report.Databases) > 0 {
			t.client.PostRequest(view, node, transport.ClassControl, report)
		}
	}
}

func (t *Tracker) buildReport(view *cluster.View, interval time.Duration) *wire.ReportActivity {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.collectSamplesLocked()
	databases := make([]wire.DatabaseActivity, 0, len(t.unreported))
	for _, name := range slices.Sorted(maps.Keys(t.unreported)) {
		sample := t.unreported[name]
		databases = append(databases, wire.DatabaseActivity{
			Name: name, LogGroup: sample.LogGroup, BacklogBytes: sample.BacklogBytes, Interval: interval, Counts: sample.Counts,
			CommitP50: sample.CommitLatencies.EstimateQuantile(0.5), CommitP99: sample.CommitLatencies.EstimateQuantile(0.99),
		})
	}
	t.unreported = map[string]*Sample{}
	if len(databases) > 0 {
		t.updateEstimatesLocked(view)
	}
	observations := t.listObservationsLocked()
	return &wire.ReportActivity{
		Databases: wire.SelectTopDatabases(databases, wire.MaxRankCount), Observations: observations[:min(len(observations), wire.MaxObservationCount)],
	}
}

// AddMetrics adds the client's current measurements to metrics.
func (t *Tracker) AddMetrics(metrics *Metrics) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	metrics.backlogBytes += t.collectSamplesLocked()
	metrics.databaseCount += t.sources.Len()
	metrics.totals.addTotals(&t.totals)
	for _, observation := range t.listObservationsLocked() {
		if observation.IsSlow {
			metrics.slowNodeCount++
		}
	}
}
