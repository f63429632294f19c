package main

import (
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/backup/archive"
)

type verificationResult struct {
	backupSubject
	PointCount int `json:"point_count"`
}

func newBackupVerifyCommand(flags *backupFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "verify URL",
		Short: "Find missing, truncated and altered objects",
		Long: `Download and check every object that a restore needs. Damage sets exit status 1.
"picket backup create" then gives each affected database an intact point.`,
		Example: "  picket backup verify s3://backups/picket",
		Args:    requireArguments(1, 1),
		RunE: flags.bindArchive(func(command *cobra.Command, backups *archive.Archive, _ []string) error {
			bundleProblems, err := backups.VerifyBundles(command.Context())
			if err != nil {
				return err
			}
			logs := backups.NewLogReader()
			results, err := mapSeries(command, backups, func(series archive.Series) verificationResult {
				verified, err := series.Verify(command.Context())
				if err == nil && len(verified.Problems) == 0 && len(bundleProblems) == 0 {
					err = logs.VerifyNewestLog(command.Context(), series)
				}
				return verificationResult{newBackupSubject(verified.Name, errors.Join(append(verified.Problems, err)...)), verified.PointCount}
			})
			if err != nil {
				return err
			}
			results = slices.DeleteFunc(results, func(result verificationResult) bool { return result == verificationResult{} })
			seriesCount := len(results)
			for _, problem := range bundleProblems {
				results = append(results, verificationResult{backupSubject: newBackupSubject("", problem)})
			}
			return printBackupResults(command, flags, results, func() error {
				var intactCount, pointCount int
				for _, result := range results {
					if result.Error == "" {
						intactCount, pointCount = intactCount+1, pointCount+result.PointCount
					}
				}
				command.Printf("Verified %d of %d databases and snapshots, with %d restore points\n", intactCount, seriesCount, pointCount)
				return nil
			})
		}),
	}
}
