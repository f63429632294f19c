package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/admin/bench"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

var overloadFaults = []string{"stall", "restart", "crash", "command", "none"}

// overloadRun offers a fixed rate to a local cluster with limited resources, through one fault.
type overloadRun struct {
	overloadJob
	build                      *build
	processCount, failingCount int
	totalRate                  float64
	fault                      string
	faultCommands              [2]string
	faultOffset, faultDuration time.Duration
	duration                   time.Duration
	nodeCPUs, appCPUs          string
	nodeCgroup                 string
	cluster                    *cluster
	nodeIndexes                []int
}

func newOverloadCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "overload [-- FLAGS OF picket cluster up]",
		Short: "Measure goodput through an outage or an overload, on a new cluster on this machine",
		Long: `Start all application processes together, offer a fixed rate, inject one fault, and verify every database.

Faults: stall stops all nodes, restart kills them and starts them again, crash ends --failing application
processes and starts their successors, and command runs --start-command and --end-command.`,
		Example: `  fleet overload --node-cpus 0 --rate 14000
  fleet overload --node-cpus 0 --rate 100000 --fault none
  fleet overload --processes 12 --fault crash`,
	}
	flags := command.Flags()
	r := &overloadRun{build: addBuildFlag(flags)}
	flags.IntVar(&r.processCount, "processes", 8, "number of application processes")
	flags.IntVar(&r.DatabaseCount, "databases", 133, "number of databases of each process")
	flags.IntVar(&r.failingCount, "failing", 1, "number of processes that --fault crash ends")
	flags.Float64Var(&r.totalRate, "rate", 14000, "commits per second that all processes offer together")
	flags.BoolVar(&r.Reopens, "reopen", true, "reopen a database after an error")
	flags.StringVar(&r.fault, "fault", "stall", "one of "+strings.Join(overloadFaults, ", "))
	flags.StringVar(&r.faultCommands[0], "start-command", "", "shell command that starts --fault command")
	flags.StringVar(&r.faultCommands[1], "end-command", "", "shell command that ends --fault command")
	flags.DurationVar(&r.faultOffset, "fault-at", 25*time.Second, "time of the fault")
	flags.DurationVar(&r.faultDuration, "fault-duration", 15*time.Second, "length of a fault other than crash")
	flags.DurationVar(&r.duration, "duration", 70*time.Second, "length of the load")
	flags.StringVar(&r.nodeCPUs, "node-cpus", "", "pin all nodes to this `list` of CPUs")
	flags.StringVar(&r.appCPUs, "app-cpus", "", "pin all application processes to this `list` of CPUs")
	flags.StringVar(&r.nodeCgroup, "node-cgroup", "", "move all nodes to the cgroup with this `directory`, to limit their disk")
	command.RunE = func(command *cobra.Command, upFlags []string) error {
		if err := r.validateFlags(); err != nil {
			return err
		}
		return r.build.runWithLocalCluster(command.Context(), upFlags, func(c *cluster) error {
			r.cluster, r.ConfigPath = c, c.getClientConfigPath()
			result, err := r.measureGoodput(command.Context())
			if err != nil {
				return err
			}
			return r.printResult(command.OutOrStdout(), result)
		})
	}
	command.AddCommand(newOverloadAppCommand())
	return command
}

func (r *overloadRun) validateFlags() error {
	if r.fault != "crash" {
		r.failingCount = 0
	}
	if r.fault == "crash" || r.fault == "none" {
		r.faultDuration = 0
	}
	switch {
	case !slices.Contains(overloadFaults, r.fault):
		return fmt.Errorf("--fault is %q, expected one of %q", r.fault, overloadFaults)
	case r.processCount < 1 || r.DatabaseCount < 1 || r.totalRate < 1:
		return fmt.Errorf("--processes is %d, --databases %d and --rate %v, expected at least 1 each", r.processCount, r.DatabaseCount, r.totalRate)
	case r.failingCount < 0 || r.failingCount > r.processCount:
		return fmt.Errorf("--failing is %d, expected 0 to --processes (%d)", r.failingCount, r.processCount)
	case r.faultOffset < time.Second || r.faultDuration < 0 || r.faultOffset+r.faultDuration+time.Second > r.duration:
		return fmt.Errorf("--fault-at is %v and --fault-duration %v, expected 1s of --duration (%v) before and after the fault", r.faultOffset, r.faultDuration, r.duration)
	}
	r.Period = time.Duration(float64(r.processCount*r.DatabaseCount) / r.totalRate * float64(time.Second))
	return nil
}

