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

const (
	// startDelay lets every worker receive the start time before it passes.
	startDelay = 100 * time.Millisecond
	// phaseGap separates the phases of a run with a fixed start.
	phaseGap = time.Second
)

// Runner runs phases one after another, on the databases that the first describes, and then verifies those.
type Runner struct {
	Phases []Options
	// The processes from FirstProcess up to, but excluding, EndProcess run on this machine.
	FirstProcess, EndProcess int
	// NewWorkerCommand returns a command that calls RunWorker, or with Options.ExtensionPath one that runs bench/host.
	NewWorkerCommand func() *exec.Cmd
	// SampleNodes returns the counters of the nodes that this machine accounts for.
	SampleNodes func(context.Context) []NodeSample
	// StartTime, unless it is zero, aligns the phases with those of other machines.
	StartTime time.Time
	// InjectFault is called at the start of the measurement of a phase that has a Fault, with the previous phase's result.
	InjectFault    func(fault string, previous *Measurement) error
	ReportProgress func(step string)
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
}

// ProcessResult is the work of one client process in one phase.
type ProcessResult struct {
	Index              int
	Intervals          []*hdrhistogram.Snapshot
	CPUTime            time.Duration
	ContextSwitchCount int64
	// FailedCount is the number of databases whose load has ended with an error, in this phase or before.
	FailedCount int
	// IsLate reports that the process was not ready when the measurement began.
	IsLate bool
}

// Run returns the measurements of the phases that have completed, also after an error.
func (r *Runner) Run(ctx context.Context) (measurements []Measurement, err error) {
	var workers workerPool
	defer func() { err = errors.Join(err, workers.stopWorkers()) }()
	for index := r.FirstProcess; index < r.EndProcess; index++ {
		if err := workers.startWorker(r.NewWorkerCommand(), &r.Phases[0], index); err != nil {
			return nil, err
		}
	}
	r.ReportProgress("preparing the databases")
	if _, err := workers.callAll(ctx, workerRequest{Step: stepSetUp, Options: r.Phases[0]}); err != nil {
		return nil, err
	}
	startTime := r.StartTime
	for _, phase := range r.Phases {
		if _, err := workers.callAll(ctx, workerRequest{Step: stepConfigure, Options: phase}); err != nil {
			return measurements, err
		}
		r.ReportProgress(fmt.Sprintf("running for %v after a warmup of %v", phase.Duration, phase.Warmup))
		if r.StartTime.IsZero() {
			startTime = time.Now().Add(startDelay)
		}
		measurement, err := r.runPhase(ctx, &workers, workerRequest{Step: stepGenerateLoad, Options: phase, StartTime: startTime}, measurements)
		if err != nil {
			return measurements, err
		}
		measurements, startTime = append(measurements, measurement), startTime.Add(phase.Warmup+phase.Duration+phaseGap)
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

func (r *Runner) runPhase(ctx context.Context, workers *workerPool, request workerRequest, previous []Measurement) (Measurement, error) {
	options, result := &request.Options, Measurement{Options: request.Options}
	measurementStart := request.StartTime.Add(options.Warmup)
	isLate, loadEnded := time.Now().After(measurementStart), make(chan struct{})
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(loadEnded)
		responses, err := workers.callAll(ctx, request)
		for index, response := range responses {
			response.Index, response.IsLate = r.FirstProcess+index, isLate
			result.Processes = append(result.Processes, response.ProcessResult)
		}
		return err
	})
	group.Go(func() error {
		if err := clock.Sleep(ctx, time.Until(measurementStart)); err != nil {
			return err
		}
		initialMachine, initialNodes := sampleMachine(), r.SampleNodes(ctx)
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
		result.Machines = []MachineUsage{{
			HasNodes: len(initialNodes) > 0, HasClients: len(*workers) > 0,
			Increases: sampleMachine().subtractCounters(initialMachine), LoadAverage: readLoadAverage(),
		}}
		result.Nodes = subtractSamples(r.SampleNodes(ctx), initialNodes)
		return nil
	})
	err := group.Wait()
	return result, err
}

// AddMachine adds another machine's measurement of the same phase.
func (m *Measurement) AddMachine(other *Measurement) {
	m.Processes = append(m.Processes, other.Processes...)
	m.Nodes = append(m.Nodes, other.Nodes...)
	m.Machines = append(m.Machines, other.Machines...)
	m.VerifiedCount += other.VerifiedCount
}
