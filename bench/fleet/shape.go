package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/admin/bench"
)

// largeFlags give 133 databases of 100 MB a block cache of at least 1%, which is five eighths of the budget.
// Each of five nodes stores 8 GB, and has a write buffer of 0.13% of that.
const largeFlags = "databases=133 processes=1 key-skew=0 memory-budget-mib=203 cache-kib=512 write-buffer-mib=9.9 page-cache-percent=5 warmup=1m duration=1m"

// uncachedFlags miss as often as largeFlags, with a fifth of the data. A node caches 0.2% of its files, as docs/operations.md advises.
// One shard for each of these small databases gives the batches and the descriptors per node of real sizes.
const uncachedFlags = "databases=264 processes=12 key-skew=0 memory-budget-mib=12 cache-kib=128 write-buffer-mib=4 page-cache-percent=0.2 warmup=20s duration=10s"

// customerFlags give each database a pool, and a retention job that deletes 1,000 rows at a time.
const customerFlags = "databases=8 processes=2 connections=8 group-commit=true journal-mode=wal workload=customer rows=400000 rate=400 job-interval=2500ms " +
	"key-skew=0 memory-budget-mib=12 cache-kib=128 write-buffer-mib=4 page-cache-percent=0.2 warmup=10s duration=20s"

// shapeClusterFlags maps the name of a load to the defaults of the flags of "picket cluster up".
var shapeClusterFlags = map[string][]string{"uncached": {"--shards", "1"}, "uncached-index": {"--shards", "1"}}

// shapes maps the name of a load to the defaults of its flags.
var shapes = map[string]string{
	"server":         "databases=133 processes=1 rows=2000 rate=400",
	"slice":          "databases=1596 processes=12 rows=2000",
	"quarter":        "databases=9975 processes=75 rows=2000",
	"fleet":          "databases=40000 processes=300 rows=2000",
	"large":          largeFlags + " rows=460000",
	"large-index":    largeFlags + " rows=280000 workload=index",
	"uncached":       uncachedFlags + " rows=46000",
	"uncached-index": uncachedFlags + " rows=28000 workload=index",
	"customer":       customerFlags,
	"lone":           "databases=1",
	"pool":           "databases=1 connections=8 rate=400",
	"wide":           "databases=1 workload=wide rows=100000",
	"cold":           "databases=1 workload=cold rows=100000",
	"reopen":         "databases=1 workload=reopen",
	"processes":      "databases=192 processes=192 rows=500 rate=100",
	"threads":        "databases=1500 processes=1 rows=200",
}

func describeShapes() string {
	var text strings.Builder
	text.WriteString("A SHAPE sets the defaults of the flags:\n")
	for _, name := range slices.Sorted(maps.Keys(shapes)) {
		fmt.Fprintf(&text, "  %-14s --%s", name, strings.ReplaceAll(shapes[name], " ", " --"))
		if clusterFlags := shapeClusterFlags[name]; clusterFlags != nil {
			fmt.Fprintf(&text, " -- %s", strings.Join(clusterFlags, " "))
		}
		text.WriteString("\n")
	}
	return text.String() + "\n" + bench.WorkloadHelp
}

// shapeFlags are common to the commands that run a shape.
type shapeFlags struct {
	*bench.Flags
	command           *cobra.Command
	build             *build
	nodeMemory        *nodeMemory
	usesDriver        bool
	usesAgent         bool
	memoryBudgetMiB   int
	cacheSizeMiB      int
	isCachePersistent bool
}

