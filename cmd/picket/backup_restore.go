package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/backup"
	"github.com/pumice-fleetworks/picket/internal/backup/archive"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

type restoreFlags struct {
	*backupFlags
	// limit is nil without --at.
	limit                              *time.Time
	label, destinationName, outputPath string
	restoresAll, overwrites            bool
}

type restoreResult struct {
	backupSubject
	// Status is "restored", "skipped" or "failed".
	Status string `json:"status"`
	// Time is that of the restored state.
	Time time.Time `json:"time,omitzero"`
	Size uint64    `json:"size_bytes"`
}

func newBackupRestoreCommand(parent *backupFlags) *cobra.Command {
	flags := &restoreFlags{backupFlags: parent}
	command := &cobra.Command{
		Use:   "restore URL (NAME | --all)",
		Short: "Restore databases to the cluster, or one to a SQLite file",
		Long: `Restore the last state that the backup has at or before --at, or else the newest state, also of a deleted database.
Each database is verified, and then appears whole or not at all. Under its own name it also
regains the snapshots that it had at that time. $TMPDIR needs room for twice the largest database.

--all restores up to 16 at a time, as far as their copies fit in a third of its free space.
It skips the databases that already have their restored content, so repeat it to resume.
--output needs no cluster.`,
		Example: `  picket backup restore s3://backups/picket orders --at 2027-01-08T14:03:00Z --to orders-restored
  picket backup restore s3://backups/picket orders --output orders.db
  picket backup restore s3://backups/picket --all`,
		Args: cobra.MatchAll(requireArguments(1, 2), flags.validateArguments),
		RunE: parent.bindArchive(flags.runRestore),
	}
	command.Flags().Func("at", "restore the state at this `time`, in the format of RFC 3339", func(value string) error {
		limit, err := time.Parse(time.RFC3339, value)
		if flags.limit = &limit; err != nil {
			return errors.New("expected a time with its zone, such as 2027-01-08T14:03:00Z or 2027-01-08T15:03:00+01:00")
		}
		return nil
	})
	command.Flags().Func("to", "restore under this `name`", func(value string) error {
		flags.destinationName = value
		return wire.ValidateName(value)
	})
	command.Flags().StringVar(&flags.outputPath, "output", "", "restore to this SQLite `file` instead of the cluster")
	command.Flags().BoolVar(&flags.restoresAll, "all", false, "restore every database that existed at that time")
	command.Flags().BoolVar(&flags.overwrites, "overwrite", false, "replace an existing database or file")
	addSnapshotFlag(command, &flags.label)
	command.MarkFlagsMutuallyExclusive("all", "to", "output")
	command.MarkFlagsMutuallyExclusive("all", "snapshot")
	parent.addTakeoverFlag(command).MarkFlagsMutuallyExclusive("takeover", "output")
	return command
}

func (f *restoreFlags) validateArguments(command *cobra.Command, arguments []string) error {
	switch {
	case f.restoresAll == (len(arguments) == 2):
		return fmt.Errorf("expected either NAME or --all; usage: %s", command.UseLine())
	case command.Flags().Changed("output") && (f.outputPath == "" || f.outputPath == "-"):
		return fmt.Errorf("--output is %q, expected the path of a file", f.outputPath)
	case f.restoresAll:
		return nil
	}
	return wire.ValidateName(arguments[1])
}

func (f *restoreFlags) runRestore(command *cobra.Command, backups *archive.Archive, arguments []string) error {
	ctx := command.Context()
	if f.restoresAll {
		return f.restoreToCluster(command, func() ([]backup.Plan, error) {
			plans, deletedCount, err := backup.PlanAll(ctx, backups, f.limit)
			if deletedCount > 0 {
				command.PrintErrf("picket: omitting %d databases and snapshots that had been deleted; an earlier --at restores them\n", deletedCount)
			}
			return plans, err
		})
	}
	state, err := backup.FindState(ctx, backups, catalog.Reference{Name: arguments[0], Label: f.label}, f.limit)
	if err != nil {
		return err
	}
	if f.outputPath != "" {
		reporter := f.startReporter(command, 1)
		reporter.addResult(state, false, backup.RestoreFile(ctx, state, f.outputPath, f.overwrites, reporter.progress))
		return reporter.printSummary()
	}
	if f.destinationName != "" {
		state.Destination = catalog.Reference{Name: f.destinationName}
	}
	return f.restoreToCluster(command, func() ([]backup.Plan, error) {
		plan, err := backup.PlanWithSnapshots(ctx, backups, state, f.limit)
		return []backup.Plan{plan}, err
	})
}

