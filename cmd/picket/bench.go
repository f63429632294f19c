package main

import (
	"context"
	"os"
	"os/exec"

	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/admin/bench"
)

func newBenchCommand(global *globalFlags) *cobra.Command {
	var options *bench.Flags
	var printsJSON bool
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure commits on many databases and verify the results",
		Long: `Run SQL transactions on new databases through the Go driver, one connection for each
database. Then reopen each database, check every row, and delete it.

` + bench.WorkloadHelp + `

With --rate, latency counts from each transaction's scheduled start. Storage CPU, network
and disk figures come from the nodes' counters, so they include other clients' work.
The machine's figures include all processes of the machine that runs this command.`,
		Example: `  picket bench --databases 64
  picket bench --databases 64 --rate 200 --poisson --database-skew 0.5 --process-skew 0.5 --timeline 1s
  picket bench --databases 64 --phase '--key-skew 0' --phase '--rate 400 --duration 1m'
  picket bench --workload wide --rows 1000000 --prefix large --keep
  picket bench --workload read --rows 1000000 --prefix large --reuse --json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.ConfigPath = global.configPath
			return runBench(command, options, printsJSON)
		},
	}
	flags := command.Flags()
	options = bench.AddFlags(flags)
	flags.BoolVar(&options.Keeps, "keep", false, "do not delete the databases")
	flags.BoolVar(&options.Reuses, "reuse", false, "run on the databases that --keep left under --prefix, and keep them")
	flags.BoolVar(&printsJSON, "json", false, "print the report as JSON")
	command.AddCommand(&cobra.Command{
		Use:    "worker",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return bench.RunWorker(command.Context(), command.InOrStdin(), command.OutOrStdout())
		},
	})
	return command
}

func runBench(command *cobra.Command, options *bench.Flags, printsJSON bool) error {
	phases, err := options.ListPhases()
	if err != nil {
		return err
	}
	executablePath, err := os.Executable()
	if err != nil {
		return err
	}
	client, err := bench.ConnectClient(options.ConfigPath)
	if err != nil {
		return err
	}
	defer client.Close()
	clusterMap, err := client.FetchMap(command.Context())
	if err != nil {
		return err
	}
	runner := bench.Runner{
		Phases: phases,
		NewWorkerCommand: func() *exec.Cmd {
			worker := exec.Command(executablePath, "bench", "worker")
			worker.Stderr = os.Stderr
			return worker
		},
		SampleNodes: func(ctx context.Context) []bench.NodeSample {
			return bench.FetchNodeSamples(ctx, client.GetNetwork(), clusterMap)
		},
		ReportProgress: func(step string) { command.PrintErrln(step) },
	}
	measurements, err := runner.Run(command.Context())
	if err != nil {
		return err
	}
	return bench.PrintReports(command.OutOrStdout(), measurements, printsJSON)
}