func addShapeFlags(command *cobra.Command) *shapeFlags {
	flags := command.Flags()
	f := &shapeFlags{Flags: bench.AddFlags(flags), command: command, build: addBuildFlag(flags), nodeMemory: addNodeMemoryFlags(flags)}
	flags.IntVar(&f.memoryBudgetMiB, "memory-budget-mib", 0, "memory_budget_mib of each client process (default Picket's)")
	flags.IntVar(&f.cacheSizeMiB, "cache-size-mib", 0, "cache_size_mib of each client process, whose disk cache is beside the cluster's files (default none)")
	flags.BoolVar(&f.isCachePersistent, "persistent-cache", false, "set persistent_cache, so that the disk cache survives its process")
	f.IsPoisson, flags.Lookup("poisson").DefValue = true, "true"
	f.Prefix, f.Keeps, f.EndsOnTime = "shape", true, true
	_ = flags.MarkHidden("prefix") // The flag exists.
	return f
}

func (f *shapeFlags) addPoolFlags() {
	f.command.Flags().IntVar(&f.ConnectionCount, "connections", 0, "connections to each database, which share its arrivals (default one)")
	f.command.Flags().BoolVar(&f.UsesGroupCommit, "group-commit", false, "open each connection with group_commit=1")
	f.command.Flags().DurationVar(&f.JobInterval, "job-interval", 0, "with the workload customer, also run a retention job and a report in each database at this `interval`")
}

// listPhases returns the phases of shape, without the path of the client configuration.
func (f *shapeFlags) listPhases(shape string) ([]bench.Options, error) {
	if shapes[shape] == "" {
		return nil, fmt.Errorf("SHAPE is %q, expected one of %v", shape, slices.Sorted(maps.Keys(shapes)))
	}
	for setting := range strings.FieldsSeq(shapes[shape]) {
		if name, value, _ := strings.Cut(setting, "="); !f.command.Flags().Changed(name) {
			if err := f.command.Flags().Set(name, value); err != nil {
				return nil, fmt.Errorf("%s does not support SHAPE %q: %w", f.command.CommandPath(), shape, err)
			}
		}
	}
	if !f.usesDriver {
		f.ExtensionPath = f.build.getPath("libpicket.so")
	}
	return f.ListPhases()
}

// listClusterFlags returns the flags of "picket cluster up" or "init" for the arguments SHAPE FLAGS...
func listClusterFlags(arguments []string) []string {
	return slices.Concat(shapeClusterFlags[arguments[0]], arguments[1:])
}

func (f *shapeFlags) newClientCommand(ctx context.Context) *exec.Cmd {
	client := newChildCommand(ctx, filepath.Join(getOwnDirectory(), "fleet-host"))
	if f.usesDriver {
		client = newChildCommand(ctx, f.build.getPath("fleet"), "worker")
	}
	client.Stdout = nil
	return client
}

// newRunner returns a runner without SampleNodes.
func (f *shapeFlags) newRunner(ctx context.Context, phases []bench.Options, c *cluster) (*bench.Runner, error) {
	for index := range phases {
		phases[index].ConfigPath = c.getClientConfigPath()
	}
	return &bench.Runner{
		Phases:           phases,
		NewWorkerCommand: func() *exec.Cmd { return f.newClientCommand(ctx) },
		ReportProgress:   func(step string) { f.command.PrintErrf("%5.1f s: %s\n", time.Since(c.creationTime).Seconds(), step) },
	}, errors.Join(c.setMemoryBudget(f.memoryBudgetMiB), c.setDiskCache(f.cacheSizeMiB, f.isCachePersistent))
}

func newWorkerCommand() *cobra.Command {
	return &cobra.Command{
		Use: "worker", Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return bench.RunWorker(command.Context(), os.Stdin, os.Stdout)
		},
	}
}

// addReportFlag returns a function that prints the reports as text, and saves them to the file of --json.
func addReportFlag(command *cobra.Command) func([]bench.Measurement) error {
	jsonPath := command.Flags().String("json", os.DevNull, "also write the report of each phase to this `file` as JSON")
	return func(measurements []bench.Measurement) error {
		textErr := bench.PrintReports(command.OutOrStdout(), measurements, false)
		file, err := os.Create(*jsonPath)
		if err != nil {
			return errors.Join(textErr, err)
		}
		return errors.Join(cmp.Or(textErr, bench.PrintReports(file, measurements, true)), file.Close())
	}
}
