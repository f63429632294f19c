package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/admin/bench"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

var faultSignals = map[string]syscall.Signal{faultPause: syscall.SIGSTOP, faultKill: syscall.SIGKILL}

func newRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "run SHAPE [-- FLAGS OF picket cluster up]",
		Short: "Measure a load on a new cluster on this machine, and verify every database",
		Long:  "Measure a load on a new cluster in $TMPDIR or /var/tmp, and verify every database.\n\n" + describeShapes(),
		Example: `  fleet run server --fault pause
  fleet run slice --phase '' --phase '--rate 50' --phase '--rate 50 --journal-mode wal' --json slice.json
  fleet run slice --driver --rate 50 --process-skew 0.5 --bin ../previous/bin -- --nodes 6`,
		Args: cobra.MinimumNArgs(1),
	}
	flags, printReports := addShapeFlags(command), addReportFlag(command)
	command.Flags().BoolVar(&flags.usesDriver, "driver", false, "use the Go driver of the fleet command in --bin, instead of the extension")
	command.Flags().IntVar(&flags.ConnectionCount, "connections", 0, "connections to each database, which share its arrivals (default one)")
	fault := command.Flags().String("fault", "", "repeat the last phase while its busiest node has this `fault`: pause, kill, or the directory of a cgroup to move it to")
	nodeCgroup := command.Flags().String("node-cgroup", "", "move all nodes to the cgroup with this `directory`, to limit their page cache")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		phases, err := flags.listPhases(arguments[0])
		if err != nil {
			return err
		}
		if *fault != "" {
			if _, err := os.Stat(getProcessListPath(*fault)); err != nil && faultSignals[*fault] == 0 {
				return fmt.Errorf("--fault is %q, expected pause, kill or the directory of a cgroup", *fault)
			}
			phases = append(phases, phases[len(phases)-1])
			phases[len(phases)-1].Fault = *fault
		}
		return flags.build.runWithLocalCluster(command.Context(), arguments[1:], func(c *cluster) error {
			return flags.nodeMemory.runWithLimits(command.Context(), flags.build, c, func() error {
				measurements, err := measureLocalCluster(command.Context(), c, flags, phases, *nodeCgroup)
				return errors.Join(err, printReports(measurements))
			})
		})
	}
	return command
}

func measureLocalCluster(ctx context.Context, c *cluster, flags *shapeFlags, phases []bench.Options, nodeCgroup string) ([]bench.Measurement, error) {
	runner, runnerErr := flags.newRunner(ctx, phases, c)
	nodeIndexes, err := c.directory.ListServers(transport.RoleNode)
	if err := errors.Join(runnerErr, err); err != nil {
		return nil, err
	}
	if err := c.moveNodesToCgroup(nodeCgroup, nodeIndexes...); err != nil {
		return nil, err
	}
	if runner.SampleNodes, err = c.newNodeSampler(nodeIndexes); err != nil {
		return nil, err
	}
	runner.InjectFault = func(fault string, previous *bench.Measurement) error {
		busiest := slices.MaxFunc(previous.Nodes, func(a, b bench.NodeUsage) int {
			return cmp.Compare(a.Increases[bench.RecordCounter], b.Increases[bench.RecordCounter])
		})
		if busiest.Increases[bench.RecordCounter] == 0 {
			return fmt.Errorf("--fault needs a node whose counter %s has increased", bench.RecordCounter)
		}
		runner.ReportProgress(fmt.Sprintf("fault of node-%d: %s", busiest.Index, fault))
		if signal, isSignal := faultSignals[fault]; isSignal {
			return c.signalNodes(signal, busiest.Index)
		}
		return c.moveNodesToCgroup(fault, busiest.Index)
	}
	return runner.Run(ctx)
}
