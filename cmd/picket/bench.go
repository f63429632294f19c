package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/bench"
)

func newBenchCommand(global *globalFlags) *cobra.Command {
	var options bench.Options
	var printsJSON bool
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure commits on many databases and verify the results",
		Long: `Run SQL transactions on new databases through the Go driver, one connection for each
database. Then reopen each database, check every row, and delete it.

Workloads:
  small  insert one indexed 200-byte row and update one row
  wide   update 300 rows on 300 pages
  read   select one row with an empty SQLite page cache
  cold   select one row with an empty SQLite page cache and an empty block cache

With --rate, latency counts from each transaction's scheduled start. Storage CPU, network
and disk figures come from the nodes' counters, so they include other clients' work.`,
		Example: `  picket bench --databases 64
  picket bench --databases 64 --rate 200 --database-skew 0.5 --burst 4 --timeline 1s
  picket bench --workload wide --rows 1000000 --prefix large --keep
  picket bench --workload read --rows 1000000 --prefix large --reuse --json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.ConfigPath = global.configPath
			return runBench(command, options, printsJSON)
		},
	}
	flags := command.Flags()
	flags.StringVar((*string)(&options.Workload), "workload", string(bench.WorkloadSmall), "small, wide, read or cold")
	flags.IntVar(&options.DatabaseCount, "databases", 1, "number of databases")
	flags.IntVar(&options.ProcessCount, "processes", 0, "number of client processes (default one for 16 databases, at most one per core)")
	flags.IntVar(&options.RowCount, "rows", 10000, "rows of about 200 bytes that each database starts with")
	flags.StringVar(&options.JournalMode, "journal-mode", "delete", "SQLite journal `mode`")
	flags.Float64Var(&options.Rate, "rate", 0, "mean transactions/s per database (default closed loop)")
	flags.Float64Var(&options.KeySkew, "key-skew", 0.99, "Zipf `exponent` of the row IDs; 0 is uniform, and the default of read and cold")
	flags.Float64Var(&options.DatabaseSkew, "database-skew", 0, "Zipf `exponent` of the databases' rates (default equal rates)")
	flags.IntVar(&options.BurstSize, "burst", 1, "transactions of a database that arrive together, at the same mean rate")
	flags.Float64Var(&options.DeleteFraction, "delete-fraction", 0, "fraction of the small transactions that also delete the oldest inserted row")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the keys and payloads (default random)")
	flags.DurationVar(&options.Warmup, "warmup", 2*time.Second, "unmeasured load before the measurement")
	flags.DurationVar(&options.Duration, "duration", 10*time.Second, "length of the measurement")
	flags.DurationVar(&options.TimelineInterval, "timeline", 0, "also report throughput and latency for each `interval`")
	flags.StringVar(&options.Prefix, "prefix", "", "name the databases PREFIX-0, PREFIX-1, ... (default random)")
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

func runBench(command *cobra.Command, options bench.Options, printsJSON bool) error {
	if options.ProcessCount == 0 {
		options.ProcessCount = min((options.DatabaseCount+15)/16, runtime.NumCPU())
	}
	if options.Prefix == "" && !options.Reuses {
		options.Prefix = fmt.Sprintf("bench-%08x", rand.Uint32())
	}
	if options.Workload.IsReadOnly() && !command.Flags().Changed("key-skew") {
		options.KeySkew = 0
	}
	if !command.Flags().Changed("seed") {
		options.Seed = uint64(rand.Uint32())
	}
	executablePath, err := os.Executable()
	if err != nil {
		return err
	}
	newWorkerCommand := func() *exec.Cmd {
		worker := exec.Command(executablePath, "bench", "worker")
		worker.Stderr = os.Stderr
		return worker
	}
	report, err := bench.Run(command.Context(), options, newWorkerCommand, func(phase string) { command.PrintErrln(phase) })
	if err != nil {
		return err
	}
	if printsJSON {
		return printJSON(command.OutOrStdout(), report)
	}
	command.Print(report.FormatText())
	return nil
}