func (r *overloadRun) measureGoodput(ctx context.Context) (result *overloadResult, err error) {
	if r.nodeIndexes, err = r.cluster.directory.ListServers(transport.RoleNode); err != nil {
		return nil, err
	}
	sampleNodes, err := r.cluster.newNodeSampler(r.nodeIndexes)
	if err := errors.Join(err, r.visitAll(r.processCount, (*bench.Database).SetUp), r.limitNodes(ctx)); err != nil {
		return nil, err
	}
	result = &overloadResult{apps: make([]overloadRecord, r.processCount+r.failingCount), samples: [][]bench.NodeSample{sampleNodes(ctx)}}
	r.Start = time.Now()
	tasks, ctx := errgroup.WithContext(ctx)
	for index := range result.apps {
		tasks.Go(func() error { return r.runProcess(ctx, index, &result.apps[index]) })
	}
	tasks.Go(func() error {
		return errors.Join(r.sleepUntilOffset(ctx, r.faultOffset), r.setFault(ctx, 0), r.sleepUntilOffset(ctx, r.faultOffset+r.faultDuration), r.setFault(ctx, 1))
	})
	for offset := time.Second; offset <= r.duration && r.sleepUntilOffset(ctx, offset) == nil; offset += time.Second {
		result.samples = append(result.samples, sampleNodes(ctx))
	}
	return result, tasks.Wait()
}

// runProcess runs the application process with index. Those from processCount on are successors.
func (r *overloadRun) runProcess(ctx context.Context, index int, record *overloadRecord) error {
	job := r.overloadJob
	job.FirstIndex, job.EndOffset = index%r.processCount*r.DatabaseCount, r.duration
	if job.Crashes = index < r.failingCount; job.Crashes {
		job.EndOffset = r.faultOffset
	} else if index >= r.processCount {
		_ = r.sleepUntilOffset(ctx, r.faultOffset) // The command reports the end of ctx.
	}
	input, err := json.Marshal(job)
	if err != nil {
		return err
	}
	arguments := pinCommand(r.appCPUs, r.build.getPath("fleet"), "overload", "app")
	command := newChildCommand(ctx, arguments[0], arguments[1:]...)
	command.Stdin, command.Stdout = bytes.NewReader(input), nil
	output, err := command.Output()
	if err != nil {
		return fmt.Errorf("application process %d: %w", index, err)
	}
	return json.Unmarshal(output, record)
}

func pinCommand(cpuList string, arguments ...string) []string {
	if cpuList == "" {
		return arguments
	}
	return append([]string{"taskset", "--cpu-list", cpuList}, arguments...)
}

// setFault starts the fault in step 0, and ends it in step 1.
func (r *overloadRun) setFault(ctx context.Context, step int) error {
	switch {
	case r.fault == "stall":
		return r.cluster.signalNodes([]syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT}[step], r.nodeIndexes...)
	case r.fault == "command":
		return runQuietly(ctx, "sh", "-c", r.faultCommands[step])
	case r.fault == "restart" && step == 0:
		return r.cluster.signalNodes(syscall.SIGKILL, r.nodeIndexes...)
	case r.fault == "restart":
		arguments := pinCommand(r.nodeCPUs, r.build.formatClusterCommand(r.cluster, "up", "--detach", "--timeout", "100ms")...)
		// The command fails with a timeout, after which the nodes run. Its health checks would add to their load.
		_ = runQuietly(ctx, arguments[0], arguments[1:]...)
		return errors.Join(r.cluster.signalNodes(0, r.nodeIndexes...), r.limitNodes(ctx))
	}
	return nil
}

func (r *overloadRun) limitNodes(ctx context.Context) (err error) {
	if r.nodeCPUs != "" {
		err = r.cluster.visitNodeProcesses(r.nodeIndexes, func(processID int) error {
			return runQuietly(ctx, "taskset", "--all-tasks", "--pid", "--cpu-list", r.nodeCPUs, strconv.Itoa(processID))
		})
	}
	return errors.Join(err, r.cluster.moveNodesToCgroup(r.nodeCgroup, r.nodeIndexes...))
}
