package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/admin/bench"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

func newRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "run SHAPE [-- FLAGS OF picket cluster up]",
		Short: "Measure a load on a new cluster on this machine, and verify every database",
		Long:  "Measure a load on a new cluster in $TMPDIR or /var/tmp, and verify every database.\n\n" + describeShapes(),
		Example: `  fleet run server --fault pause
  fleet run customer --round-trip 2ms --cache-size-mib 1024 --warm-cache
  fleet run large --rate 50 --fault kill --fault restart
  fleet run slice --phase '' --phase '--rate 50' --phase '--rate 50 --journal-mode wal' --json slice.json
  fleet run slice --driver --rate 50 --process-skew 0.5 --bin ../previous/bin -- --nodes 6`,
		Args: cobra.MinimumNArgs(1),
	}
	flags, printReports := addShapeFlags(command), addReportFlag(command)
	command.Flags().BoolVar(&flags.usesDriver, "driver", false, "use the Go driver of the fleet command in --bin, instead of the extension")
	command.Flags().BoolVar(&flags.usesAgent, "agent", false, "give all client processes one agent, as share=host does; its CPU time counts as that of the first process")
	flags.addPoolFlags()
	faults := command.Flags().StringArray("fault", nil, "repeat the last phase while its busiest node has this `fault`: pause, kill, restart, wipe (restart it empty), "+
		"or the directory of a cgroup to move it to; each further --fault adds a phase for the same node")
	nodeCgroup := command.Flags().String("node-cgroup", "", "move all nodes to the cgroup with this `directory`, to limit their page cache")
	command.Flags().DurationVar(&flags.RoundTrip, "round-trip", 0, "add this `delay` to each round trip between a client and a node")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		phases, err := flags.listPhases(arguments[0])
		if err != nil {
			return err
		}
		if flags.RoundTrip < 0 || flags.RoundTrip > maxRoundTrip {
			return fmt.Errorf("--round-trip is %v, expected 0s to %v", flags.RoundTrip, maxRoundTrip)
		}
		for _, fault := range *faults {
			if _, err := os.Stat(getProcessListPath(fault)); err != nil && !slices.Contains(localFaults, fault) {
				return fmt.Errorf("--fault is %q, expected %s or the directory of a cgroup", fault, strings.Join(localFaults, ", "))
			}
			phases = append(phases, phases[len(phases)-1])
			phases[len(phases)-1].Fault = fault
		}
		return flags.build.runWithLocalCluster(command.Context(), listClusterFlags(arguments), func(c *cluster) error {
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
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := c.delayClientTraffic(ctx, nodeIndexes, flags.RoundTrip); err != nil {
		return nil, err
	}
	if flags.usesAgent {
		if err := flags.build.startAgent(ctx, c, runner); err != nil {
			return nil, err
		}
	}
	injector := &faultInjector{cluster: c, build: flags.build, runner: runner}
	runner.InjectFault = func(fault string, previous *bench.Measurement) error {
		return injector.injectFault(ctx, fault, previous)
	}
	measurements, err := runner.Run(ctx)
	err = errors.Join(err, injector.observers.Wait())
	for index, recoveries := 0, injector.recoveries; index < len(measurements); index++ {
		if measurements[index].Options.Fault != "" {
			measurements[index].Recovery, recoveries = recoveries[0], recoveries[1:]
		}
	}
	return measurements, err
}
