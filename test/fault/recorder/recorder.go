// Package recorder runs competing writers through the loadable extension, kills
// and pauses them, and writes their history.
//
// A writer has one or two connections in a Python process, which half or all of the writers share with
// those of other databases. The recorder sends the statements and takes the times, so a killed
// writer loses no event.
package recorder

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/test/fault/history"
)

// auditTimeout bounds the attempts to read a database after the run.
const auditTimeout = 2 * time.Minute

// viewedDatabaseCount limits the databases of a process group that have a viewer.
const viewedDatabaseCount = 2

// Options configure a Recorder.
type Options struct {
	PythonPath, ExtensionPath string
	// DriverPath is that of harness.ClientPackage. With it, half of the processes use the Go driver.
	DriverPath string
	// PicketPath is that of the command. Without it, the run has no snapshots and no clones.
	PicketPath string
	// HasCommands adds moves, evictions and suspensions. It needs PicketPath.
	HasCommands bool
	// ConfigPaths are client configurations. Each writer process takes one at random.
	ConfigPaths []string
	// Recorders with the same DatabasePrefix compete for the same databases, which must be new.
	DatabasePrefix                    string
	DatabaseCount, WritersPerDatabase int
	// RowCount, unless it is 0, replaces largeRowCount.
	RowCount int64
	// UsesStreams puts all databases in each process, and makes most of them small, so that logs move and share frames.
	UsesStreams bool
	// Hosts, if there are any, compete for all databases in place of single processes. Their number is WritersPerDatabase.
	Hosts []Host
	// Lease is the cluster's. TimeScale is the unit of the random durations of sessions and pauses.
	Lease, TimeScale time.Duration
	// ErrorOutput receives the writers' standard error.
	ErrorOutput io.Writer
}

// Recorder writes one history.
type Recorder struct {
	options   Options
	startTime time.Time

	// readDatabases has the name of each database that a writer has read, and that therefore has its tables.
	readDatabases sync.Map

	// agentSessions has each database and session of a host that has its history.Open.
	agentSessions sync.Map

	// commitCount counts the acknowledged commits.
	commitCount atomic.Int64

	// processFaultMutex is held while no writer is to be killed.
	processFaultMutex sync.RWMutex

	mutex sync.Mutex
	// output keeps its first error, which Run returns.
	output *bufio.Writer
}

// New returns a Recorder that writes to output. Later changes of the wall clock do not affect it.
func New(output io.Writer, options Options) *Recorder {
	return &Recorder{options: options, startTime: time.Now(), output: bufio.NewWriterSize(output, 1<<20)}
}

// GetTime returns the current time for a history.Event.
func (r *Recorder) GetTime() time.Duration {
	return time.Duration(r.startTime.UnixNano()) + time.Since(r.startTime)
}

// GetCommitCount returns the number of acknowledged commits so far.
func (r *Recorder) GetCommitCount() int64 { return r.commitCount.Load() }

// AddEvent appends event, which ends now, to the history.
func (r *Recorder) AddEvent(event *history.Event) {
	event.End = r.GetTime()
	r.writeEvent(event)
}

func (r *Recorder) writeEvent(event *history.Event) {
	line, _ := json.Marshal(event) // Every field is encodable.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_, _ = r.output.Write(append(line, '\n'))
}

// DelayProcessFaults lets the writers outlive an outage that is longer than their sessions.
func (r *Recorder) DelayProcessFaults() (resumeFaults func()) {
	r.processFaultMutex.Lock()
	return r.processFaultMutex.Unlock
}

func (r *Recorder) awaitProcessFaults() {
	r.processFaultMutex.RLock()
	defer r.processFaultMutex.RUnlock()
}

// Run runs the writers until ctx ends, and then audits every database.
func (r *Recorder) Run(ctx context.Context) error {
	var groups errgroup.Group
	for _, group := range r.options.listProcessGroups() {
		groups.Go(func() error { return r.runProcessGroup(ctx, group) })
	}
	err := groups.Wait()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return errors.Join(err, r.output.Flush())
}

func (r *Recorder) runProcessGroup(ctx context.Context, group processGroup) error {
	var processes, audits errgroup.Group
	for index, uncontended := range group.uncontended {
		processes.Go(func() error {
			if len(r.options.Hosts) > 0 {
				return r.runHost(ctx, index, group.contended)
			}
			return r.repeatSessions(ctx, slices.Concat(uncontended, group.contended), func(s *session) { s.runWorkload(ctx) })
		})
	}
	for _, viewed := range group.contended[max(len(group.contended)-viewedDatabaseCount, 0):] {
		v := viewer{r, viewed}
		processes.Go(func() error { return v.repeatOperation(ctx, r.options.TimeScale/4, v.runReader) })
		if r.options.PicketPath != "" {
			processes.Go(func() error { return v.checkCopies(ctx) })
		}
		if r.options.HasCommands {
			processes.Go(func() error { return v.runCommands(ctx) })
		}
	}
	if err := processes.Wait(); err != nil {
		return err
	}
	for _, audited := range append(slices.Concat(group.uncontended...), group.contended...) {
		audits.Go(func() error { return r.auditDatabase(context.WithoutCancel(ctx), audited) })
	}
	return audits.Wait()
}

func (r *Recorder) auditDatabase(ctx context.Context, audited database) error {
	ctx, cancel := context.WithTimeout(ctx, auditTimeout)
	defer cancel()
	return r.repeatSessions(ctx, []database{audited}, func(s *session) {
		if s.openDatabase() && s.readHead(history.Audit, 0) {
			cancel()
		}
	})
}

// repeatSessions calls runSession for each of databases until ctx ends, and replaces the process when it has ended.
func (r *Recorder) repeatSessions(ctx context.Context, databases []database, runSession func(*session)) error {
	for ctx.Err() == nil {
		p, err := startProcess(r, databases, "share=process")
		if err != nil {
			return err
		}
		var writers sync.WaitGroup
		for _, w := range p.writers {
			writers.Go(func() {
				for ctx.Err() == nil && !p.hasEnded.Load() {
					s := &session{writer: w, id: generateID()}
					runSession(s)
					s.closeDatabase()
				}
			})
		}
		writers.Wait()
		p.endProcess()
	}
	return nil
}
