// Command faultcheck records and checks histories on a cluster whose faults are injected from outside.
//
//	faultcheck record --config client.json --extension libpicket.so --lease 10s --duration 10m > a.jsonl
//	faultcheck check --lease 10s --clock-tolerance 100ms a.jsonl b.jsonl
package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/test/fault/history"
	"github.com/pumice-fleetworks/picket/test/fault/recorder"
)

const maxPrintedViolationCount = 20

func main() {
	root := &cobra.Command{Use: "faultcheck", Short: "Record and check the histories of competing writers", SilenceUsage: true}
	lease := root.PersistentFlags().Duration("lease", 10*time.Second, "the cluster's lease duration")
	timeScale := root.PersistentFlags().Duration("time-scale", 0, "the unit of the durations of sessions and pauses; 0 means the lease")
	root.AddCommand(newRecordCommand(lease, timeScale), newCheckCommand(lease, timeScale))
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func newRecordCommand(lease, timeScale *time.Duration) *cobra.Command {
	options := recorder.Options{ErrorOutput: os.Stderr}
	var duration time.Duration
	command := &cobra.Command{
		Use:   "record",
		Short: "Run, kill and pause writers, and print their history",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGTERM)
			defer stop()
			ctx, cancel := context.WithTimeout(ctx, duration)
			defer cancel()
			options.Lease, options.TimeScale = *lease, cmp.Or(*timeScale, *lease)
			return recorder.New(os.Stdout, options).Run(ctx)
		},
	}
	flags := command.Flags()
	flags.StringArrayVar(&options.ConfigPaths, "config", []string{os.Getenv("PICKET_CONFIG")}, "a client configuration; may be repeated")
	flags.StringVar(&options.ExtensionPath, "extension", "bin/libpicket.so", "the loadable extension")
	flags.StringVar(&options.PicketPath, "picket", "", "the picket command, to check snapshots and clones too")
	flags.StringVar(&options.PythonPath, "python", "/usr/bin/python3", "Python 3.11 or later, with loadable SQLite extensions")
	flags.StringVar(&options.DatabasePrefix, "prefix", "fault", "the prefix of the database names: new for each run, equal on all recorders")
	flags.IntVar(&options.DatabaseCount, "databases", 8, "number of databases")
	flags.Int64Var(&options.RowCount, "rows", 0, "rows of 2.5 KB in a database; 0 means 1,024")
	flags.IntVar(&options.WritersPerDatabase, "writers", 2, "number of writer processes per database")
	flags.BoolVar(&options.UsesStreams, "streams", false, "give each process all databases and half as many of its own, so that logs move and share frames")
	flags.DurationVar(&duration, "duration", time.Minute, "time until the final reads; SIGTERM ends it early")
	return command
}

func newCheckCommand(lease, timeScale *time.Duration) *cobra.Command {
	var options history.Options
	command := &cobra.Command{
		Use:   "check HISTORY...",
		Short: "Merge the histories of one run, and check them against P1 to P6",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
			events, err := history.LoadFiles(paths...)
			if err != nil {
				return err
			}
			options.Lease, options.TimeScale = *lease, cmp.Or(*timeScale, *lease)
			summary, violations := history.Check(events, options)
			for _, violation := range violations[:min(len(violations), maxPrintedViolationCount)] {
				fmt.Println(violation)
			}
			fmt.Printf("%v violations=%d\n", summary, len(violations))
			if len(violations) > 0 {
				return fmt.Errorf("the history has %d violations", len(violations))
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.DurationVar(&options.ClockTolerance, "clock-tolerance", 0, "the largest difference between the recorders' clocks")
	flags.BoolVar(&options.HasThreeNodes, "three-nodes", false, "the cluster has three nodes, so a commit may have two copies")
	flags.IntVar(&options.MinCommitCount, "min-commits", 1000, "fail with fewer acknowledged commits")
	flags.IntVar(&options.MinTakeoverCount, "min-takeovers", 10, "fail with fewer takeovers")
	flags.IntVar(&options.MinMoveCount, "min-moves", 0, "fail with fewer moves of a log")
	flags.IntVar(&options.MinMovedTakeoverCount, "min-moved-takeovers", 0, "fail with fewer takeovers of a log outside its home group")
	return command
}
