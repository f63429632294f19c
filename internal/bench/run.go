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

// Run runs the benchmark and returns a report only if every database has the
// expected content. newWorkerCommand returns a command that calls RunWorker.
func Run(ctx context.Context, options Options, newWorkerCommand func() *exec.Cmd, reportProgress func(phase string)) (report *Report, err error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	client, err := connectClient(options.ConfigPath)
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
	if _, err := workers.callAll(ctx, workerRequest{Options: options}); err != nil {
		return nil, err
	}

	reportProgress(fmt.Sprintf("running for %v after a warmup of %v", options.Duration, options.Warmup))
	startTime := time.Now().Add(startDelay)
	measurementStart := startTime.Add(options.Warmup)
	initialSample := make(chan usageSample, 1)
	timer := time.AfterFunc(time.Until(measurementStart), func() { initialSample <- sampleUsage(ctx, client.GetNetwork(), clusterMap) })
	defer timer.Stop()
	responses, err := workers.callAll(ctx, workerRequest{StartTime: startTime})
	if err != nil {
		return nil, err
	}
	elapsed := time.Since(measurementStart)
	usage := sampleUsage(ctx, client.GetNetwork(), clusterMap).subtractSample(<-initialSample)
	if report, err = createReport(&options, responses, usage, elapsed); err != nil {
		return nil, err
	}

	reportProgress("reopening and verifying the databases")
	if _, err := workers.callAll(ctx, workerRequest{}); err != nil {
		return nil, err
	}
	report.IsVerified = true
	return report, nil
}
