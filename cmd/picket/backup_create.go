package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/backup"
	"github.com/pumice-fleetworks/picket/internal/backup/archive"
	"github.com/pumice-fleetworks/picket/internal/backup/bucket"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/platform/metrics"
)

const defaultRetention = 7 * 24 * time.Hour

type passResult struct {
	backupSubject
	archive.Upload
}

// bindCopier completes a command that writes to the backup at its argument. It sets the catalog and the archive of copier for the duration of action.
func (f *backupFlags) bindCopier(command *cobra.Command, copier *backup.Copier, action func(config.Credentials) error) *cobra.Command {
	command.Args = requireArguments(1, 1)
	command.Flags().StringVar(&copier.Prefix, "prefix", "", "back up only the databases whose names start with this `text`")
	command.RunE = f.bindCatalog(func(command *cobra.Command, databases *catalog.Catalog, arguments []string) error {
		databases.FollowServers(f.configPath)
		objects, err := bucket.Open(arguments[0])
		if err != nil {
			return err
		}
		configuration, err := config.LoadClient(f.configPath)
		if err != nil {
			return err
		}
		clusterID, err := configuration.LoadClusterID()
		if err != nil {
			return err
		}
		if copier.Archive, err = archive.OpenForWriting(command.Context(), objects, f.secret, clusterID, databases.FetchHistory); err != nil {
			return fmt.Errorf("open %s: %w", arguments[0], err)
		}
		copier.Catalog = databases
		return action(configuration.Credentials)
	})
	return command
}

func newBackupCreateCommand(flags *backupFlags) *cobra.Command {
	var copier backup.Copier
	command := &cobra.Command{
		Use:   "create URL",
		Short: "Add one restore point for each database that has changed",
		Long: `Upload the blocks that have changed since the last restore point of each database and snapshot,
and record deletions. It first reads that point, and replaces a damaged one. It takes no lease.
A database that fails does not stop the others, and sets exit status 1.`,
		Example: "  picket backup create s3://backups/picket --key-file backup.key",
	}
	command.Flags().BoolVar(&copier.ForcesBase, "full", false, "upload all blocks, so that the new points need no earlier object")
	return flags.bindCopier(command, &copier, func(config.Credentials) error {
		startTime := time.Now()
		progress, stopProgress := startProgress("Backing up")
		passes, err := copier.CopyAll(command.Context(), progress)
		if stopProgress(); err != nil {
			return err
		}
		results, counts, copiedSize := make([]passResult, len(passes)), map[string]int{}, int64(0)
		for index, pass := range passes {
			if pass.Err != nil {
				pass.Upload = archive.Upload{Kind: "failed"}
			}
			if !pass.LossTime.IsZero() {
				command.PrintErrf("picket: %v: %s\n", catalog.ParseLockName(pass.Name), archive.DescribeLoss(pass.LossTime))
			}
			results[index] = passResult{newBackupSubject(pass.Name, pass.Err), pass.Upload}
			counts[pass.Kind]++
			copiedSize += int64(pass.Size)
		}
		return printBackupResults(command, flags, results, func() error {
			command.Printf("Backed up %d in full and %d as increments; unchanged %d, deleted %d, failed %d: %s\n", counts["base"], counts["increment"],
				counts["unchanged"], counts["deleted"], counts["failed"], formatThroughput(copiedSize, time.Since(startTime)))
			return nil
		})
	})
}

func newBackupRunCommand(flags *backupFlags) *cobra.Command {
	var copier backup.Copier
	retention, metricsOptions := defaultRetention, metrics.Options{Subsystem: "backup"}
	command := &cobra.Command{
		Use:   "run URL",
		Short: "Back up continuously, and prune expired restore points",
		Long: `Store the commits that the owners of the databases forward, copy the changed blocks wherever that log has a gap,
and prune what has expired, until the process is stopped. App servers must be able to reach --listen-address.
Services with the same URL and prefix divide the databases, and take over from each other.`,
		Example: "  picket backup run s3://backups/picket --key-file backup.key --retain 30d",
	}
	addRetainFlag(command, &retention, " (default 7d)")
	listenAddress := command.Flags().String("listen-address", ":0", "receive the commits of app servers at this `HOST:PORT`; port 0 selects a free one")
	command.Flags().StringVar(&metricsOptions.Address, "metrics-address", "", "serve /metrics and /health at this `HOST:PORT`")
	return flags.bindCopier(command, &copier, func(credentials config.Credentials) (err error) {
		if metricsOptions.TLSConfig, err = credentials.LoadTLS(); err != nil {
			return err
		}
		receiver, err := backup.Listen(*listenAddress, credentials)
		if err != nil {
			return err
		}
		service := backup.NewService(copier, receiver, retention, newLogger(command))
		metricsOptions.Source = service.ListSamples
		tasks, ctx := errgroup.WithContext(command.Context())
		tasks.Go(func() error { return metrics.Serve(ctx, metricsOptions) })
		tasks.Go(func() error { return service.Run(ctx) })
		return tasks.Wait()
	})
}
