package main

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/backup/archive"
)

type seriesSummary struct {
	backupSubject
	PointCount int       `json:"point_count"`
	OldestTime time.Time `json:"oldest_time"`
	// Summary is that of the newest state.
	archive.Summary
}

func newBackupListCommand(flags *backupFlags) *cobra.Command {
	var label string
	command := &cobra.Command{
		Use:   "list URL [NAME]",
		Short: "List the databases of a backup, or the restorable intervals of one",
		Long: `List the databases and snapshots of a backup, or the intervals in which every commit of NAME can be restored, oldest first.
GAP is the time until the next interval. A restore to a time within it gives the state at TO.`,
		Example: "  picket backup list s3://backups/picket orders",
		Args:    requireArguments(1, 2),
		RunE: flags.bindArchive(func(command *cobra.Command, backups *archive.Archive, arguments []string) error {
			if len(arguments) == 0 && label == "" {
				return flags.listSeries(command, backups)
			}
			return flags.listIntervals(command, backups, catalog.Reference{Name: strings.Join(arguments, ""), Label: label})
		}),
	}
	addSnapshotFlag(command, &label)
	return command
}

func (f *backupFlags) listSeries(command *cobra.Command, backups *archive.Archive) error {
	logs := backups.NewLogReader()
	summaries, err := mapSeries(command, backups, func(series archive.Series) seriesSummary {
		points, err := series.ListPoints(command.Context())
		if len(points) == 0 {
			return seriesSummary{backupSubject: newBackupSubject("", err)}
		}
		newest := points[len(points)-1]
		manifest, err := series.ReadManifest(command.Context(), newest)
		if err != nil {
			return seriesSummary{backupSubject: newBackupSubject("", err)}
		}
		intervals, err := logs.ListIntervals(command.Context(), series, []archive.Point{newest})
		for _, interval := range intervals {
			newest.Time, newest.Size = interval.EndTime, interval.Size
		}
		return seriesSummary{newBackupSubject(manifest.Name, err), len(points), points[0].Time, newest.Summary}
	})
	if err != nil {
		return err
	}
	summaries = slices.DeleteFunc(summaries, func(summary seriesSummary) bool { return summary == seriesSummary{} })
	return printBackupResults(command, f, summaries, func() error {
		rows := []string{"NAME\tSNAPSHOT\tPOINTS\tOLDEST\tNEWEST\tSIZE"}
		for _, summary := range summaries {
			if summary.Error == "" {
				rows = append(rows, fmt.Sprintf("%s\t%s\t%d\t%s\t%s\t%s", escapeText(summary.Name), escapeText(summary.Label), summary.PointCount,
					archive.FormatTime(summary.OldestTime), archive.FormatTime(summary.Time), formatPointSize(summary.Summary)))
			}
		}
		return printTable(command.OutOrStdout(), rows)
	})
}

func (f *backupFlags) listIntervals(command *cobra.Command, backups *archive.Archive, source catalog.Reference) error {
	if err := source.ValidateNames(); err != nil {
		return err
	}
	series := backups.GetSeries(source.GetLockName())
	points, err := series.ListPoints(command.Context())
	if err != nil {
		return err
	} else if len(points) == 0 {
		return fmt.Errorf("the backup has no restore point of %v", source)
	}
	intervals, err := series.NewLogReader().ListIntervals(command.Context(), series, points)
	if err != nil {
		return err
	} else if f.isJSON {
		return printJSON(command.OutOrStdout(), intervals)
	}
	rows := []string{"FROM\tTO\tSIZE\tGAP"}
	for index, interval := range intervals {
		gap := "-"
		if index+1 < len(intervals) {
			gap = intervals[index+1].Time.Sub(interval.EndTime).Round(time.Millisecond).String()
		}
		rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%s", archive.FormatTime(interval.Time), archive.FormatTime(interval.EndTime), formatPointSize(interval.Summary), gap))
	}
	return printTable(command.OutOrStdout(), rows)
}

func formatPointSize(point archive.Summary) string {
	if point.IsDeleted {
		return "deleted"
	}
	return humanize.IBytes(point.Size)
}
