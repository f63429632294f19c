package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/admin/deployment"
)

func newLoopbackCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "loopback SHAPE [-- FLAGS OF picket cluster init]",
		Short:   "Run every machine's part of a plan on this machine, and report it",
		Long:    `Run "fleet init", every "fleet machine" and "fleet report" on loopback addresses.`,
		Example: "  fleet loopback server --rate 50 --phase '--app-fault kill --warmup 4s --duration 16s'",
		Args:    cobra.MinimumNArgs(1),
	}
	flags, writeReport := addPlanFlags(command), addOutputFlags(command)
	nodeCount := command.Flags().Int("nodes", 5, "number of storage nodes")
	var zoneCount uint8
	addZoneFlag(command, &zoneCount)
	setUpDuration := command.Flags().Duration("set-up", 10*time.Second, "time to start the cluster and fill the databases")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return runInDirectory(flags.dataDirectory, func(c *cluster) error {
			t := topology{
				directory: c.directory.GetPath("cluster"), picketPath: flags.build.getPath("picket"), nodeCount: *nodeCount, firstPort: deployment.DefaultNodePort, zoneCount: zoneCount,
			}
			// Random addresses keep concurrent runs apart.
			for prefix := fmt.Sprintf("127.%d.%d.", 1+rand.N(254), rand.N(256)); len(t.hosts) < min(*nodeCount, 254); {
				t.hosts = append(t.hosts, fmt.Sprint(prefix, len(t.hosts)+1))
			}
			t.monitors = t.hosts[:min(len(t.hosts), 3)]
			if err := t.writeConfiguration(command.Context(), listClusterFlags(arguments)); err != nil {
				return err
			}
			p, hosts, err := loadPlan(flags, arguments[0], t.directory, time.Now().Add(*setUpDuration).Unix())
			if err != nil {
				return err
			}
			flags.outputDirectory = cmp.Or(flags.outputDirectory, c.directory.GetPath("records"))
			machinesErr := runMachines(command.Context(), flags, p, hosts, t.directory)
			return cmp.Or(writeReport([]string{flags.outputDirectory}), machinesErr)
		})
	}
	return command
}

func runMachines(ctx context.Context, flags *planFlags, p *plan, hosts []serverHost, configDirectory string) error {
	ctx, stopServers := context.WithCancel(ctx)
	var storageMachines, appMachines errgroup.Group
	for index := range p.countMachines() {
		m, group := &machine{index: index, flags: flags, plan: p, hosts: hosts, lingerDuration: math.MaxInt64}, &appMachines
		if m.getProcess() < 0 {
			group = &storageMachines
		}
		group.Go(func() error { return m.runPlan(ctx, configDirectory) })
	}
	err := appMachines.Wait()
	stopServers()
	return cmp.Or(err, storageMachines.Wait())
}
