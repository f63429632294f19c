package main

import (
	"cmp"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/admin/sqlitefile"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
)

// databaseFlags holds the flags that every subcommand of `picket db` and `picket snapshot` accepts.
type databaseFlags struct {
	*globalFlags
	isJSON bool
	// takesOver is the value of the flag from addTakeoverFlag.
	takesOver bool
}

func newDatabaseFlags(parent *cobra.Command, global *globalFlags) *databaseFlags {
	flags := &databaseFlags{globalFlags: global}
	parent.PersistentFlags().BoolVar(&flags.isJSON, "json", false, "print the result as JSON")
	return flags
}

func newDatabaseCommand(global *globalFlags) *cobra.Command {
	command := newParentCommand("db", "List, import, export, clone, delete, check, move and suspend databases")
	command.Example = `  picket db import orders.db orders
  picket db list
  picket db export orders copy.db`
	flags := newDatabaseFlags(command, global)
	command.AddCommand(newListCommand(flags), newInfoCommand(flags), newImportCommand(flags), newExportCommand(flags), newDeleteCommand(flags),
		newCloneCommand(flags), newCheckCommand(flags), newCompareCommand(flags), newResolveCommand(flags),
		newMoveCommand(flags), newEvictCommand(flags), newSuspendCommand(flags), newResumeCommand(flags))
	return command
}

func (f *databaseFlags) addTakeoverFlag(command *cobra.Command) *cobra.Command {
	command.Flags().BoolVar(&f.takesOver, "takeover", false, "evict the owner of a database that is in use, as 'db evict' does")
	return command
}

// bindCatalog returns a cobra RunE that is connected to the cluster for the duration of action.
func (f *databaseFlags) bindCatalog(action func(*cobra.Command, *catalog.Catalog, []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		configuration, err := config.LoadClient(f.configPath)
		if err != nil {
			return err
		}
		databases, err := catalog.Connect(configuration)
		if err != nil {
			return err
		}
		defer databases.Close()
		if f.takesOver {
			if overwrite := command.Flags().Lookup("overwrite"); overwrite != nil && overwrite.Value.String() != "true" {
				return errors.New("--takeover needs --overwrite, because it would otherwise evict an owner and then refuse its database")
			}
			databases.EnableTakeover()
		}
		if err := action(command, databases, arguments); err != nil {
			return explainError(err)
		}
		return nil
	}
}

// nameResult is the outcome of a command for one of its databases.
type nameResult struct {
	Name  string `json:"name"`
	Error string `json:"error,omitempty"`
}

// reportResults prints the element of errs for each of names, and returns the exit status. successVerb starts the line of each success.
func (f *databaseFlags) reportResults(command *cobra.Command, names []string, errs []error, successVerb string) (exitErr error) {
	results := make([]nameResult, len(names))
	for index, name := range names {
		if results[index].Name = name; errs[index] != nil {
			results[index].Error, exitErr = explainError(errs[index]).Error(), exitCode(1)
			command.PrintErrf("picket: %s: %s\n", command.Name(), results[index].Error)
		} else if !f.isJSON {
			command.Printf("%s %q\n", successVerb, name)
		}
	}
	if f.isJSON {
		return cmp.Or(printJSON(command.OutOrStdout(), results), exitErr)
	}
	return exitErr
}

// explainError returns err as one printable line, with the remedy if there is one.
func explainError(err error) error {
	var remedy string
	switch {
	case errors.As(err, new(exitCode)):
		return err
	case errors.Is(err, catalog.ErrExists):
		remedy = "; use --overwrite to replace it"
	case errors.Is(err, catalog.ErrDifferentContent):
		remedy = "; it was not imported from this file, or one of them has changed since; --overwrite discards the database's content"
	case errors.Is(err, catalog.ErrHasSnapshots):
		remedy = "; use --with-snapshots to delete them too"
	case errors.Is(err, quorum.ErrLocked):
		remedy = "; close the database in that process first, or see `picket db evict`"
	case errors.Is(err, sqlitefile.ErrModified):
		remedy = "; stop the process that writes it"
	case errors.Is(err, sqlitefile.ErrCorrupt):
		remedy = "; use --skip-check to import it unchanged"
	}
	return errors.New(escapeText(strings.ReplaceAll(err.Error(), "\n", "; ")) + remedy)
}
