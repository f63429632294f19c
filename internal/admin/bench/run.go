package bench

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
)

// startDelay lets every worker receive the start time before it passes.
const startDelay = 100 * time.Millisecond

// Runner runs phases one after another, on the databases that the first describes, and then verifies those.
type Runner struct {
	Phases []Options
	// NewWorkerCommand returns a command that calls RunWorker, or with Options.ExtensionPath one that runs bench/host.
	NewWorkerCommand func() *exec.Cmd
	// SampleNodes returns the counters of the nodes.
	SampleNodes func(context.Context) []NodeSample
	// InjectFault is called at the start of the measurement of a phase that has a Fault, with the previous phase's result.
	InjectFault    func(fault string, previous *Measurement) error
	ReportProgress func(step string)
	// ReadAgentCPUTime is nil unless the client processes share an agent.
	ReadAgentCPUTime func() (time.Duration, error)
}

// Measurement is the raw result of one phase, on one machine or on several.
type Measurement struct {
	Options   Options
	Elapsed   time.Duration
	Processes []ProcessResult
	Nodes     []NodeUsage
	Machines  []MachineUsage
	// VerifiedCount is the number of databases that had the expected content after the last phase.
	VerifiedCount int
	// Recovery is nil in a phase without a fault.
	Recovery *Recovery
}

// ProcessResult is the work of one client process in one phase.
type ProcessResult struct {
	Index              int
	Intervals          []*hdrhistogram.Snapshot
	JobIntervals       map[Job][]*hdrhistogram.Snapshot
	CPUTime            time.Duration
	ContextSwitchCount int64
	// Counters has the increases of the metrics. Only the extension's host reads those.
	Counters ClientCounters
	// FailedCount is the number of databases that have returned an error, in this phase or before.
	FailedCount int
}

// Run returns the measurements of the phases that have completed, also after an error.
func (r *Runner) Run(ctx context.Context) (measurements []Measurement, err error) {
	var workers workerPool
	defer func() { err = errors.Join(err, workers.stopWorkers()) }()
	for index := range r.Phases[0].ProcessCount {
		process, err := startWorker(r.NewWorkerCommand(), &r.Phases[0])
		if err != nil {
			return nil, fmt.Errorf("start worker %d: %w", index, err)
		}
		workers = append(workers, process)
	}
	r.ReportProgress("preparing the databases")
	if _, err := workers.callAll(ctx, workerRequest{Step: stepSetUp, Options: r.Phases[0]}); err != nil {
		return nil, err
	}
	for _, phase := range r.Phases {
		if _, err := workers.callAll(ctx, workerRequest{Step: stepConfigure, Options: phase}); err != nil {
			return measurements, err
		}
		r.ReportProgress(fmt.Sprintf("running for %v after a warmup of %v", phase.Duration, phase.Warmup))
		measurement, err := r.runPhase(ctx, workers, workerRequest{Step: stepGenerateLoad, Options: phase, StartTime: time.Now().Add(startDelay)}, measurements)
		if err != nil {
			return measurements, err
		}
		measurements = append(measurements, measurement)
	}

	r.ReportProgress("reopening and verifying the databases")
	responses, err := workers.callAll(ctx, workerRequest{Step: stepVerify})
	for _, response := range responses {
		for index := range measurements {
			measurements[index].VerifiedCount += response.VerifiedCount
		}
	}
	return measurements, err
}

func (r *Runner) runPhase(ctx context.Context, workers workerPool, request workerRequest, previous []Measurement) (Measurement, error) {
	options, result := &request.Options, Measurement{Options: request.Options}
	measurementStart := request.StartTime.Add(options.Warmup)
	loadEnded := make(chan struct{})
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(loadEnded)
		responses, err := workers.callAll(ctx, request)
		for index, response := range responses {
			response.Index = index
			result.Processes = append(result.Processes, response.ProcessResult)
		}
		return err
	})
	group.Go(func() error {
		if err := clock.Sleep(ctx, time.Until(measurementStart)); err != nil {
			return err
		}
		finishUsage := StartUsage(ctx, r.SampleNodes)
		if options.Fault != "" {
			if err := r.InjectFault(options.Fault, &previous[len(previous)-1]); err != nil {
				return err
			}
		}
		if err := clock.Sleep(ctx, time.Until(measurementStart.Add(options.Duration))); err != nil {
			return err
		}
		if result.Elapsed = options.Duration; !options.EndsOnTime {
			<-loadEnded
			result.Elapsed = time.Since(measurementStart)
		}
		finishUsage(&result, true)
		return nil
	})
	var agentCPUTimes [2]time.Duration
	for index := 0; r.ReadAgentCPUTime != nil && index < len(agentCPUTimes); index++ {
		group.Go(func() (err error) {
			if err = clock.Sleep(ctx, time.Until(measurementStart.Add(time.Duration(index)*options.Duration))); err == nil {
				agentCPUTimes[index], err = r.ReadAgentCPUTime()
			}
			return err
		})
	}
	err := group.Wait()
	if err == nil {
		result.Processes[0].CPUTime += agentCPUTimes[1] - agentCPUTimes[0]
	}
	return result, err
}
