package main

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/backup"
	"github.com/pumice-fleetworks/picket/internal/backup/archive"
)

type pruneResult struct {
	backupSubject
	ObjectCount int `json:"deleted_objects"`
}

// nodeTimeTimeout bounds the delay of a prune by a cluster that is down.
const nodeTimeTimeout = 10 * time.Second

// fetchNodeTimes returns none without a configuration or a cluster, because a prune needs neither.
func (f *backupFlags) fetchNodeTimes(ctx context.Context) (times []time.Time, _ error) {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeTimeout)
	defer cancel()
	_ = f.bindCatalog(func(_ *cobra.Command, databases *catalog.Catalog, _ []string) (err error) {
		times, err = databases.FetchNodeTimes(ctx)
		return err
	})(nil, nil)
	return times, nil
}

func newBackupPruneCommand(flags *backupFlags) *cobra.Command {
	var retention time.Duration
	var discardsLost bool
	command := &cobra.Command{
		Use:   "prune URL --retain DURATION",
		Short: "Delete what no restore within the retention needs",
		Long: `Delete the objects that no restore to a time within DURATION needs. The newest point of a database
stays unless the database has been deleted for that long. It is safe beside a running service.
It fails if the clocks of the storage and of the nodes contradict that of this machine. Without either,
DURATION counts from the newest point of the backup, and it fails if that keeps an expired point.`,
		Example: "  picket backup prune s3://backups/picket --retain 7d",
		Args:    requireArguments(1, 1),
		RunE: flags.bindArchive(func(command *cobra.Command, backups *archive.Archive, _ []string) error {
			if err := backups.CheckPruneSupport(command.Context()); err != nil {
				return err
			}
			cutoff, clockErr := backup.FindCutoff(command.Context(), backups, flags.fetchNodeTimes, retention)
			if clockErr != nil && !errors.Is(clockErr, backup.ErrUnconfirmedClock) {
				return clockErr
			}
			regroupErr := backup.RegroupBundles(command.Context(), backups, archive.Regrouping{Cutoff: cutoff, ExpiryTime: cutoff})
			results, err := mapSeries(command, backups, func(series archive.Series) pruneResult {
				prune := series.Prune
				if discardsLost {
					prune = series.PruneLostCommits
				}
				pruned, err := prune(command.Context(), cutoff, "")
				return pruneResult{newBackupSubject(pruned.Name, err), pruned.ObjectCount}
			})
			if err != nil {
				return err
			}
			results = slices.DeleteFunc(append(results, pruneResult{backupSubject: newBackupSubject("", errors.Join(clockErr, regroupErr))}), func(result pruneResult) bool { return result == pruneResult{} })
			return printBackupResults(command, flags, results, func() error {
				objectCount := 0
				for _, result := range results {
					objectCount += result.ObjectCount
				}
				command.Printf("Deleted %d objects that no restore to %s or later needs\n", objectCount, archive.FormatTime(cutoff))
				return nil
			})
		}),
	}
	addRetainFlag(command, &retention, "")
	command.Flags().BoolVar(&discardsLost, "discard-lost", false, "also delete expired commits that the cluster may have lost")
	_ = command.MarkFlagRequired("retain") // The flag exists.
	return command
}
