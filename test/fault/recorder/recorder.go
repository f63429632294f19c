// Package recorder runs competing writers through the loadable extension, kills
// and pauses them, and writes their history.
//
// Each writer is a Python process with one connection. The recorder sends it the
// statements and takes the times, so a killed writer loses no event.
package recorder

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/test/fault/history"
)

// auditTimeout bounds the attempts to read a database after the run.
const auditTimeout = 2 * time.Minute

// Options configure a Recorder.
type Options struct {
	PythonPath, ExtensionPath string
	// ConfigPaths are client configurations. Each writer process takes one at random.
	ConfigPaths []string
	// Recorders with the same DatabasePrefix compete for the same databases, which must be new.
	DatabasePrefix                    string
	DatabaseCount, WritersPerDatabase int
	// Lease is the cluster's. It scales the duration of sessions and pauses.
	Lease time.Duration
	// ErrorOutput receives the writers' standard error.
	ErrorOutput io.Writer
}

// Recorder writes one history.
type Recorder struct {
	options   Options
	startTime time.Time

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

// AddEvent appends event, which ends now, to the history.
func (r *Recorder) AddEvent(event *history.Event) {
	event.End = r.GetTime()
	line, _ := json.Marshal(event) // Every field is encodable.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_, _ = r.output.Write(append(line, '\n'))
}

// Run runs the writers until ctx ends, and then audits every database.
func (r *Recorder) Run(ctx context.Context) error {
	var databases errgroup.Group
	for index := range r.options.DatabaseCount {
		databases.Go(func() error { return r.runDatabase(ctx, fmt.Sprintf("%s-%d", r.options.DatabasePrefix, index)) })
	}
	err := databases.Wait()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return errors.Join(err, r.output.Flush())
}

func (r *Recorder) runDatabase(ctx context.Context, name string) error {
	var writers errgroup.Group
	for range r.options.WritersPerDatabase {
		writers.Go(func() error {
			return r.repeatSessions(ctx, name, func(s *session) { s.runWorkload(ctx) })
		})
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	auditCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), auditTimeout)
	defer cancel()
	return r.repeatSessions(auditCtx, name, func(s *session) {
		if s.openDatabase() && s.readDatabase(history.Audit) {
			cancel()
		}
	})
}

// repeatSessions calls runSession until ctx ends, and replaces the process when it has ended.
func (r *Recorder) repeatSessions(ctx context.Context, name string, runSession func(*session)) error {
	for ctx.Err() == nil {
		writer, err := startWriter(r, name)
		if err != nil {
			return err
		}
		for ctx.Err() == nil && !writer.hasEnded.Load() {
			s := &session{writer: writer, id: generateID()}
			runSession(s)
			s.closeDatabase()
		}
		writer.client.Kill()
	}
	return nil
}
