package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/admin/sqlscript"
	"github.com/pumice-fleetworks/picket/internal/client/engine"
)

type sqlFlags struct {
	*databaseFlags
	script       sqlscript.Script
	prefix, path string
	userVersion  string
	parallelism  int
}

func newSQLCommand(global *globalFlags) *cobra.Command {
	flags := &sqlFlags{}
	command := &cobra.Command{
		Use:   "sql (NAME | --prefix PREFIX) (SQL | --file FILE)",
		Short: "Run SQL on databases, also while applications use them",
		Long: `Run the statements in one transaction for each database, and print their rows.
An owner hands its database over between two transactions, and gets it back. With reacquire=1 and a sufficient
busy_timeout it only waits; otherwise its connections fail. --read-only disturbs no owner.

For a migration that can be repeated, use --if-user-version N, and end the statements with PRAGMA user_version = N+1.
Exit status: 1 if any database has failed, otherwise 0. A skipped database is no failure.`,
		Example: `  picket sql orders --read-only 'SELECT count(*) FROM item'
  picket sql --prefix tenants/ --if-user-version 7 --file migration-8.sql`,
		Args: flags.validateArguments,
		RunE: flags.runSQL,
	}
	flags.databaseFlags = newDatabaseFlags(command, global)
	command.Flags().StringVar(&flags.prefix, "prefix", "", "use every database whose name starts with this `text`")
	command.Flags().StringVar(&flags.path, "file", "", "read the statements from this `file`, or with - from standard input")
	command.Flags().BoolVar(&flags.script.IsReadOnly, "read-only", false, "read without the lease")
	command.Flags().StringVar(&flags.userVersion, "if-user-version", "", "skip a database whose PRAGMA user_version is not this `number`")
	command.Flags().IntVar(&flags.parallelism, "parallel", 16, "number of databases in flight")
	flags.addTakeoverFlag(command).MarkFlagsMutuallyExclusive("takeover", "read-only")
	return command
}

func (f *sqlFlags) validateArguments(command *cobra.Command, arguments []string) error {
	if f.parallelism < 1 {
		return fmt.Errorf("--parallel is %d, expected 1 or more", f.parallelism)
	}
	count := 2
	for _, name := range []string{"prefix", "file"} {
		if command.Flags().Changed(name) {
			count--
		}
	}
	return requireArguments(count, count)(command, arguments)
}

func (f *sqlFlags) loadScript(command *cobra.Command, arguments []string) (err error) {
	var text []byte
	switch {
	case !command.Flags().Changed("file"):
		text = []byte(arguments[len(arguments)-1])
	case f.path == "-":
		text, err = io.ReadAll(command.InOrStdin())
	default:
		text, err = os.ReadFile(f.path)
	}
	if err != nil {
		return err
	}
	f.script.SQL, f.script.ConfigPath, f.script.EvictsOwner = string(text), f.configPath, f.takesOver
	if command.Flags().Changed("if-user-version") {
		version, err := strconv.ParseInt(f.userVersion, 10, 32) // An integer flag would read 010 as octal.
		if err != nil {
			return fmt.Errorf("--if-user-version is %q, expected a decimal 32-bit integer", f.userVersion)
		}
		f.script.UserVersion = new(int32(version))
	}
	return f.script.Validate()
}

func (f *sqlFlags) listNames(command *cobra.Command) (names []string, err error) {
	err = f.bindCatalog(func(command *cobra.Command, databases *catalog.Catalog, _ []string) error {
		summaries, _, err := databases.ListDatabases(command.Context(), f.prefix)
		for _, summary := range summaries {
			names = append(names, summary.Name)
		}
		return err
	})(command, nil)
	return names, err
}

func (f *sqlFlags) runSQL(command *cobra.Command, arguments []string) (err error) {
	if err := f.loadScript(command, arguments); err != nil {
		return err
	}
	engine.BecomeAdministrative()
	if !command.Flags().Changed("prefix") {
		return f.printResults(command, f.runScript(command.Context(), arguments[:1]), false)
	}
	names, err := f.listNames(command)
	if err != nil {
		return err
	}
	return f.printResults(command, f.runScript(command.Context(), names), true)
}

// runScript returns one result for each of names.
func (f *sqlFlags) runScript(ctx context.Context, names []string) []sqlResult {
	progress, stopProgress := startProgress("Running")
	defer stopProgress()
	progress.AddTotal(int64(len(names)))
	results := make([]sqlResult, len(names))
	var workers errgroup.Group
	workers.SetLimit(f.parallelism)
	for index, name := range names {
		workers.Go(func() error {
			defer progress.AddCompleted(1)
			resultSets, err := f.script.Run(ctx, name)
			switch results[index] = (sqlResult{Name: name, Status: sqlSucceeded, ResultSets: convertResultSets(resultSets)}); {
			case errors.Is(err, sqlscript.ErrSkipped):
				results[index].Status = sqlSkipped
			case err != nil:
				results[index].Status, results[index].Error = sqlFailed, explainError(err).Error()
			}
			return nil
		})
	}
	_ = workers.Wait() // The workers report through results.
	return results
}
