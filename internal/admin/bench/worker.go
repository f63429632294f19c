package bench

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	_ "github.com/pumice-fleetworks/picket" // Registers the driver.
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
)

// setUpConcurrency bounds the databases that one worker fills, verifies or deletes at a time.
const setUpConcurrency = 16

// A worker sets up, then configures and generates the load of each phase, and then verifies.
type workerStep int

const (
	stepSetUp workerStep = iota
	stepConfigure
	stepGenerateLoad
	stepVerify
)

// workerRequest starts a step. The end of a worker's input cancels the run.
type workerRequest struct {
	Step        workerStep
	Options     Options
	WorkerIndex int
	// StartTime is the start of the warmup, in the request to generate load.
	StartTime time.Time
}

type workerResponse struct {
	Error string
	// ProcessResult answers the request to generate load, and VerifiedCount that to verify.
	ProcessResult
	VerifiedCount int
	// SupportsPools is false in the responses of release 0.2.1, which ignores Options.ConnectionCount.
	SupportsPools bool
}

type worker struct {
	// The databases point to options and keys, which change with each phase.
	options   Options
	keys      KeySampler
	databases []*Database
	schedules []schedule
}

// RunWorker is the main function of a process that Run starts.
func RunWorker(ctx context.Context, input io.Reader, output io.Writer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	requests := make(chan workerRequest, 1)
	go func() {
		defer cancel()
		for decoder := gob.NewDecoder(input); ; {
			var request workerRequest
			if decoder.Decode(&request) != nil {
				return
			}
			requests <- request
		}
	}()
	w, encoder := &worker{}, gob.NewEncoder(output)
	steps := map[workerStep]func(context.Context, *workerRequest, *workerResponse) error{
		stepSetUp: w.setUp, stepConfigure: w.configureLoad, stepGenerateLoad: w.generateLoad, stepVerify: w.verifyDatabases,
	}
	for {
		select {
		case <-ctx.Done():
			return w.cleanUp()
		case request := <-requests:
			response := workerResponse{SupportsPools: true}
			if err := steps[request.Step](ctx, &request, &response); err != nil {
				response.Error = err.Error()
			}
			if encoder.Encode(response) != nil {
				cancel()
			}
		}
	}
}

// visitDatabases calls visit for each database, at most concurrency at a time, until a call fails.
func (w *worker) visitDatabases(ctx context.Context, concurrency int, visit func(context.Context, int, *Database) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for index, database := range w.databases {
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			if err := visit(ctx, index, database); err != nil {
				return fmt.Errorf("database %q: %w", database.name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (w *worker) setUp(ctx context.Context, request *workerRequest, _ *workerResponse) error {
	w.options = request.Options
	for index := request.WorkerIndex; index < w.options.DatabaseCount; index += w.options.ProcessCount {
		w.databases = append(w.databases, NewDatabase(&w.options, &w.keys, index))
	}
	return w.visitDatabases(ctx, setUpConcurrency, func(_ context.Context, _ int, d *Database) error { return d.SetUp() })
}

func (w *worker) configureLoad(ctx context.Context, request *workerRequest, _ *workerResponse) error {
	w.options, w.keys, w.schedules = request.Options, *NewKeySampler(&request.Options), createSchedules(&request.Options, request.WorkerIndex)
	return w.visitDatabases(ctx, setUpConcurrency, func(_ context.Context, _ int, d *Database) error { return d.configurePool() })
}

func (w *worker) generateLoad(ctx context.Context, request *workerRequest, response *workerResponse) error {
	startTime := time.Now().Add(time.Until(request.StartTime)) // Attaches the monotonic clock.
	measurementStart := startTime.Add(w.options.Warmup)
	initialUsage := make(chan ProcessResult, 1)
	timer := time.AfterFunc(time.Until(measurementStart), func() { initialUsage <- sampleProcess() })
	defer timer.Stop()
	latencies := &Timeline{IntervalLength: w.options.TimelineInterval}
	if err := w.visitDatabases(ctx, len(w.databases), func(ctx context.Context, index int, d *Database) error {
		return d.runPool(ctx, w.schedules[index], func(ctx context.Context, connection *Database, takeArrival func() float64) error {
			return w.runTransactions(ctx, connection, takeArrival, startTime, latencies)
		})
	}); err != nil {
		return err
	}
	sleepUntil(ctx, measurementStart.Add(w.options.Duration))
	initial, final := <-initialUsage, sampleProcess()
	response.ProcessResult = ProcessResult{
		Intervals: latencies.ExportIntervals(), CPUTime: final.CPUTime - initial.CPUTime, ContextSwitchCount: final.ContextSwitchCount - initial.ContextSwitchCount,
	}
	return nil
}

// runTransactions runs every transaction that is scheduled before the end of the measurement, however late, unless Options.EndsOnTime is set.
func (w *worker) runTransactions(ctx context.Context, d *Database, takeArrival func() float64, startTime time.Time, latencies *Timeline) error {
	sleepUntil(ctx, startTime)
	for ctx.Err() == nil {
		now, loadEnd := time.Since(startTime), w.options.Warmup+w.options.Duration
		startSeconds := now.Seconds()
		if w.options.Rate > 0 {
			startSeconds = takeArrival()
		}
		if startSeconds >= loadEnd.Seconds() || w.options.EndsOnTime && now >= loadEnd {
			return nil
		}
		scheduledStart := time.Duration(startSeconds * float64(time.Second))
		sleepUntil(ctx, startTime.Add(scheduledStart))
		if err := d.RunTransaction(); err != nil {
			return err
		}
		if end := time.Since(startTime); end >= w.options.Warmup && (!w.options.EndsOnTime || max(now, scheduledStart) >= w.options.Warmup) {
			latencies.RecordLatency(end-w.options.Warmup, end-scheduledStart)
		}
	}
	return ctx.Err()
}

func (w *worker) verifyDatabases(ctx context.Context, _ *workerRequest, response *workerResponse) error {
	err := w.visitDatabases(ctx, setUpConcurrency, func(_ context.Context, _ int, d *Database) error { return d.Verify() })
	if err == nil {
		response.VerifiedCount = len(w.databases)
	}
	return err
}

// cleanUp closes the databases and deletes those that this run has created.
func (w *worker) cleanUp() error {
	if len(w.databases) == 0 {
		return nil
	}
	client, err := ConnectClient(w.options.ConfigPath)
	if err != nil {
		return err
	}
	defer client.Close()
	manager := volume.NewManager(client, volume.Options{})
	defer manager.Close()
	return w.visitDatabases(context.Background(), setUpConcurrency, func(ctx context.Context, _ int, d *Database) error {
		if err := errors.Join(d.closePeers(), d.Close()); err != nil || !d.isCreated || w.options.Keeps {
			return err
		}
		storage, err := manager.Open(ctx, d.name, quorum.OpenOptions{})
		if err != nil {
			return fmt.Errorf("open for deletion: %w", err)
		}
		return errors.Join(storage.Delete(ctx), storage.Close(ctx))
	})
}

// ConnectClient returns a client without logging for the configuration at configPath, or at $PICKET_CONFIG if that is empty.
func ConnectClient(configPath string) (*quorum.Client, error) {
	clientConfig, err := config.LoadClient(configPath)
	if err != nil {
		return nil, err
	}
	return quorum.Connect(clientConfig, nil)
}