func (f *restoreFlags) restoreToCluster(command *cobra.Command, createPlans func() ([]backup.Plan, error)) error {
	return f.bindCatalog(func(command *cobra.Command, databases *catalog.Catalog, _ []string) error {
		plans, err := createPlans()
		if err != nil {
			return err
		}
		reporter := f.startReporter(command, len(slices.Concat(plans...)))
		defer reporter.stopProgress()
		restorer := backup.Restorer{Catalog: databases, Progress: reporter.progress, Overwrites: f.overwrites, SkipsRestored: f.restoresAll, Report: reporter.addResult}
		if err := restorer.RestoreAll(command.Context(), plans); err != nil {
			return err
		}
		return reporter.printSummary()
	})(command, nil)
}

// restoreReporter draws a progress bar until the first result, and then prints a numbered line for each.
type restoreReporter struct {
	flags        *restoreFlags
	command      *cobra.Command
	startTime    time.Time
	totalCount   int
	progress     *catalog.Progress
	stopProgress func()

	mutex   sync.Mutex
	results []restoreResult
}

func (f *restoreFlags) startReporter(command *cobra.Command, totalCount int) *restoreReporter {
	progress, stopProgress := startProgress("Restoring")
	return &restoreReporter{flags: f, command: command, startTime: time.Now(), totalCount: totalCount, progress: progress, stopProgress: sync.OnceFunc(stopProgress)}
}

func (r *restoreReporter) addResult(state backup.State, isSkipped bool, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stopProgress()
	result := restoreResult{backupSubject: newBackupSubject(state.Source.GetLockName(), err), Status: "failed"}
	if state.Err == nil {
		result.Time, result.Size = state.Time, state.Position.Size
	}
	var line string
	switch {
	case err != nil:
		line = "Failed: " + result.Error
	case isSkipped:
		result.Status, line = "skipped", fmt.Sprintf("Skipped %v, which the cluster has", state.Source)
	default:
		result.Status, line = "restored", r.describeRestore(state)
	}
	r.results = append(r.results, result)
	if r.totalCount > 1 && !r.flags.isJSON {
		r.command.Printf("[%d/%d, %.0f%%] %s\n", len(r.results), r.totalCount, 100*r.progress.GetFraction(), line)
	} else if err == nil && !r.flags.isJSON {
		r.command.Println(line)
	}
}

func (r *restoreReporter) describeRestore(state backup.State) string {
	line := fmt.Sprintf("Restored %v as of %s", state.Source, archive.FormatTime(state.Time))
	if !state.DeletionTime.IsZero() {
		line += " (its last state before its deletion)"
	}
	if destination := cmp.Or(r.flags.outputPath, r.flags.destinationName); destination != "" {
		line += fmt.Sprintf(" to %q", destination)
	}
	return line + ": " + humanize.IBytes(state.Position.Size)
}

func (r *restoreReporter) printSummary() error {
	return printBackupResults(r.command, r.flags.backupFlags, r.results, func() error {
		counts, sizes := map[string]int{}, map[string]int64{}
		for _, result := range r.results {
			counts[result.Status]++
			sizes[result.Status] += int64(result.Size)
		}
		if r.totalCount > 1 {
			r.command.Printf("Restored %d, skipped %d, failed %d: %s\n", counts["restored"], counts["skipped"], counts["failed"],
				formatThroughput(sizes["restored"], time.Since(r.startTime)))
		}
		return nil
	})
}
