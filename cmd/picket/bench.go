package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/pumice-fleetworks/picket/internal/bench"
)

func newBenchCommand(global *globalFlags) *cobra.Command {
	options := bench.Options{KeySkew: 0.99, BurstSize: 1, Warmup: 2 * time.Second, Duration: 10 * time.Second}
	var phaseTexts []string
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
  picket bench --databases 64 --phase '--key-skew 0' --phase '--rate 400 --duration 1m'
  picket bench --workload wide --rows 1000000 --prefix large --keep
  picket bench --workload read --rows 1000000 --prefix large --reuse --json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.ConfigPath = global.configPath
			return runBench(command, options, phaseTexts, printsJSON)
		},
	}
	flags := command.Flags()
	flags.StringVar((*string)(&options.Workload), "workload", string(bench.WorkloadSmall), "small, wide, read or cold")
	flags.IntVar(&options.DatabaseCount, "databases", 1, "number of databases")
	flags.IntVar(&options.ProcessCount, "processes", 0, "number of client processes (default one for 16 databases, at most one per core)")
	flags.IntVar(&options.RowCount, "rows", 10000, "rows of about 200 bytes that each database starts with")
	flags.StringVar(&options.JournalMode, "journal-mode", "delete", "SQLite journal `mode`")
	addLoadFlags(flags, &options)
	flags.StringArrayVar(&phaseTexts, "phase", nil, "run and report a phase with these load `flags`; repeat it for consecutive phases")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the keys and payloads (default random)")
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

// addLoadFlags adds the flags that can differ between phases, with the values in options as defaults.
func addLoadFlags(flags *pflag.FlagSet, options *bench.Options) {
	flags.Float64Var(&options.Rate, "rate", options.Rate, "mean transactions/s per database (default closed loop)")
	flags.Float64Var(&options.KeySkew, "key-skew", options.KeySkew, "Zipf `exponent` of the row IDs; 0 is uniform, and the default of read and cold")
	flags.Float64Var(&options.DatabaseSkew, "database-skew", options.DatabaseSkew, "Zipf `exponent` of the databases' rates (default equal rates)")
	flags.IntVar(&options.BurstSize, "burst", options.BurstSize, "transactions of a database that arrive together, at the same mean rate")
	flags.Float64Var(&options.DeleteFraction, "delete-fraction", options.DeleteFraction, "fraction of the small transactions that also delete the oldest inserted row")
	flags.DurationVar(&options.Warmup, "warmup", options.Warmup, "unmeasured load before the measurement")
	flags.DurationVar(&options.Duration, "duration", options.Duration, "length of the measurement")
}

// parsePhases returns a copy of options for each text of load flags, or options alone if there is none.
func parsePhases(options bench.Options, texts []string) ([]bench.Options, error) {
	phases := slices.Repeat([]bench.Options{options}, max(len(texts), 1))
	for index, text := range texts {
		flags := pflag.NewFlagSet("phase", pflag.ContinueOnError)
		addLoadFlags(flags, &phases[index])
		if err := flags.Parse(strings.Fields(text)); err != nil {
			return nil, fmt.Errorf("--phase is %q: %w", text, err)
		}
		if flags.NArg() > 0 {
			return nil, fmt.Errorf("--phase is %q, expected only flags", text)
		}
	}
	return phases, nil
}

func runBench(command *cobra.Command, options bench.Options, phaseTexts []string, printsJSON bool) error {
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
	phases, err := parsePhases(options, phaseTexts)
	if err != nil {
		return err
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
	reports, err := bench.Run(command.Context(), phases, newWorkerCommand, func(step string) { command.PrintErrln(step) })
	if err != nil {
		return err
	}
	for _, report := range reports {
		if !printsJSON {
			command.Print(report.FormatText())
		} else if err := printJSON(command.OutOrStdout(), report); err != nil {
			return err
		}
	}
	return nil
}
