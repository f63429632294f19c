package bench

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"time"
)

// startDelay lets every worker receive the start time before it passes.
const startDelay = 100 * time.Millisecond

// Run runs the phases one after another, on the databases that the first describes. It returns their reports
// only if every database has the expected content. newWorkerCommand returns a command that calls RunWorker.
func Run(ctx context.Context, phases []Options, newWorkerCommand func() *exec.Cmd, reportProgress func(step string)) (reports []*Report, err error) {
	for index := range phases {
		if err := phases[index].Validate(); err != nil {
			return nil, err
		}
	}
	options := phases[0]
	client, err := ConnectClient(options.ConfigPath)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	clusterMap, err := client.FetchMap(ctx)
	if err != nil {
		return nil, err
	}
	var workers workerPool
	defer func() { err = errors.Join(err, workers.stopWorkers()) }()
	for range options.ProcessCount {
		if err := workers.startWorker(newWorkerCommand()); err != nil {
			return nil, err
		}
	}

	reportProgress("preparing the databases")
	if _, err := workers.callAll(ctx, workerRequest{Step: stepSetUp, Options: options}); err != nil {
		return nil, err
	}
	for _, phase := range phases {
		reportProgress(fmt.Sprintf("running for %v after a warmup of %v", phase.Duration, phase.Warmup))
		report, err := workers.runPhase(ctx, &phase, func() usageSample { return sampleUsage(ctx, client.GetNetwork(), clusterMap) })
		if err != nil {
			return nil, err
		}
		reports = append(reports, report)
	}

	reportProgress("reopening and verifying the databases")
	if _, err := workers.callAll(ctx, workerRequest{Step: stepVerify}); err != nil {
		return nil, err
	}
	for _, report := range reports {
		report.IsVerified = true
	}
	return reports, nil
}

func (p *workerPool) runPhase(ctx context.Context, options *Options, takeSample func() usageSample) (*Report, error) {
	if _, err := p.callAll(ctx, workerRequest{Step: stepConfigure, Options: *options}); err != nil {
		return nil, err
	}
	startTime := time.Now().Add(startDelay)
	measurementStart := startTime.Add(options.Warmup)
	initialSample := make(chan usageSample, 1)
	timer := time.AfterFunc(time.Until(measurementStart), func() { initialSample <- takeSample() })
	defer timer.Stop()
	responses, err := p.callAll(ctx, workerRequest{Step: stepGenerateLoad, StartTime: startTime})
	if err != nil {
		return nil, err
	}
	elapsed := time.Since(measurementStart)
	return createReport(options, responses, takeSample().subtractSample(<-initialSample), elapsed)
}
