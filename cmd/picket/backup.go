package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/backup"
	"github.com/pumice-fleetworks/picket/internal/backup/archive"
	"github.com/pumice-fleetworks/picket/internal/backup/bucket"
)

// backupFlags holds the flags that every subcommand of `picket backup` accepts.
type backupFlags struct {
	*databaseFlags
	// secret is nil without --key-file.
	secret []byte
}

// backupSubject starts each element of the JSON output of a backup command.
type backupSubject struct {
	Name  string `json:"name"`
	Label string `json:"label,omitempty"`
	Error string `json:"error,omitempty"`
}

func newBackupSubject(lockName string, err error) backupSubject {
	reference := catalog.ParseLockName(lockName)
	subject := backupSubject{Name: reference.Name, Label: reference.Label}
	if err != nil {
		subject.Error = explainError(err).Error()
	}
	return subject
}

func (s backupSubject) getSubject() backupSubject { return s }

func newBackupCommand(global *globalFlags) *cobra.Command {
	command := newParentCommand("backup", "Back up databases to an object store, and restore them")
	command.Long = `Back up databases to an object store, and restore them to a point in time.
URL is s3://BUCKET/PATH or file:///PATH. S3 uses the variables AWS_ACCESS_KEY_ID,
AWS_SECRET_ACCESS_KEY, AWS_REGION and AWS_ENDPOINT_URL.`
	command.Example = `  picket backup create file:///srv/backup
  picket backup list file:///srv/backup orders
  picket backup restore file:///srv/backup orders --to orders-restored`
	flags := &backupFlags{databaseFlags: newDatabaseFlags(command, global)}
	// An empty path, as from an unset shell variable, fails instead of turning encryption off.
	command.PersistentFlags().Func("key-file", "encrypt and decrypt with the secret in this `file`", func(path string) (err error) {
		flags.secret, err = archive.ReadSecret(path)
		return err
	})
	command.AddCommand(newBackupCreateCommand(flags), newBackupRunCommand(flags), newBackupRestoreCommand(flags),
		newBackupListCommand(flags), newBackupVerifyCommand(flags), newBackupPruneCommand(flags))
	return command
}

// bindArchive returns a cobra RunE that opens the existing backup at the first argument, and passes the others to action.
func (f *backupFlags) bindArchive(action func(*cobra.Command, *archive.Archive, []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		objects, err := bucket.Open(arguments[0])
		if err != nil {
			return err
		}
		backups, err := archive.Open(command.Context(), objects, f.secret)
		if err != nil {
			return explainError(fmt.Errorf("open %s: %w", arguments[0], err))
		}
		if err := action(command, backups, arguments[1:]); err != nil {
			return explainError(err)
		}
		return nil
	}
}

// mapSeries returns the results of convert for all series.
func mapSeries[Result any](command *cobra.Command, backups *archive.Archive, convert func(archive.Series) Result) ([]Result, error) {
	all, err := backups.ListSeries(command.Context())
	return backup.MapInParallel(all, convert), err
}

// printBackupResults sorts results by name and prints them as JSON, or else calls printText. Any failure sets exit status 1.
func printBackupResults[Result interface{ getSubject() backupSubject }](command *cobra.Command, flags *backupFlags, results []Result, printText func() error) error {
	if command.Context().Err() != nil {
		return errors.New("interrupted; repeat the command to complete it")
	}
	slices.SortStableFunc(results, func(a, b Result) int {
		return cmp.Or(strings.Compare(a.getSubject().Name, b.getSubject().Name), strings.Compare(a.getSubject().Label, b.getSubject().Label))
	})
	var exitErr error
	for _, result := range results {
		if subject := result.getSubject(); subject.Error != "" {
			if exitErr = exitCode(1); subject.Name != "" {
				subject.Error = fmt.Sprintf("%v: %s", catalog.Reference{Name: subject.Name, Label: subject.Label}, subject.Error)
			}
			command.PrintErrln("picket:", subject.Error)
		}
	}
	if flags.isJSON {
		return cmp.Or(printJSON(command.OutOrStdout(), results), exitErr)
	}
	return cmp.Or(printText(), exitErr)
}

func addRetainFlag(command *cobra.Command, retention *time.Duration, defaultText string) {
	command.Flags().Func("retain", "keep the restore points of this `duration`, such as 36h or 30d"+defaultText, func(value string) (err error) {
		if dayCount, parseErr := strconv.ParseUint(strings.TrimSuffix(value, "d"), 10, 16); parseErr == nil && strings.HasSuffix(value, "d") {
			value = fmt.Sprintf("%dh", 24*dayCount)
		}
		if *retention, err = time.ParseDuration(value); err != nil || *retention < 0 {
			return errors.New("expected a duration that is not negative, such as 90s, 36h or 30d")
		}
		return nil
	})
}
